#include "archive/format.hpp"

#include <algorithm>
#include <charconv>

#include <fmt/core.h>

namespace strake {
namespace {

std::string file_of_first(CommitNumber first) { return fmt::format("{:020}.log", first); }

// The numbers that `name_of` turns into names in the folder, ascending.
std::vector<std::uint64_t> numbers_in(const Directory& folder, int base,
                                      std::string (*name_of)(std::uint64_t)) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : folder.list()) {
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number, base);
    if (name == name_of(number)) numbers.push_back(number);
  }
  return numbers;
}

}  // namespace

std::string history_folder_name(std::uint64_t history) { return fmt::format("{:016x}", history); }
std::string archive_file_name(CommitNumber after) { return file_of_first(after + 1); }

std::string end_name_in(const Directory& folder) {
  constexpr const char* earlier = "end";
  return !folder.contains(archive_end_name) && folder.contains(earlier) ? earlier
                                                                        : archive_end_name;
}

std::vector<std::uint64_t> archived_histories(const Directory& archive) {
  return numbers_in(archive, 16, history_folder_name);
}

std::vector<CommitNumber> archived_files(const Directory& folder) {
  std::vector<CommitNumber> files = numbers_in(folder, 10, file_of_first);
  std::erase(files, 0);
  for (CommitNumber& first : files) --first;
  return files;
}

std::optional<ArchiveHeader> header_of(const Directory& folder, std::uint64_t history,
                                       CommitNumber after) {
  try {
    return ArchiveFileReader(folder, history, after).header();
  } catch (const Damage&) {
    return std::nullopt;
  }
}

bool ArchiveEnd::is_torn_write(CommitNumber file, std::uint64_t offset) const {
  if (file_size == 0) return false;  // Nothing has been noted.
  if (file == file_after) return offset >= file_size;
  return file == std::max(through.number, file_after + 1);  // It was just being begun.
}

bool merge_grant(std::vector<Extent>& extents, const ExtentRecord& record) {
  const bool fresh = record.index >= extents.size();
  if (fresh) extents.resize(std::size_t{record.index} + 1);
  Extent& extent = extents[record.index];
  const Extent merged{record.extent.file, std::max(extent.pages, record.extent.pages),
                      std::max(extent.next_serial, record.extent.next_serial)};
  return std::exchange(extent, merged) != merged || fresh;
}

std::deque<ArchiveRecord> GroupUnpacker::unpack(const GroupBytes& bytes) {
  storage::Group group = bytes.decoded();
  if (group.begin.address <= std::exchange(address_, group.begin.address) || !keeps_parts_) {
    reassembler_ = {};
  }
  std::deque<ArchiveRecord> records;
  reassembler_.read(group, [&]<class Item>(const Item& item) {
    if constexpr (std::is_same_v<Item, storage::Reassembled>) {
      WholeCommit commit{item.number, group.time};
      for (const auto& part : item.parts) commit.parts.push_back(part.redo);
      commit.note.bytes = item.note;
      records.emplace_back(std::move(commit));
    } else if constexpr (std::is_same_v<Item, ExtentRecord>) {
      records.emplace_back(item);
    }
  });
  for (const storage::LogRecord& logged : group.records) {
    const auto* change = std::get_if<storage::SharedAccountRecord>(&logged);
    if (change == nullptr) continue;
    const auto follows = [&](const ArchiveRecord& record) {
      const auto* commit = std::get_if<WholeCommit>(&record);
      return commit != nullptr && commit->number > (**change).after;
    };
    records.emplace(std::ranges::find_if(records, follows), **change);
  }
  return records;
}

ArchiveFileReader::ArchiveFileReader(const Directory& folder, std::uint64_t history,
                                     CommitNumber after, SpareFrames tail)
    : records_(folder, archive_file_name(after), archive_kind, /*unsealed=*/true),
      history_(history),
      through_{after} {
  records_.fall_back_on(std::move(tail));
  if (records_.format() == first_record_format) return;
  const auto first = next_stored();
  if (!first) return;
  const auto* header = std::get_if<ArchiveHeader>(&*first);
  if (header == nullptr || header->after.number > after) {
    records_.report_damage("its commits do not fit its name");
  }
  header_ = *header;
  through_ = header->after;
  epoch_ = through_.epoch;
}

std::optional<ArchiveRecord> ArchiveFileReader::next() {
  while (auto record = next_unpacked()) {
    if (std::holds_alternative<Padding>(*record)) continue;
    if (const auto* mark = std::get_if<EpochMark>(&*record)) {
      epoch_ = mark->epoch;
      continue;
    }
    if (const auto* commit = std::get_if<WholeCommit>(&*record)) {
      if (commit->number != through_.number + 1) {
        records_.report_damage("its commits do not fit its name");
      }
      through_ = {commit->number, epoch_};
    }
    if (const auto* change = std::get_if<AccountRecord>(&*record)) accounts_ = mark_of(*change);
    return record;
  }
  return std::nullopt;
}

std::optional<ArchiveRecord> ArchiveFileReader::next_unpacked() {
  for (;;) {
    while (!unpacked_.empty()) {
      ArchiveRecord record = std::move(unpacked_.front());
      unpacked_.pop_front();
      const auto* commit = std::get_if<WholeCommit>(&record);
      const auto* change = std::get_if<AccountRecord>(&record);
      if (commit != nullptr && commit->number <= through_.number) continue;
      if (change == nullptr || change->revision > accounts_.revision) return record;
    }
    auto record = next_stored();
    if (!record || !std::holds_alternative<GroupBytes>(*record)) return record;
    try {
      unpacked_ = unpacker_.unpack(std::get<GroupBytes>(*record));
    } catch (const Malformed& error) {
      records_.report_damage(error.what());
    }
  }
}

std::optional<ArchiveRecord> ArchiveFileReader::next_stored() {
  auto stored = records_.next<StoredRecord>();
  if (!stored) return std::nullopt;
  if (stored->history != history_) records_.report_damage("it belongs to another history");
  if (std::holds_alternative<UnusedType>(stored->record)) {
    records_.report_damage("a record's type is unknown");
  }
  return std::move(stored->record);
}

}  // namespace strake
