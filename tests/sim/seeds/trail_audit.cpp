#include "sim/seeds/trail_audit.hpp"

#include <map>
#include <ranges>
#include <set>

#include <fmt/format.h>

namespace strake::sim {
namespace {

constexpr std::size_t objects_audited = 6;

// What each commit whose number is known wrote, created, erased or added to.
std::map<CommitNumber, std::set<ObjectId>> objects_by_commit(const history::History& events) {
  std::map<TransactionId, const history::Attempt*> attempts;
  for (const history::Event& event : events) {
    const auto* attempt = std::get_if<history::Attempt>(&event);
    if (attempt != nullptr && attempt->id) attempts[*attempt->id] = attempt;
  }
  std::map<CommitNumber, std::set<ObjectId>> made;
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

class TrailAudit {
 public:
  TrailAudit(Database& database, bool may_have_gaps)
      : database_(database), may_have_gaps_(may_have_gaps) {}

  std::vector<std::string> run(const history::History& events) {
    read_all();
    for (const auto& [commit, objects] : objects_by_commit(events)) compare(commit, objects);
    std::vector<ObjectId> some;
    for (const auto& [commit, entry] : entries_) {
      if (!entry.objects.empty()) some.push_back(entry.objects[commit % entry.objects.size()]);
    }
    for (std::size_t i = 0; i < some.size() && !has_gaps_; i += 1 + some.size() / objects_audited)
      compare_history(some[i]);
    return complaints_;
  }

 private:
  void read_all() {
    CommitNumber last = 0;
    for (TrailPage page{.more = true}; page.more;) try {
        page = database_.commits(page.next, {}, 100);
        if (last < page.begins.commit) last = note_gap(page.begins, "it begins late");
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
        last = note_gap(page.next = gap.next(), gap.what());
      }
  }

  CommitNumber note_gap(const TrailPosition& next, const std::string& why) {
    has_gaps_ = true;
    if (!may_have_gaps_) complaints_.push_back("the trail has a gap: " + why);
    return next.commit;
  }

  void compare(CommitNumber commit, const std::set<ObjectId>& objects) {
    const auto found = entries_.find(commit);
    if (found == entries_.end()) {
      if (!has_gaps_) complaints_.push_back(fmt::format("the trail lacks commit {}", commit));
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
    for (TrailPage page{.more = true}; page.more;) {
      page = database_.history(id, page.next, 20);
      for (const TrailEntry& entry : page.entries) {
        if (!entry.objects.empty() && entries_.contains(entry.position.commit))
          listed.push_back(entry.position.commit);
      }
    }
    std::vector<CommitNumber> expected;
    for (const auto& [commit, entry] : std::views::reverse(entries_)) {
      if (std::ranges::binary_search(entry.objects, id)) expected.push_back(commit);
    }
    if (listed != expected) {
      complaints_.push_back(
          fmt::format("the history of object {} differs from the commits", fmt::underlying(id)));
    }
  }

  Database& database_;
  const bool may_have_gaps_;
  bool has_gaps_ = false;
  std::map<CommitNumber, TrailEntry> entries_;
  std::vector<std::string> complaints_;
};

}  // namespace

std::vector<std::string> audit_trail(Database& database, const history::History& history,
                                     bool may_have_gaps) {
  return TrailAudit(database, may_have_gaps).run(history);
}

}  // namespace strake::sim
