// The calls that make, read and compare revisions.
#include "api/revisions.hpp"

#include <fmt/format.h>
#include <boost/container_hash/hash.hpp>

#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "api/rerun.hpp"
#include "api/stream.hpp"

namespace strake {
namespace {

void check_revision_name(std::string_view name) {
  if (name.empty()) throw Misuse("a revision's name may not be empty; give it one");
  if (name.size() > limits::revision_name) {
    throw LimitExceeded(
        fmt::format("a revision's name may have {} bytes; shorten it", limits::revision_name));
  }
}

// A revision is read through a view of the library's own. Where the user's would be run again, that
// one's failure is the user's too.
template <class Step>
auto on_behalf_of(client::Work& view, Step step) {
  const auto fail = [&](protocol::Cause cause, const Error& error) {
    const auto lock = view.participant().lock();
    view.participant().fail({cause, error.what()});
    view.participant().raise_failure();
  };
  try {
    return step();
  } catch (const SnapshotExpired& error) {
    fail(protocol::Cause::snapshot_expired, error);
    throw;
  } catch (const Unavailable& error) {
    fail(protocol::Cause::unavailable, error);
    throw;
  }
}

// A revision that a user's view is compared with.
class Compared {
 public:
  // Throws NotFound with `missing` unless `has` holds for the revision or the user's view.
  Compared(client::Work& view, Revision revision,
           const std::function<bool(client::Work&)>& has = {}, const std::string& missing = {})
      : view_(view), revision_(std::move(revision)) {
    if (!view.is_view()) throw Misuse("an update cannot be compared with a revision: use a view");
    step([&] {
      from_ = std::make_unique<client::Work>(view.client());
      revision_.id = api::join(*from_, revision_);
      if (has && !has(view) && !has(*from_)) throw NotFound(missing, {});
    });
  }

  [[nodiscard]] client::Work& from() const { return *from_; }
  [[nodiscard]] client::Work& to() const { return view_; }
  // Throws NotFound if the revision has been dropped, which is no failure of the user's view.
  void step(const std::function<void()>& read) const {
    on_behalf_of(view_, [&] {
      try {
        read();
      } catch (const SnapshotExpired&) {
        client::Work again(view_.client());
        api::join(again, revision_);
        throw;
      }
    });
  }

 private:
  client::Work& view_;
  Revision revision_;
  std::unique_ptr<client::Work> from_;
};

class ObjectChanges {
 public:
  ObjectChanges(Compared states, std::optional<FileId> file)
      : states_(std::move(states)), stream_(states_.from(), states_.to(), file) {}

  const Difference* next() {
    if (next_ == batch_.size()) {
      states_.step([this] { batch_ = stream_.next_batch(); });
      next_ = 0;
    }
    return batch_.empty() ? nullptr : &batch_[next_++];
  }

 private:
  Compared states_;
  api::DifferenceStream stream_;
  std::vector<Difference> batch_;
  std::size_t next_ = 0;
};

class KeyChanges {
 public:
  KeyChanges(const Compared& states, PageId root) {
    states.step([&] {
      for (std::optional<PageId> next = 0; next;) {
        auto some = states.to().participant().compare(
            states.from().participant(), {.what = protocol::Compare::Keys{root}, .first = *next});
        std::ranges::move(some.keys, std::back_inserter(keys_));
        next = some.next;
      }
    });
    std::ranges::sort(keys_, {}, &KeyDifference::key);
  }

  const KeyDifference* next() {
    while (next_ < keys_.size()) {
      KeyDifference& change = keys_[next_++];
      // A key is stored once, so it comes twice only if it has left one page for another.
      if (next_ < keys_.size() && keys_[next_].key == change.key) {
        change.before = std::max(change.before, keys_[next_].before);
        change.after = std::max(change.after, keys_[next_].after);
        ++next_;
      }
      if (change.before != change.after) return &change;
    }
    return nullptr;
  }

 private:
  std::vector<KeyDifference> keys_;
  std::size_t next_ = 0;
};

template <class T, class Cursor>
Scan<T> scan_of(const std::shared_ptr<api::Attempt>& attempt, std::shared_ptr<Cursor> cursor) {
  return Scan<T>(std::make_unique<api::Stream<T, Cursor>>(attempt, std::move(cursor)));
}

std::optional<PageId> find_root(client::Work& view, IndexId index) try {
  const PageId root = api::root_of(view, index);
  const auto branch = tree::branch_in(root, view.find(object_id(root, tree::branch_serial)));
  return branch && branch->root() ? std::optional(root) : std::nullopt;
} catch (const NotFound&) {
  return std::nullopt;
}

Revision make_revision(const std::shared_ptr<client::Client>& client, std::string_view name,
                       std::optional<std::chrono::milliseconds> expires_after) {
  check_revision_name(name);
  Revision made{std::string(name)};
  const auto body = [&](const std::shared_ptr<api::Attempt>& attempt) {
    // Ids that counted up would come again after a restore.
    made.id = static_cast<std::uint32_t>(boost::hash_value(attempt->id().to_string())) | 1U;
    attempt->open().work.change_revision({.revision = made, .expires_after = expires_after});
  };
  api::run_update(client, body, {.label = "creating a revision"});
  return made;
}

}  // namespace

std::uint32_t api::join(client::Work& view, const Revision& revision) {
  check_revision_name(revision.name);
  return view.participant().join(revision);
}

std::vector<Difference> api::DifferenceStream::next_batch() {
  while (next_) {
    auto some = to_.participant().compare(
        from_.participant(), {.what = protocol::Compare::Objects{file_}, .first = *next_});
    next_ = some.next;
    small_bytes_ += some.small_bytes;
    if (!some.objects.empty()) return std::move(some.objects);
  }
  return {};
}

Revision Database::create_revision(std::string_view name) {
  return make_revision(client(), name, std::nullopt);
}

Revision Database::create_revision(std::string_view name, std::chrono::milliseconds expires_after) {
  if (expires_after.count() <= 0 || expires_after > protocol::longest_expiry) {
    throw Misuse("a revision may expire after 1 ms to 30 years; give no time to keep it for good");
  }
  return make_revision(client(), name, expires_after);
}

void Database::drop_revision(const Revision& revision) {
  check_revision_name(revision.name);
  const auto body = [&](const std::shared_ptr<api::Attempt>& attempt) {
    attempt->open().work.change_revision({revision, /*drops=*/true});
  };
  api::run_update(client(), body, {.label = "dropping a revision"});
}

std::vector<RevisionInfo> Database::revisions() { return client()->revisions().all; }

void Database::run_view(const std::function<void(View&)>& body, const Revision& revision) {
  Revision same = revision;  // No rerun may read a later one of that name.
  api::run_view(client(), [&](const std::shared_ptr<api::Attempt>& attempt) {
    same.id = api::join(attempt->open().work, same);
    View view(attempt);
    body(view);
  });
}

View Database::begin_view(const Revision& revision) {
  View view = begin_view();
  api::join(view.attempt().open().work, revision);
  return view;
}

Scan<Difference> View::changes(const Revision& from) & {
  client::Work& view = attempt().open().work;
  return scan_of<Difference>(attempt_,
                             std::make_shared<ObjectChanges>(Compared(view, from), std::nullopt));
}

Scan<Difference> View::changes(const Revision& from, FileId file) & {
  client::Work& view = attempt().open().work;
  const auto has_it = [&](client::Work& state) {
    return tree::Tree(state, api::roots::file_ids)
        .find(api::key_of(fmt::underlying(file)))
        .has_value();
  };
  Compared old(
      view, from, has_it,
      fmt::format("file {} is in neither the revision nor the view", fmt::underlying(file)));
  return scan_of<Difference>(attempt_, std::make_shared<ObjectChanges>(std::move(old), file));
}

Scan<KeyDifference> View::changed_keys(const Revision& from, IndexId index) & {
  client::Work& view = attempt().open().work;
  PageId root = 0;
  const auto has_it = [&](client::Work& state) {
    root = find_root(state, index).value_or(0);
    return root != 0;
  };
  const Compared old(
      view, from, has_it,
      fmt::format("index {} is in neither the revision nor the view", fmt::underlying(index)));
  return scan_of<KeyDifference>(attempt_, std::make_shared<KeyChanges>(old, root));
}

Scan<KeyDifference> View::changed_names(const Revision& from) & {
  client::Work& view = attempt().open().work;
  return scan_of<KeyDifference>(
      attempt_, std::make_shared<KeyChanges>(Compared(view, from), api::roots::names));
}

}  // namespace strake
