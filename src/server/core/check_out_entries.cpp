#include "core/check_out_entries.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/codec.hpp"

namespace strake::core {
namespace {

constexpr std::string_view check_out_prefix = "check-out/";
constexpr std::string_view last_number_key = "check-out/last";

// Their own form, whatever becomes of the wire protocol.
struct StoredTerms {
  std::uint64_t number = 0;
  std::string account;
  std::string label;
  std::chrono::system_clock::time_point since;
  std::optional<std::string> broken_by;
  std::vector<FileId> files;
};
struct StoredPart {
  PageId page = 0;
  ObjectSet objects;
};

std::string key_of_terms(std::uint64_t number) {
  return fmt::format("{}{:016x}", check_out_prefix, number);
}

std::string key_of_part(std::uint64_t number, PageId page) {
  return fmt::format("{}{:016x}/{:08x}", check_out_prefix, number, page);
}

void read_entry(const std::string& key, Bytes value, StoredCheckOuts& found) {
  if (key == last_number_key) {
    found.last_number = decode<std::uint64_t>(value);
  } else if (key.find('/', check_out_prefix.size()) == std::string::npos) {
    auto terms = decode<StoredTerms>(value);
    found.edits.push_back({{terms.number,
                            std::move(terms.account),
                            std::move(terms.label),
                            terms.since,
                            std::move(terms.broken_by),
                            {.files = std::move(terms.files)}}});
  } else {
    auto part = decode<StoredPart>(value);
    if (found.edits.empty() || key != key_of_part(found.edits.back().after.number, part.page)) {
      throw Malformed("it belongs to no check-out");
    }
    found.edits.back().pages.push_back(part.page);
    found.edits.back().after.subjects.objects.push_back({part.page, std::move(part.objects)});
  }
}

}  // namespace

const ObjectSet* objects_on(const protocol::Subjects& subjects, PageId page) {
  const auto found =
      std::ranges::lower_bound(subjects.objects, page, {}, &protocol::PageObjects::page);
  return found != subjects.objects.end() && found->page == page ? &found->objects : nullptr;
}

std::vector<StoredEntry> entries_for(const CheckOutTable::Edits& edits) {
  std::vector<StoredEntry> entries;
  for (const auto& [after, pages] : edits) {
    StoredEntry& terms = entries.emplace_back(StoredEntry{key_of_terms(after.number)});
    if (!after.subjects.empty()) {
      terms.value = encode(StoredTerms{after.number, after.account, after.label, after.since,
                                       after.broken_by, after.subjects.files});
    }
    for (const PageId page : pages) {
      StoredEntry& part = entries.emplace_back(StoredEntry{key_of_part(after.number, page)});
      if (const ObjectSet* objects = objects_on(after.subjects, page)) {
        part.value = encode(StoredPart{page, *objects});
      }
    }
  }
  return entries;
}

StoredEntry last_number_entry(std::uint64_t number) {
  return {std::string(last_number_key), encode(number)};
}

StoredCheckOuts read_check_outs(const EntriesRecord& stored) {
  StoredCheckOuts found;
  for (const auto& [key, value] : stored.entries) {
    try {
      if (value && key.starts_with(check_out_prefix)) read_entry(key, value->bytes(), found);
    } catch (const Malformed& error) {
      throw Corrupt(
          fmt::format("the stored entry {:?} is damaged: {}. Restore a backup", key, error.what()));
    }
  }
  return found;
}

}  // namespace strake::core
