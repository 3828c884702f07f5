#include "sim/seeds/trail_audit.hpp"

#include <ranges>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace strake::sim {
namespace {

constexpr std::size_t objects_audited = 6;

bool is_unsure_refusal(const history::Event& event) {
  const auto* refusal = std::get_if<history::Refusal>(&event);
  return refusal != nullptr && !refusal->certain;
}

class TrailAudit {
 public:
  TrailAudit(Database& database, bool may_have_gaps, bool is_trimmed)
      : database_(database), may_have_gaps_(may_have_gaps), is_trimmed_(is_trimmed) {}

  std::vector<std::string> run(const history::History& events) {
    read_all();
    if (!may_have_gaps_ && !is_trimmed_ && std::ranges::any_of(events, is_unsure_refusal))
      complaints_.emplace_back(
          "the trail is whole, but could not tell if a claimed object had changed");
    for (const auto& [commit, objects] : objects_by_commit(events)) compare(commit, objects);
    std::vector<ObjectId> some;
    for (const auto& [commit, entry] : entries_) {
      if (!entry.objects.empty()) some.push_back(entry.objects[commit % entry.objects.size()]);
    }
    for (std::size_t i = 0; i < some.size(); i += 1 + some.size() / objects_audited)
      compare_history(some[i]);
    return complaints_;
  }

 private:
  void read_all() {
    CommitNumber last = 0;
    for (TrailPage page{.more = true}; page.more;) try {
        page = database_.commits(page.next, {}, 100);
        if (last < page.begins.commit) last = note_gap(last, page.begins, "it begins late");
        for (TrailEntry& entry : page.entries) {
          if (entry.position.step != 0) continue;
          if (entry.position.commit != ++last) {
            complaints_.push_back(fmt::format("the trail has {} in place of commit {}",
                                              entry.position.to_string(), last));
          }
          last = entry.position.commit;
          entries_[last] = std::move(entry);
        }
      } catch (const TrailGap& gap) {
        last = note_gap(last, page.next = gap.next(), gap.what());
      }
  }

  CommitNumber note_gap(CommitNumber last, const TrailPosition& next, const std::string& why) {
    while (last < next.commit) excused_.insert(++last);
    const bool was_trimmed = is_trimmed_ && next.commit <= begins();
    if (!may_have_gaps_ && !was_trimmed) complaints_.push_back("the trail has a gap: " + why);
    return next.commit;
  }

  CommitNumber begins() {
    const auto status = nlohmann::json::parse(database_.status_json());
    return TrailPosition::parse(status.at("store").at("trail_begins").get<std::string>()).commit;
  }

  void compare(CommitNumber commit, const std::set<ObjectId>& objects) {
    const auto found = entries_.find(commit);
    if (found == entries_.end()) {
      if (!excused_.contains(commit))
        complaints_.push_back(fmt::format("the trail lacks commit {}", commit));
      return;
    }
    const TrailEntry& entry = found->second;
    if (entry.emptied_files.empty() ? std::ranges::equal(objects, entry.objects)
                                    : std::ranges::includes(objects, entry.objects)) {
      return;
    }
    complaints_.push_back(fmt::format("commit {} changed {} objects, but the trail lists {} others",
                                      commit, objects.size(), entry.objects.size()));
  }

  void compare_history(ObjectId id) {
    std::vector<CommitNumber> listed;
    CommitNumber lacking = 0;  // It is read back to the last gap.
    for (TrailPage page{.more = true}; page.more;) try {
        page = database_.history(id, page.next, 20);
        lacking = page.begins.commit;
        for (const TrailEntry& entry : page.entries) {
          if (!entry.objects.empty() && entries_.contains(entry.position.commit))
            listed.push_back(entry.position.commit);
        }
      } catch (const TrailGap& gap) {
        if (!may_have_gaps_ && !is_trimmed_) throw;
        lacking = std::max(gap.next().commit, excused_.empty() ? 0 : *excused_.rbegin());
        break;
      }
    std::erase_if(listed, [&](CommitNumber commit) { return commit <= lacking; });
    std::vector<CommitNumber> expected;
    for (const auto& [commit, entry] : std::views::reverse(entries_)) {
      if (commit > lacking && std::ranges::binary_search(entry.objects, id))
        expected.push_back(commit);
    }
    if (listed != expected) {
      complaints_.push_back(
          fmt::format("the history of object {} differs from the commits", fmt::underlying(id)));
    }
  }

  Database& database_;
  const bool may_have_gaps_;
  const bool is_trimmed_;
  std::set<CommitNumber> excused_;  // They lie in a gap that was reported.
  std::map<CommitNumber, TrailEntry> entries_;
  std::vector<std::string> complaints_;
};

}  // namespace

ObjectsByCommit objects_by_commit(const history::History& events) {
  std::map<TransactionId, const history::Attempt*> attempts;
  for (const history::Event& event : events) {
    const auto* attempt = std::get_if<history::Attempt>(&event);
    if (attempt != nullptr && attempt->id) attempts[*attempt->id] = attempt;
  }
  ObjectsByCommit made;
  for (const history::Event& event : events) {
    const auto* answer = std::get_if<history::Answer>(&event);
    if (answer == nullptr || !answer->verdict.commit || !attempts.contains(answer->id)) continue;
    for (const history::Operation& operation : attempts.at(answer->id)->operations) {
      if (operation.kind != history::Operation::Kind::read &&
          operation.key.space == history::Key::Space::object) {
        made[*answer->verdict.commit].insert(ObjectId{operation.key.index});
      }
    }
  }
  return made;
}

std::vector<std::string> audit_trail(Database& database, const history::History& history,
                                     bool may_have_gaps, bool is_trimmed) {
  return TrailAudit(database, may_have_gaps, is_trimmed).run(history);
}

}  // namespace strake::sim
