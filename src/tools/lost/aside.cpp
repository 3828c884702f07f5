#include "lost/aside.hpp"

#include <fmt/format.h>

#include "api/catalogue.hpp"
#include "api/chunks.hpp"
#include "core/claims/check_out_page.hpp"
#include "lost/key_returner.hpp"
#include "lost/orphans.hpp"
#include "lost/passes.hpp"

namespace strake::lost {
namespace {

using Findings = std::vector<Finding>;

// The pages that are set aside, by what they hold.
struct Sorted {
  explicit Sorted(client::Client& client)
      : listed(client::Work(client).aside().pages),
        extents(client::Work(client).inventory(/*credentials=*/false).extents) {
    for (const AsidePage& aside : listed) {
      const FileId file = file_of(aside.page);
      if (aside.page == check_out_page) {
        check_outs.insert(aside.page);
      } else {
        (file == tree_file ? trees : file == chunk_file ? chunks : users).insert(aside.page);
      }
    }
  }

  [[nodiscard]] FileId file_of(PageId page) const { return extents.at(extent_of(page)).file; }
  [[nodiscard]] std::string title(PageId page) const {
    if (page == check_out_page) return "the page of check-outs";
    if (trees.contains(page)) return fmt::format("page {} of an index or of the names", page);
    if (chunks.contains(page)) return fmt::format("page {} of a large object", page);
    return fmt::format("page {} of file {}", page, fmt::underlying(file_of(page)));
  }
  // The other leaves are set aside only so that later changes to them are noted.
  [[nodiscard]] bool has_losses(const AsidePage& aside) const {
    return aside.taken.is_all() || !trees.contains(aside.page);
  }

  std::vector<AsidePage> listed;
  std::vector<Extent> extents;
  std::set<PageId> trees;
  std::set<PageId> chunks;
  std::set<PageId> users;
  std::set<PageId> check_outs;
};

// Once they are locked, nobody can touch the pages or give them up before the update ends.
std::vector<AsidePage> lock_and_read(client::Work& update, const std::set<PageId>& pages) {
  std::ignore = update.read_page(give_up_orders);
  std::vector<AsidePage> all;
  for (const PageId page : pages) {
    std::ignore = update.read_page(page);
    std::ranges::move(update.aside(page).pages, std::back_inserter(all));
  }
  return all;
}

bool has_all_chunks(client::Client& client, Bytes stub) {
  try {
    client::Work view(client);
    const api::Chunks chunks(view, stub);
    std::vector<std::byte> piece(std::min<std::uint64_t>(chunks.size(), 4 * limits::mib));
    for (std::uint64_t done = 0; done < chunks.size(); done += piece.size(), view.release()) {
      chunks.read(done, std::span(piece).first(std::min(piece.size(), chunks.size() - done)));
    }
    return true;
  } catch (const Corrupt&) {
    return false;
  }
}

// A chunk is of no account until its object is put back, and an upload's record never is.
void return_chunk(client::Work& update, const AsidePage& aside) {
  const auto chunk = aside.objects->find(chunk_serial);
  const ObjectId id = object_id(aside.page, chunk_serial);
  if (chunk && !aside.touched.contains(chunk_serial) && !update.find(id)) {
    update.put(id, chunk->kind, chunk->bytes);
  }
}

void return_objects(client::Work& update, const Sorted& sorted, const AsidePage& aside,
                    Findings& findings) {
  const std::string page = sorted.title(aside.page);
  const auto file = fmt::underlying(sorted.file_of(aside.page));
  if (!tree::Tree(update, api::roots::file_ids).find(api::key_of(file))) {
    findings.push_back({Fate::superseded, page + ": the file does not exist"});
    return;
  }
  std::size_t returned = 0;
  for (const Object& object : aside.objects->objects()) {
    const ObjectId id = object_id(aside.page, object.serial);
    const auto tell = [&](Fate fate, const char* why) {
      findings.push_back({fate, fmt::format("object {}: {}", fmt::underlying(id), why)});
    };
    if (const auto present = update.find(id)) {
      if (!std::ranges::equal(present->bytes, object.bytes))
        tell(Fate::superseded, "it has been written since");
    } else if (aside.touched.is_all()) {
      tell(Fate::left_aside, "its page has changed too much to tell whether it was erased since");
    } else if (aside.touched.contains(object.serial)) {
      tell(Fate::superseded, "it has been erased since");
    } else if (object.kind == Kind::stub && !has_all_chunks(update.client(), object.bytes)) {
      tell(Fate::left_aside, "part of it still cannot be read");
    } else {
      update.put(id, object.kind, object.bytes);
      ++returned;
    }
  }
  if (returned == 0) return;
  findings.push_back(
      {Fate::put_back, fmt::format("{}: {} object{}", page, returned, returned == 1 ? "" : "s")});
}

// Others may since have changed the same objects, so only its owner can take a check-out again.
void name_check_outs(const Page& page, Findings& findings) {
  for (const auto& [slot, check_out] : core::read_check_outs(page)) {
    std::vector<std::string> subjects;
    subjects.reserve(check_out.objects.size() + check_out.files.size());
    for (const protocol::ObjectRun& run : check_out.objects) {
      subjects.push_back(
          fmt::format("objects {} to {}", fmt::underlying(run.first), fmt::underlying(run.last())));
    }
    for (const FileId file : check_out.files)
      subjects.push_back(fmt::format("file {}", fmt::underlying(file)));
    findings.push_back(
        {Fate::superseded,
         fmt::format(
             R"(check-out {}, "{}": it was given up, and "{}" must take it again. It had {})",
             check_out.number, check_out.label, check_out.account, fmt::join(subjects, ", "))});
  }
}

// The pages are all those of trees, or else one.
Findings return_pages(client::Work& update, const Sorted& sorted, const std::set<PageId>& pages) {
  Findings findings;
  const std::vector<AsidePage> all = lock_and_read(update, pages);
  for (const AsidePage& aside : all) {
    if (!aside.objects && sorted.has_losses(aside)) {
      findings.push_back(
          {Fate::left_aside, sorted.title(aside.page) + ": it still cannot be read"});
    } else if (sorted.chunks.contains(aside.page)) {
      return_chunk(update, aside);
    } else if (aside.page == check_out_page) {
      name_check_outs(*aside.objects, findings);
    } else if (sorted.users.contains(aside.page)) {
      return_objects(update, sorted, aside, findings);
    }
  }
  if (pages == sorted.trees) return_keys(update, sorted.extents, all, findings);
  return findings;
}

Findings commit_returns(client::Client& client, const Sorted& sorted, const std::set<PageId>& pages,
                        bool trial = false) {
  const auto refused = [&](const Error& error) {
    return Findings{
        {Fate::left_aside, fmt::format("{}: {}", sorted.title(*pages.begin()), error.what())}};
  };
  Findings findings;
  try {
    run_update(client, trial, [&](client::Work& update) {
      findings = return_pages(update, sorted, pages);
      // A trial's chunk is gone again by the time that its object is tried.
      const PageId first = *pages.begin();
      if (trial && sorted.chunks.contains(first) && update.own_page(first).count() > 0) {
        findings.push_back({Fate::put_back, sorted.title(first)});
      }
    });
  } catch (const Corrupt& error) {
    return refused(error);
  } catch (const LimitExceeded& error) {
    return refused(error);
  }
  return findings;
}

// Objects come last, since each needs its file and its chunks.
std::vector<std::set<PageId>> commits_for(const Sorted& sorted) {
  std::vector<std::set<PageId>> commits;
  if (!sorted.trees.empty()) commits.push_back(sorted.trees);
  for (const auto* pages : {&sorted.chunks, &sorted.users, &sorted.check_outs}) {
    for (const PageId page : *pages) commits.push_back({page});
  }
  return commits;
}

}  // namespace

std::vector<std::string> list_aside(client::Client& client) {
  std::vector<std::string> found;
  const Sorted sorted(client);
  for (const auto* pages : {&sorted.users, &sorted.chunks, &sorted.trees, &sorted.check_outs}) {
    for (const PageId page : *pages) {
      for (const AsidePage& aside : client::Work(client).aside(page).pages) {
        if (!sorted.has_losses(aside)) continue;
        found.push_back(fmt::format("{}, erased by commit {}, which {}", sorted.title(page),
                                    aside.commit,
                                    aside.objects ? "can be read" : "still cannot be read"));
      }
    }
  }
  return found;
}

bool can_put_back(client::Client& client) {
  const Sorted sorted(client);
  return std::ranges::any_of(commits_for(sorted), [&](const std::set<PageId>& pages) {
    const Findings findings = commit_returns(client, sorted, pages, /*trial=*/true);
    return std::ranges::count(findings, Fate::put_back, &Finding::fate) > 0;
  });
}

bool put_back(client::Client& client, const Progress& progress,
              const std::function<void(const Finding&)>& found) {
  const Sorted sorted(client);
  if (sorted.listed.empty()) {  // A restore, or a run that was cut short, may have left chunks.
    erase_orphans(client, progress);
    return true;
  }
  const auto commits = commits_for(sorted);
  bool settled = true;
  for (std::size_t done = 0; done < commits.size(); progress(++done, commits.size())) {
    for (const Finding& finding : commit_returns(client, sorted, commits[done])) {
      settled &= finding.fate != Fate::left_aside;
      found(finding);
    }
  }
  if (!settled) return false;

  run_update(client, /*trial=*/false, [&](client::Work& update) {
    std::ignore = update.read_page(set_aside_orders);  // So no more is set aside meanwhile.
    const auto key = [](const AsidePage& aside) { return std::pair(aside.page, aside.commit); };
    const std::vector<AsidePage> now = update.aside().pages;  // None, if another run has finished.
    settled = now.empty() || std::ranges::equal(now, sorted.listed, {}, key, key);
    if (settled) update.erase(object_id(give_up_orders, 0));
  });
  if (settled) erase_orphans(client, progress);
  return settled;
}

}  // namespace strake::lost
