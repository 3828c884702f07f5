#include <ranges>

#include "core/requests/requests.hpp"
#include "core/revisions/comparison.hpp"

namespace strake::core {
namespace {

// How many extents one request looks at.
constexpr std::size_t extents_per_comparison = 4096;

class RevisionRequests : private Exchange {
 public:
  explicit RevisionRequests(const Exchange& exchange) : Exchange(exchange) {}

  void operator()(protocol::ListRevisions /*list*/) {
    core.sessions.reply_to_inquiry(
        requester,
        [visible = visible()](Store& store, HostServices* /*unused*/) {
          RevisionList known = store.revisions(visible);
          protocol::Revisions list{std::move(known.all), std::move(known.expiries)};
          return list;
        },
        /*weight=*/0);
  }

  void operator()(const protocol::JoinRevision& join) {
    require_new(join.key);
    require(join.revision.name.size() <= limits::revision_name, "a revision's name is too long");
    const auto revision = core.store.open_revision(join.revision);
    if (!revision || revision->state.commit() > visible()) return reply(absence_of(join.revision));
    const auto digest = session.rights ? std::optional(session.rights->digest()) : std::nullopt;
    if (join.rights.value && join.rights.value != digest) return reply(outlived_its_rights());
    session.mailbox().open_view(join.key, {.snapshot = revision->state,
                                           .since = now,
                                           .rights = session.rights,
                                           .of_revision = true,
                                           .may_resume = join.rights.value.has_value()});
    reply(protocol::Joined{revision->state.commit(), revision->id, {digest}});
  }

  void operator()(const protocol::Compare& request) {
    const auto from = session.mailbox().find_view(request.from);
    const auto to = session.mailbox().find_view(request.to);
    if (!from || !to) {
      return reply(Failure{Cause::snapshot_expired, "a view that was being compared has ended"});
    }
    Comparison comparison{from->snapshot, to->snapshot, request.what, to->rights};
    const auto* objects = std::get_if<protocol::Compare::Objects>(&request.what);
    std::optional<FileId> file = objects != nullptr ? objects->file : std::nullopt;
    require(!file || !is_system(*file), "it compares the library's own objects");
    if (std::holds_alternative<protocol::Compare::Keys>(request.what)) file = tree_file;
    if (!file && to->rights) {
      // It leaves out what is forbidden, so all of its replies must have the same rights.
      if (request.first != 0 && !from->may_resume) return reply(outlived_its_rights());
      session.mailbox().let_resume(request.from);
    }
    if (!file) {
      const auto count = static_cast<ExtentIndex>(core.space.all().size());
      add_stretches(std::views::iota(ExtentIndex{0}, count), request.first, comparison);
    } else if (core.space.exists(*file)) {
      add_stretches(core.space.extents_of(*file), request.first, comparison);
    }
    const std::size_t weight = comparison.stretches.capacity() * sizeof(Comparison::Stretch);
    core.sessions.reply_in_bulk(
        requester,
        [comparison = std::move(comparison)](Store& store, HostServices* /*unused*/) {
          return compare(store, comparison);
        },
        weight);
  }

 private:
  [[nodiscard]] Failure absence_of(const Revision& wanted) const {
    const auto is_it = [&](const RevisionInfo& info) { return is_meant(wanted, info.revision); };
    if (std::ranges::none_of(core.store.revisions(visible()).all, is_it)) {
      return no_such_revision(wanted);
    }
    return {Cause::unavailable, "the revision is just being dropped; try again"};
  }

  // The store makes or drops a revision before clients may hear of its commit (N1). On a standby
  // that lasts for as long as the primary waits for its archive.
  [[nodiscard]] CommitNumber visible() const { return core.publisher.witness().commit; }

  template <class Extents>
  void add_stretches(const Extents& extents, PageId first, Comparison& comparison) const {
    const bool only_users = std::holds_alternative<protocol::Compare::Objects>(comparison.what);
    auto next = std::ranges::lower_bound(extents, extent_of(first));
    for (std::size_t left = extents_per_comparison; next != extents.end() && left > 0;
         ++next, --left) {
      const Extent& extent = core.space[*next];
      const PageId begin = std::max(first, *next * extent_pages);
      const PageId skipped = begin % extent_pages;
      if (skipped >= extent.pages || (only_users && is_system(extent.file))) continue;
      comparison.stretches.push_back({{begin, extent.pages - skipped}, extent.file});
    }
    if (next != extents.end()) comparison.next = *next * extent_pages;
  }
};

}  // namespace

void answer(const Exchange& exchange, const protocol::RevisionRequest& request) {
  std::visit(RevisionRequests(exchange), request);
}

// Every commit is some session's. One that cannot enter the log at once ends with this session, and
// is tried again.
Session* drop_expired_revision(Parts& core, Time now) {
  const std::optional<Revision> expired = core.committer.take_expired_revision(now);
  if (!expired) return nullptr;
  Session& session = core.sessions.open({"(server)", Role::administrator}, {}, {}, now);
  constexpr Key key = 1;
  protocol::ClientMessage message{
      .disclosure = {.begun = {{.key = key, .label = "dropping a revision that has expired"}}},
      .request =
          protocol::Commit{.key = key,
                           .sequence = sequences::Issuer(core.store.id_key(session.id)).next(),
                           .revision = protocol::RevisionChange{*expired, /*drops=*/true}}};
  dispatch(core, session, 1, message, now, [](Session& /*unweighed*/, Time /*now*/) {});
  return &session;
}

}  // namespace strake::core
