#include "core/revision_requests.hpp"

#include "core/differences.hpp"
#include "core/premises.hpp"

namespace strake::core {
namespace {

// How many changed pages one request looks at.
constexpr std::size_t pages_per_comparison = 4096;
constexpr std::size_t pages_per_listing = 65536;

Failure gone() {
  return {Cause::not_found, "a revision was dropped while it was being read; begin again"};
}

class RevisionRequests : private Exchange {
 public:
  explicit RevisionRequests(const Exchange& exchange) : Exchange(exchange) {}

  void operator()(protocol::AskRevisions /*ask*/) {
    core.sessions.reply_with(asker, [account = session.peer.account, visible = visible()](
                                        Store& store, Premises* premises) {
      protocol::Revisions list{store.revisions().entries, account};
      std::erase_if(list.entries, [&](const auto& entry) { return entry.commit > visible; });
      if (premises != nullptr) list.now = premises->time_of_day();
      return list;
    });
  }

  void operator()(const protocol::JoinRevision& join) {
    require_new(join.key);
    const auto revision = open_or_reply(join.revision);
    if (!revision) return;
    session.mailbox().open_view(join.key, revision->state, now);
    reply(protocol::Joined{revision->state.commit()});
  }

  void operator()(protocol::ListDifferences list) {
    const auto from = open_or_reply(list.from);
    const auto to = from ? open_or_reply(list.to) : std::nullopt;
    if (!to) return;
    list.from.serial = from->serial;
    list.to.serial = to->serial;
    Comparison comparison{from->state, to->state};
    const CommitNumber one = from->state.commit();
    const CommitNumber other = to->state.commit();
    const auto pages = core.store.changed_pages(std::min(one, other), std::max(one, other),
                                                list.first, pages_per_comparison);
    if (!pages) return reply(gone());
    for (const PageId page : *pages) {
      const FileId file = core.space[extent_of(page)].file;
      if (!is_system(file)) comparison.pages.push_back({page, file});
    }
    if (pages->size() == pages_per_comparison) comparison.next = pages->back() + 1;
    core.sessions.reply_with(asker, [comparison = std::move(comparison), list = std::move(list)](
                                        Store& store, Premises* /*unused*/) {
      auto [differences, next] = compare(store, comparison);
      protocol::Differences found{std::move(differences)};
      if (next) found.rest = {list.from, list.to, *next};
      return found;
    });
  }

  void operator()(protocol::ListChangedPages list) {
    core.sessions.reply_with(asker, [list](Store& store, Premises* /*unused*/) -> protocol::Reply {
      const auto pages = store.changed_pages(list.from, list.to, list.first, pages_per_listing);
      if (!pages) return gone();
      protocol::PageList changed;
      for (const PageId page : *pages) changed.runs.push_back({page, 1});
      return changed;
    });
  }

 private:
  // The store has a new revision a little before clients may hear of its commit (N1).
  [[nodiscard]] CommitNumber visible() const { return core.visible.heading().commit; }

  std::optional<OpenRevision> open_or_reply(const RevisionName& name) {
    require(name.name.size() <= limits::revision_name, "a revision's name is too long");
    auto revision = core.store.open_revision(name);
    if (revision && revision->state.commit() <= visible()) return revision;
    reply(Failure{Cause::not_found, name.not_found()});
    return std::nullopt;
  }
};

}  // namespace

void answer(const Exchange& exchange, const protocol::RevisionRequest& request) {
  std::visit(RevisionRequests(exchange), request);
}

}  // namespace strake::core
