// The calls of Database that concern revisions.
#include <fmt/format.h>
#include <boost/container_hash/hash.hpp>

#include "api/rerun.hpp"
#include "base/codec.hpp"
#include "model/limits.hpp"

namespace strake {
namespace {

RevisionName name_of(const Revision& revision) {
  if (revision.name.empty()) throw Misuse("a revision's name may not be empty; give it one");
  if (revision.name.size() > limits::revision_name) {
    throw LimitExceeded(
        fmt::format("a revision's name may have {} bytes; shorten it", limits::revision_name));
  }
  return {revision.name, revision.id};
}

Revision described(RevisionEntry entry) {
  return {.name = std::move(entry.record.name),
          .id = entry.serial,
          .commit = entry.commit,
          .created = entry.record.created,
          .account = std::move(entry.record.account),
          .bytes = entry.bytes,
          .own_bytes = entry.own_bytes};
}

Revision find_revision(client::Client& client, const RevisionName& wanted) {
  for (RevisionEntry& entry : client.revisions().entries) {
    if (wanted.names(entry.serial, entry.record)) return described(std::move(entry));
  }
  throw NotFound(wanted.not_found(), {});
}

// As good as random, and different in each attempt. A repair may rewrite the lowest serials.
Serial serial_from(const TransactionId& id) {
  std::size_t hash = 0;
  for (const std::uint64_t part : {id.history, id.epoch, id.session, id.sequence}) {
    boost::hash_combine(hash, part);
  }
  return std::max<Serial>(hash >> 32, fresh_serials);
}

// Each request names the two revisions and where to go on, so it may go to any session.
class DifferenceStream final : public Scan<Difference>::Source {
 public:
  DifferenceStream(std::shared_ptr<client::Client> client, const protocol::ListDifferences& first)
      : client_(std::move(client)), batch_(client_->differences(first)) {}

  const Difference* next() override {
    while (next_ == batch_.differences.size()) {
      if (!batch_.rest) return nullptr;
      batch_ = client_->differences(*batch_.rest);
      next_ = 0;
    }
    return &batch_.differences[next_++];
  }

 private:
  std::shared_ptr<client::Client> client_;
  protocol::Differences batch_;
  std::size_t next_ = 0;
};

}  // namespace

Revision Database::create_revision(std::string_view name) {
  Revision made{name_of({std::string(name)}).name};
  protocol::Revisions before = client()->revisions();
  made.account = std::move(before.account);
  made.created = before.now;
  const Buffer record = encode(RevisionRecord{made.name, made.account, made.created});
  const auto put = [&](const std::shared_ptr<api::Attempt>& attempt) {
    client::Work& work = attempt->open().work;
    made.id = serial_from(work.id());
    work.put(object_id(revisions_page, made.id), Kind::internal, record.bytes());
  };
  made.commit = api::run_update(client(), put, {.label = "creating a revision"});
  return made;
}

void Database::drop_revision(const Revision& revision) {
  const Serial serial = find_revision(*client(), name_of(revision)).id;
  const auto erase = [&](const std::shared_ptr<api::Attempt>& attempt) {
    attempt->open().work.erase(object_id(revisions_page, serial));
  };
  api::run_update(client(), erase, {.label = "dropping a revision"});
}

void Database::drop_revision(std::string_view name) { drop_revision(Revision{std::string(name)}); }

std::vector<Revision> Database::revisions() {
  std::vector<Revision> list;
  for (RevisionEntry& entry : client()->revisions().entries) {
    list.push_back(described(std::move(entry)));
  }
  return list;
}

Revision Database::revision(std::string_view name) {
  return find_revision(*client(), name_of({std::string(name)}));
}

void Database::run_view(const std::function<void(View&)>& body, const Revision& revision) {
  const RevisionName name = name_of(revision);
  api::run_view(client(), [&](const std::shared_ptr<api::Attempt>& attempt) {
    attempt->open().work.join(name);
    View view(attempt);
    body(view);
  });
}

View Database::begin_view(const Revision& revision) {
  const RevisionName name = name_of(revision);
  View view = begin_view();
  view.attempt().open().work.join(name);
  return view;
}

Scan<Difference> Database::changes(const Revision& from, const Revision& to) {
  const protocol::ListDifferences first{name_of(from), name_of(to)};
  return Scan<Difference>(std::make_unique<DifferenceStream>(client(), first));
}

Scan<Difference> Database::changes(std::string_view from, std::string_view to) {
  return changes(Revision{std::string(from)}, Revision{std::string(to)});
}

}  // namespace strake
