#include "cluster/page_repairer.hpp"

#include <fmt/format.h>

namespace strake::cluster {
namespace {

constexpr std::size_t most_pages_wanted = 128;
constexpr Duration look_for_damage = 500ms;

PageCopies read_copies(const storage::PageRescue& pages, const PagesWanted& wanted,
                       std::uint64_t most_bytes) {
  PageCopies found;
  std::uint64_t bytes = 0;
  for (const PageVersion& version : wanted.versions) {
    if (bytes >= most_bytes) break;
    bytes += found.copies.emplace_back(pages.read(version)).page.size();
  }
  return found;
}

// Of any other version, a member that is not trusted knows nothing.
void keep_only_proven(PageCopies& found, const PagesWanted& wanted, Store& store) {
  const std::vector<Epoch> epochs = store.replica().pages().epochs();
  for (auto epoch = wanted.epochs.begin(); PageCopy & copy : found.copies) {
    const bool same = *epoch++ == epoch_of(copy.version.commit, epochs);
    if (!same || wanted.history != store.history() || copy.result != PageCopy::Result::whole) {
      copy = {copy.version};
    }
  }
}

}  // namespace

Names PageRepairer::sources(Time now) const {
  return parts_.others(now, [](const Report& it) { return has_open_store(it.role); });
}

void PageRepairer::ask(Time now) {
  const bool sweep = now >= next_sweep_;
  if (sweep) next_sweep_ = now + look_for_damage;
  PagesWanted wanted{pages_.wanted(most_pages_wanted, !sweep)};
  if (sweep) {
    std::erase_if(asked_, [&](const auto& entry) {
      return std::ranges::count(wanted.versions, entry.first) == 0;
    });
    if (wanted.versions.empty())
      std::erase_if(lacked_, [](const auto& it) { return !it.second.aside; });
  }
  if (wanted.versions.empty()) return;

  const Names others = sources(now);
  if (parts_.alone() && parts_.others(now, &Report::trusted).empty()) {
    // A member that is about to take a copy may have the last of a page that is set aside.
    const auto is_hopeless = [&](const PageVersion& it) { return !it.aside || others.empty(); };
    std::vector<PageCopy> none;
    for (const PageVersion& version : wanted.versions) {
      if (is_hopeless(version)) none.push_back({version});
    }
    if (std::erase_if(wanted.versions, is_hopeless) > 0) take(std::move(none));
    if (wanted.versions.empty()) return;
  }
  wanted.history = store_.history();
  const std::vector<Epoch> epochs = pages_.epochs();
  for (const PageVersion& version : wanted.versions) {
    asked_.try_emplace(version);
    wanted.epochs.push_back(epoch_of(version.commit, epochs));
  }
  for (const Name& name : others) parts_.host.send(name, wanted);
}

void PageRepairer::on_request(const Name& from, const PagesWanted& wanted, bool trusted) {
  if (wanted.versions.size() != wanted.epochs.size()) return;
  if (wanted.versions.size() > most_pages_wanted || !reading_for_.insert(from).second) return;
  parts_.jobs.run(
      owner_,
      [&store = store_, wanted, trusted, most = parts_.settings.piece_bytes] {
        PageCopies found = read_copies(store.replica().pages(), wanted, most);
        if (!trusted) keep_only_proven(found, wanted, store);
        return found;
      },
      [this, from](const PageCopies& copies, Time /*now*/) {
        reading_for_.erase(from);
        parts_.host.send(from, copies);
      });
}

void PageRepairer::on_copies(const Name& from, const PageCopies& copies, Time now) {
  using Result = PageCopy::Result;
  std::vector<PageCopy> settled;
  for (PageCopy copy : copies.copies) {
    lacked_.erase({from, copy.version});
    if (copy.result < Result::not_yet) lacked_.emplace(from, copy.version);
    auto* answers = find_in(asked_, copy.version);
    if (answers == nullptr) continue;
    (*answers)[from] = copy.result;
    for (const Name& name : sources(now)) {
      copy.result =
          std::max(copy.result, answers->try_emplace(name, Result::not_yet).first->second);
    }
    const bool is_final = copy.result == Result::whole || copy.version.aside ||
                          !parts_.others(now, &Report::trusted).empty();
    if (copy.result == Result::not_yet || !is_final) continue;
    // A member that is out may yet have a page that is set aside.
    if (copy.version.aside && answers->size() + 1 < parts_.membership.members.size())
      copy.result = std::max(copy.result, Result::not_yet);
    asked_.erase(copy.version);
    settled.push_back(std::move(copy));
  }
  if (!settled.empty()) take(std::move(settled));
}

bool PageRepairer::has_asked_in_vain(const Name& member) const {
  const std::vector<PageVersion> damaged = pages_.damaged();
  return !damaged.empty() && lacks_all(member, damaged);
}

bool PageRepairer::lacks_all(const Name& member, std::span<const PageVersion> versions) const {
  return std::ranges::all_of(versions,
                             [&](const PageVersion& it) { return lacked_.contains({member, it}); });
}

void PageRepairer::take(std::vector<PageCopy> copies) {
  parts_.jobs.run(
      owner_,
      [&pages = pages_, copies = std::move(copies)] {
        for (const PageCopy& copy : copies) pages.take(copy);
        return std::ranges::count(copies, PageCopy::Result::whole, &PageCopy::result);
      },
      [this](std::ptrdiff_t mended, Time now) {
        if (mended == 0) return;
        parts_.host.note(fmt::format("damaged pages mended from another member: {}", mended));
        next_sweep_ = now;
      });
}

}  // namespace strake::cluster
