#include "store/trail/search.hpp"

#include <ranges>

#include <fmt/format.h>

#include "base/check.hpp"
#include "base/probe.hpp"

namespace strake::trail {
namespace {

constexpr std::size_t most_bytes_scanned = 2 << 20;
constexpr std::size_t most_bytes_listed = 256 << 10;
constexpr std::size_t most_stretches_searched = 256;

// What both questions share: one shelf, and the listing that is made of it.
class Search {
 protected:
  Search(Trail& trail, const Bounds& bounds)
      : trail_(trail), bounds_(bounds), shelf_(trail.shelf()) {
    const VolumeName& first = name(0);
    listing_.begins = first.after.in(first.history);
    // The trail has a commit a little before clients may hear of it.
    Mark newest = shelf_.newest.commit > bounds.through ? Mark{bounds.through} : shelf_.newest;
    if (first.history == present_history()) newest = std::max(newest, first.after);
    listing_.newest = newest.in(present_history());
  }

  [[nodiscard]] const VolumeName& name(std::size_t place) const {
    return shelf_.volumes[place].name;
  }
  [[nodiscard]] std::uint64_t present_history() const { return shelf_.volumes.back().name.history; }
  [[nodiscard]] bool is_hidden(std::size_t place, Mark mark) const {
    return name(place).history == present_history() && mark.commit > bounds_.through;
  }
  [[nodiscard]] VolumeReader reader_of(std::size_t place) const {
    return {trail_.disk(), shelf_.volumes[place], shelf_.limit(place)};
  }

  // The last volume of the position's history that begins by `mark`, or else that history's first.
  [[nodiscard]] std::size_t locate(const TrailPosition& position, Mark mark) const {
    std::optional<std::size_t> found;
    for (std::size_t place = 0; place < shelf_.volumes.size(); ++place) {
      if (name(place).history == position.history && (!found || name(place).after <= mark))
        found = place;
    }
    if (!found || mark > shelf_.limit(*found) ||
        (*found > 0 && mark.commit < name(*found).after.commit)) {
      throw HistoryDiscarded(fmt::format(
          "position {} is not in this database's trail: it is from another database, or from "
          "commits that a restore left out. The trail goes from {} to {}",
          position.to_string(), listing_.begins.to_string(), listing_.newest.to_string()));
    }
    return *found;
  }

  [[noreturn]] void report_trimmed(const TrailPosition& position) const {
    throw TrailGap(trimmed_message(position, listing_.begins), listing_.begins);
  }

  // Returns only if there are entries to give first.
  void meet(std::size_t place, Gap gap, const TrailPosition& beyond) {
    const VolumeName& own = name(place);
    listing_.more = true;
    if (!listing_.entries.empty()) return;
    // Its file may have been trimmed since the shelf was taken.
    const Shelf now = trail_.shelf();
    if (std::ranges::none_of(now.volumes, [&](const Volume& it) { return it.name.id == own.id; })) {
      return;
    }
    trail_.note_gap(own.history, gap);
    const std::string end =
        gap.to == last_mark ? "the end of that history" : gap.to.in(own.history).to_string();
    throw TrailGap(fmt::format("the trail lacks what came after {} and up to {}, since its files "
                               "are damaged or the disk was full. Go on from {} to do without that",
                               gap.from.in(own.history).to_string(), end, beyond.to_string()),
                   beyond);
  }

  Trail& trail_;
  const Bounds bounds_;
  const Shelf shelf_;
  Listing listing_;
};

class ForwardSearch : Search {
 public:
  ForwardSearch(Trail& trail, const Bounds& bounds, const Reader& reader)
      : Search(trail, bounds),
        reader_(reader),
        known_step_(bounds.position ? bounds.position.step : reader.known_step) {}

  Listing run() {
    const TrailPosition from = bounds_.position ? bounds_.position : listing_.begins;
    listing_.from = listing_.next = from;
    if (bounds_.entries == 0) return std::move(listing_);
    std::size_t place = locate(from, Mark::of(from));
    if (place == 0 && name(0).kind != VolumeName::Kind::opens_history &&
        is_missed({Mark::of(from), name(0).after})) {
      report_trimmed(from);
    }
    while (read(place)) {
      if (place + 1 == shelf_.volumes.size()) break;
      if (shelf_.ends_history(place++)) {
        leave_history(knowing(name(place).after.in(name(place).history), reader_.known_step));
        break;
      }
    }
    check(reader_.crosses_histories || listing_.next.history == from.history,
          "only a TrailGap takes a mirror into another history");
    if (listing_.more) listing_.next = knowing(listing_.next, known_step_);
    return std::move(listing_);
  }

 private:
  // Steps count up through a history, so a position can also carry a step that lies ahead of it.
  // It then comes after its own commit's steps, and says that none up to that one is news.
  [[nodiscard]] TrailPosition knowing(const TrailPosition& position, std::uint64_t step) const {
    if (!reader_.is_voided_by || position.history != present_history()) return position;
    const Mark ahead = std::min(Mark{position.commit, step}, Mark::of(listing_.newest));
    return std::max(Mark::of(position), ahead).in(position.history);
  }

  // Nobody knows what else the old history had, or how much of that the reader saw.
  void leave_history(const TrailPosition& beyond) {
    listing_.more = true;
    if (listing_.next != listing_.from) return;
    if (reader_.crosses_histories) {
      listing_.next = beyond;
      return;
    }
    probe<"trail's reader stopped at a new history">();
    throw TrailGap(fmt::format("a new history begins after {}, by a restore, `adopt` or `force`. "
                               "Any later commits of the old one are undone, so a mirror must read "
                               "everything again. Go on from {}",
                               listing_.next.to_string(), beyond.to_string()),
                   beyond);
  }

  // Returns only if there are entries to give first.
  void stop_at_step(const TrailPosition& step) {
    listing_.more = true;
    if (!listing_.entries.empty()) return;
    const TrailPosition beyond = knowing(step, reader_.known_step);
    throw TrailGap(fmt::format("the account's rights changed at {}, so a mirror must read "
                               "everything again. Go on from {}",
                               step.to_string(), beyond.to_string()),
                   beyond);
  }

  [[nodiscard]] bool is_missed(Gap gap) const {
    const Mark from = std::max(gap.from, Mark::of(listing_.next));
    return reader_.steps || reader_.is_voided_by ? gap.to > from : gap.to.commit > from.commit;
  }

  // Says whether it came to the volume's end.
  bool read(std::size_t place) {
    const std::uint64_t history = name(place).history;
    VolumeReader reader = reader_of(place);
    reader.seek(reader.find(Mark::of(listing_.next)));
    for (auto next = reader.next(); !std::holds_alternative<VolumeReader::End>(next);
         next = reader.next()) {
      if (const auto* gap = std::get_if<Gap>(&next)) {
        if (is_hidden(place, gap->from)) return false;
        if (!is_missed(*gap)) continue;
        const bool ends_history = gap->to == last_mark;
        meet(
            place, *gap,
            ends_history ? name(place + 1).after.in(name(place + 1).history) : gap->to.in(history));
        return false;
      }
      const auto& packed = std::get<PackedEntry>(next);
      if (packed.mark <= Mark::of(listing_.next)) continue;
      if (is_hidden(place, packed.mark)) return false;
      if (listing_.entries.size() >= bounds_.entries || scanned_ >= most_bytes_scanned ||
          listed_ >= most_bytes_listed) {
        listing_.more = true;
        return false;
      }
      if (packed.mark.step > known_step_ && reader_.is_voided_by && reader_.is_voided_by(packed)) {
        stop_at_step(packed.mark.in(history));
        return false;
      }
      take(packed, history);
    }
    return true;
  }

  void take(const PackedEntry& packed, std::uint64_t history) {
    const std::size_t size = sizeof(Mark) + packed.note.size() + packed.items.size();
    scanned_ += size;
    listing_.next = packed.mark.in(history);
    if (packed.mark.step != 0 && !reader_.steps) return;
    if (std::optional<Entry> entry = reader_.select(packed)) {
      entry->position = listing_.next;
      listing_.entries.push_back(*std::move(entry));
      listed_ += size;
    }
  }

  const Reader& reader_;
  const std::uint64_t known_step_;
  std::size_t scanned_ = 0;
  std::size_t listed_ = 0;
};

class BackwardSearch : Search {
 public:
  BackwardSearch(Trail& trail, const Bounds& bounds, ObjectId id)
      : Search(trail, bounds), id_(id) {}

  Listing run() {
    TrailPosition from = bounds_.position;
    if (!from) from = {present_history(), listing_.newest.commit + 1};
    listing_.from = listing_.next = from;
    if (bounds_.entries == 0) return std::move(listing_);
    // A step comes after its commit.
    last_wanted_ = from.step != 0 ? from.commit : storage::excess(from.commit, 1);
    std::size_t place = locate(from, {last_wanted_ + (is_first(from) ? 1 : 0)});
    if (place == 0 && last_wanted_ + 1 < name(0).after.commit) report_trimmed(from);
    for (; search(place) && place > 0; --place) {
      if (shelf_.ends_history(place - 1)) last_wanted_ = last_mark.commit;
    }
    return std::move(listing_);
  }

 private:
  // Whether the position is where its history's trail begins.
  [[nodiscard]] bool is_first(const TrailPosition& position) const {
    return position.step == 0 && std::ranges::any_of(shelf_.volumes, [&](const Volume& volume) {
             return volume.name.kind == VolumeName::Kind::opens_history &&
                    volume.name.history == position.history &&
                    volume.name.after.commit == position.commit;
           });
  }

  // Says whether it came to the volume's beginning.
  bool search(std::size_t place) {
    const Volume& volume = shelf_.volumes[place];
    const Mark limit = shelf_.limit(place);
    if (volume.name.after.commit >= std::min(last_wanted_, limit.commit)) return true;
    std::optional<VolumeReader> reader;  // Most volumes need no reading.
    const auto open = [&]() -> VolumeReader& {
      return reader ? *reader : reader.emplace(trail_.disk(), volume, limit);
    };
    Stretch end = std::max<Stretch>(volume.stretches(), 1);
    if (last_wanted_ < limit.commit) end = stretch_after(open()) + 1;

    const auto search_each = [&](auto&& stretches) {
      return std::ranges::all_of(stretches, [&](Stretch stretch) {
        if (stretch >= end) return true;
        end = stretch;
        return search(place, open(), stretch);
      });
    };
    const auto all_from = [&](Stretch first) {
      return std::views::iota(std::min(first, end), end) | std::views::reverse;
    };
    if (!search_each(all_from(volume.indexed()))) return false;
    for (const std::shared_ptr<Index>& index : std::views::reverse(volume.indexes)) {
      if (index->name().first >= end) continue;
      const bool is_last = index->name().end == volume.stretches();
      const auto found = look_up(*index, is_last ? std::optional(limit) : std::nullopt);
      if (found ? !search_each(std::views::reverse(*found))
                : !search_each(all_from(index->name().first))) {
        return false;
      }
      end = std::min(end, index->name().first);
    }
    return true;
  }

  // The stretch in which the commit after the last one wanted begins, or a later one.
  [[nodiscard]] Stretch stretch_after(VolumeReader& reader) const {
    reader.seek(reader.find({last_wanted_}));
    while (reader.passed().commit <= last_wanted_ &&
           !std::holds_alternative<VolumeReader::End>(reader.next())) {
    }
    return reader.block() / stretch_blocks;
  }

  // Ascending. Nothing if the index cannot be read.
  [[nodiscard]] std::optional<std::vector<Stretch>> look_up(Index& index,
                                                            std::optional<Mark> limit) const try {
    std::vector<Stretch> found = index.find(trail_.disk(), id_, limit);
    std::ranges::sort(found);
    return found;
  } catch (const Error&) {
    trail_.note_damage(index);
    return std::nullopt;
  }

  // Says whether to go on to an earlier stretch.
  bool search(std::size_t place, VolumeReader& reader, Stretch stretch) {
    const std::uint64_t history = name(place).history;
    if (searched_ >= most_stretches_searched && listing_.next != listing_.from) {
      listing_.more = true;
      return false;
    }
    ++searched_;
    reader.seek(stretch * stretch_blocks, (stretch + 1) * stretch_blocks);
    std::optional<Gap> gap;
    std::vector<Entry> found;
    for (auto next = reader.next(); !std::holds_alternative<VolumeReader::End>(next);
         next = reader.next()) {
      if (const auto* met = std::get_if<Gap>(&next)) {
        if (met->from.commit >= std::min(met->to.commit, last_wanted_)) continue;
        gap = *met;
        found.clear();
      } else if (auto entry = change_in(std::get<PackedEntry>(next), place)) {
        found.push_back(*std::move(entry));
      }
    }
    for (Entry& entry : std::views::reverse(found)) {
      if (listing_.entries.size() >= bounds_.entries) {
        listing_.more = true;
        return false;
      }
      listing_.next = entry.position;
      listing_.entries.push_back(std::move(entry));
    }
    if (gap) {
      meet(place, *gap, {history, gap->from.commit + 1});
      return false;
    }
    // Blocks past the volume's limit belong to no position.
    if (const CommitNumber unseen = reader.preceding().commit;
        unseen < std::min(last_wanted_, shelf_.limit(place).commit))
      listing_.next = {history, unseen + 1};
    return true;
  }

  [[nodiscard]] std::optional<Entry> change_in(const PackedEntry& packed, std::size_t place) const {
    if (packed.mark.commit > last_wanted_ || is_hidden(place, packed.mark)) return std::nullopt;
    std::vector<Item> items;
    std::optional<Item> emptying;
    packed.for_each_item([&](const Item& item) {
      if (item.is_itemized() && item.page == page_of(id_)) emptying = item;
      if (!item.covers(id_)) return;
      if (emptying) return items.push_back(*emptying);
      const bool named = item.kind == Item::Kind::objects;
      items.push_back(named ? Item{item.kind, item.page, serial_of(id_), serial_of(id_)} : item);
    });
    if (items.empty()) return std::nullopt;
    return Entry{packed.mark.in(name(place).history), packed.time, packed.unpacked_note(),
                 std::move(items)};
  }

  const ObjectId id_;
  CommitNumber last_wanted_ = 0;  // Of the history that is being searched.
  std::size_t searched_ = 0;
};

}  // namespace

std::string trimmed_message(const TrailPosition& wanted, const TrailPosition& begins) {
  return fmt::format(
      "the trail no longer goes back to {}: it begins after {}. Go on from "
      "there, and raise `trail-limit` or `trail-days` to keep more",
      wanted.to_string(), begins.to_string());
}

Listing list_after(Trail& trail, const Bounds& bounds, const Reader& reader) {
  return ForwardSearch(trail, bounds, reader).run();
}

Listing list_changes(Trail& trail, const Bounds& bounds, ObjectId id) {
  return BackwardSearch(trail, bounds, id).run();
}

}  // namespace strake::trail
