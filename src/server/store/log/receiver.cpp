#include "store/log/receiver.hpp"

#include "store/log/group.hpp"

namespace strake::storage {
namespace {

using Result = Acceptance::Result;

// What is forced must apply, so a group that would not is never written.
void require_to_follow(LogSummary log, std::uint64_t senders_term, const Group& group) {
  const auto require = [](bool holds) {
    if (!holds) throw Malformed("a group's records do not follow the log before it");
  };
  for (const LogRecord& record : group.records) {
    if (const auto* commit = std::get_if<CommitRecord>(&record)) {
      require(commit->commit == ++log.commit);
    } else if (const auto* epoch = std::get_if<EpochRecord>(&record)) {
      require(epoch->index == log.epochs++ && epoch->epoch.after == log.commit);
    } else if (const auto* term = std::get_if<TermRecord>(&record)) {
      require(term->term > log.term && term->term <= senders_term);
    }
  }
}

}  // namespace

Acceptance LogReceiver::accept(std::uint64_t term, Bytes groups) {
  Acceptance outcome{.shared = pipeline_.progress().durable};
  if (term < pipeline_.summary().term) outcome.result = Result::stale;
  while (!groups.empty() && outcome.result == Result::accepted) {
    const auto header = groups.size() < block_size
                            ? std::nullopt
                            : find_header(groups, HeaderCopy::first, identity_);
    if (!header) throw Malformed("a group is damaged, or is another database's");
    if (header->fields.size > groups.size() || header->group_size() > groups.size()) {
      throw Malformed("a group ends too soon");
    }
    outcome.result = take(term, *header, groups.first(header->group_size()));
    if (outcome.result == Result::accepted && header->end().address > outcome.shared.address) {
      outcome.shared = header->end();
    }
    groups = groups.subspan(header->group_size());
  }
  return outcome;
}

Result LogReceiver::take(std::uint64_t term, const FoundHeader& header, Bytes bytes) {
  const Pipeline::Fit fit = pipeline_.fit(header.fields.begin, header.end());
  if (fit == Pipeline::Fit::held) return Result::accepted;
  if (fit == Pipeline::Fit::gap) return Result::gap;
  if (!records_are_whole(header, bytes)) throw Malformed("a group fails its checksum");
  if (fit == Pipeline::Fit::rival) {
    // One term has one log.
    if (term == pipeline_.summary().term) return Result::stale;
    pipeline_.cut(header.fields.begin);
  }
  if (const Admission admission = admit_(bytes.size()); admission != Admission::granted) {
    return admission == Admission::later ? Result::later : Result::disk_full;
  }
  auto [place, kept] = memory_.take(bytes.size());
  copy_bytes(bytes, place.data());
  Group group = decode_group(header, std::move(kept));
  require_to_follow(pipeline_.summary(), term, group);
  pipeline_.append(std::move(group));
  return Result::accepted;
}

}  // namespace strake::storage
