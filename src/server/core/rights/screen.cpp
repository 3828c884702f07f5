#include "core/rights/screen.hpp"

#include "core/rights/write_check.hpp"

namespace strake::core {
namespace {

using Denial = std::optional<Failure>;

// Says how many it dropped.
template <class Part>
std::size_t keep_allowed(const Rights& rights, Right right, std::vector<Part>& parts) {
  return std::erase_if(parts, [&](const Part& part) { return !rights.allow(right, part.page); });
}

// A request that is made for a view is judged by that view's rights.
std::shared_ptr<const Rights> rights_for(const Session& session, const protocol::Request& request) {
  std::optional<Mailbox::View> view;
  if (const auto* list = std::get_if<protocol::ListPages>(&request)) {
    view = session.mailbox().find_view(list->key);
  } else if (const auto* compare =
                 std::get_if<protocol::Compare>(std::get_if<protocol::RevisionRequest>(&request))) {
    view = session.mailbox().find_view(compare->to);
  }
  return view ? view->rights : session.rights;
}

// These name no file's contents, or their answers are cut down to what the account may read.
template <class Request>
constexpr bool is_harmless = boost::mp11::mp_contains<
    boost::mp11::mp_list<std::monostate, protocol::Ping, protocol::Goodbye, protocol::Identify,
                         protocol::Fetch, protocol::Enclose, protocol::AskOutcome,
                         protocol::JoinSnapshot, protocol::CheckChunks, protocol::AskAside,
                         protocol::ListCheckOuts, protocol::ListRevisions, protocol::JoinRevision,
                         protocol::UnknownRequest>,
    Request>::value;

class RequestScreen {
 public:
  RequestScreen(const Exchange& exchange, const Rights& rights)
      : exchange_(exchange), rights_(rights), unnamed_(exchange.session.unnamed_pages) {}

  template <class Request>
  Denial operator()(const Request& /*request*/) const {
    if constexpr (is_harmless<Request>) return std::nullopt;
    return rights_.denial("see the status, dump the database or administer it");
  }

  Denial operator()(const protocol::ListPages& list) const {
    Denial denial = need(Right::read, list.file);
    Transaction* update = denial ? exchange_.running(list.key) : nullptr;
    if (update != nullptr) update->was_denied = true;
    return denial;
  }

  Denial operator()(const protocol::TakePages& take) const {
    if (!take.file) return rights_.denial("create files");
    if (!is_system(*take.file)) return need(Right::write, *take.file);
    const bool of_trees = *take.file == tree_file;
    if (rights_.allow_writing_any(of_trees ? Resource::Kind::tree : Resource::Kind::file)) {
      return std::nullopt;
    }
    return rights_.denial(of_trees ? "create indexes"
                                   : "store large objects until it may write a file");
  }

  // A library also asks this to learn a page's file. It gets serials only where it may write.
  Denial operator()(const protocol::TakeSerials& take) const {
    const SpaceMap& space = exchange_.core.space;
    if (!space.exists(take.extent)) return std::nullopt;
    const FileId file = space[take.extent].file;
    const bool uses_it =
        is_system(file) || rights_.allow(Right::read, file) || rights_.allow(Right::add, file);
    return uses_it ? std::nullopt : need(Right::write, file);
  }

  Denial operator()(const protocol::CommitPart& leading) const {
    return abort_if(exchange_.running(leading.key),
                    denial_of_part(rights_, leading.part, unnamed_));
  }

  Denial operator()(const protocol::Commit& commit) const {
    Transaction* transaction = exchange_.running(commit.key);
    if (transaction == nullptr) return std::nullopt;
    return abort_if(transaction, denial_of_commit(rights_, transaction->parts, commit, unnamed_));
  }

  // A claim on a node would keep others from their keys, and the library claims none.
  Denial operator()(const protocol::TakeClaim& take) const {
    for (const auto& [page, objects] : take.objects) {
      if (rights_.owners().file_of(page) == tree_file)
        return rights_.denial("claim part of an index");
      if (boost::icl::contains(unnamed_, page)) continue;  // An upload's record.
      if (auto denied = need(Right::write, page)) return denied;
    }
    return std::nullopt;
  }

  Denial operator()(const protocol::TakeWatch& take) const { return need_to_read_all(take); }
  // The answer also leaves out what the account may not read.
  Denial operator()(const protocol::ListCommits& list) const { return need_to_read_all(list); }
  Denial operator()(const protocol::ListChanges& list) const {
    return need(Right::read, page_of(list.object));
  }

  Denial operator()(const protocol::RevisionRequest& request) const {
    return std::visit(*this, request);
  }

  // The comparison itself passes over the pages that the account may not read.
  Denial operator()(const protocol::Compare& compare) const {
    if (const auto* objects = std::get_if<protocol::Compare::Objects>(&compare.what)) {
      return objects->file ? need(Right::read, *objects->file) : std::nullopt;
    }
    if (const auto* keys = std::get_if<protocol::Compare::Keys>(&compare.what)) {
      return need(Right::read, Resource{Resource::Kind::tree, keys->root});
    }
    return rights_.denial("back the database up");
  }

 private:
  template <class Subject>
  [[nodiscard]] Denial need(Right right, Subject subject) const {
    return rights_.allow(right, subject) ? std::nullopt : Denial(rights_.denial(right, subject));
  }

  template <class Request>
  [[nodiscard]] Denial need_to_read_all(const Request& request) const {
    for (const FileId file : request.files) {
      if (auto denied = need(Right::read, file)) return denied;
    }
    for (const auto& [page, objects] : request.objects) {
      if (auto denied = need(Right::read, page)) return denied;
    }
    return std::nullopt;
  }

  [[nodiscard]] Denial abort_if(Transaction* transaction, Denial denial) const {
    if (denial && transaction != nullptr) exchange_.core.transactions.abort(*transaction, *denial);
    return denial;
  }

  const Exchange& exchange_;
  const Rights& rights_;
  UnnamedPages& unnamed_;
};

}  // namespace

void screen_begin(const Rights& rights, protocol::Begin& begin) {
  keep_allowed(rights, Right::read, begin.expected);
  keep_allowed(rights, Right::read, begin.reserved);
  for (protocol::Reserved& part : begin.reserved) {
    if (!rights.allow(Right::write, part.page)) part.written = {};
  }
  if (!rights.allow(Right::write, page_of(begin.last_loss))) begin.last_loss = {};
}

void screen_progress(Transaction& update, protocol::Progress& progress) {
  const Rights& rights = *update.owner.rights;
  const auto is_forbidden = [&](const protocol::Trade& trade) {
    return !rights.allow(Right::read, trade.leaf) ||
           (!trade.absent.empty() && !rights.allow(Right::read, trade.root));
  };
  const std::size_t dropped = keep_allowed(rights, Right::read, progress.read) +
                              keep_allowed(rights, Right::write, progress.written) +
                              keep_allowed(rights, Right::write, progress.adopted) +
                              std::erase_if(progress.trades, is_forbidden);
  update.was_denied |= dropped > 0;
}

std::vector<PageId> screen_fetch(Transaction& update, protocol::Fetch& fetch) {
  std::vector<PageId> denied;
  for (protocol::PageRequest& request : fetch.pages) {
    if (request.objects.empty() || update.owner.rights->allow(Right::read, request.page)) continue;
    request.objects = {};
    denied.push_back(request.page);
  }
  update.was_denied |= !denied.empty();
  std::ranges::sort(denied);
  return denied;
}

bool screen_request(const Exchange& exchange, const protocol::Request& request) {
  const auto rights = rights_for(exchange.session, request);
  Denial denial = std::visit(RequestScreen(exchange, *rights), request);
  if (!denial) return true;
  exchange.reply(std::move(*denial));
  return false;
}

}  // namespace strake::core
