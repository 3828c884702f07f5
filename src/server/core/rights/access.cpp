#include "core/rights/access.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/steps.hpp"

namespace strake::core {
namespace {

using protocol::Cause;
using protocol::Failure;

constexpr std::uint8_t bit_of(Right right) { return 1U << static_cast<unsigned>(right); }

std::uint8_t bits_within(Right held) {
  std::uint8_t bits = 0;
  for (const Right right : {Right::read, Right::add, Right::write}) {
    if (includes(held, right)) bits |= bit_of(right);
  }
  return bits;
}

// The trees of names, files, indexes and uploads. Other system pages are the server's own.
bool is_catalogue(std::uint64_t root) {
  return root >= object_names_root && root <= index_ids_root;
}

const char* verb_for(Right right) {
  if (right == Right::read) return "read";
  return right == Right::add ? "add to objects of" : "change";
}

}  // namespace

GrantTable::GrantTable(std::span<const Grant> grants) {
  steps_taken += grants.size();
  for (const auto& [who, resource, right] : grants) {
    grants_.emplace_back(resource, right);
    (resource.kind == Resource::Kind::file ? files_ : indexes_)[resource.id] |= bits_within(right);
    digest_ += digest_of(fmt::format("{} {} {}", fmt::underlying(resource.kind), resource.id,
                                     fmt::underlying(right)));
  }
}

bool GrantTable::allows(Right right, Resource resource) const {
  const RightSet* held =
      find_in(resource.kind == Resource::Kind::file ? files_ : indexes_, resource.id);
  return held != nullptr && (*held & bit_of(right)) != 0;
}

bool GrantTable::allows_writing_any(Resource::Kind kind) const {
  return std::ranges::any_of(grants_, [&](const auto& grant) {
    return grant.first.kind == kind && grant.second == Right::write;
  });
}

Rights::Rights(std::string account, std::uint64_t tag, std::chrono::system_clock::time_point added,
               Tables tables, const storage::PageOwners& owners, CatalogueNames& names)
    : account_(std::move(account)),
      tag_(tag),
      added_(added),
      tables_(std::move(tables)),
      owners_(owners),
      names_(names) {}

bool Rights::own(const protocol::CheckedOut& check_out) const {
  if (check_out.account != account_) return false;
  const auto may_write = [this](auto subject) { return allow(Right::write, subject); };
  const auto page_of_run = [](protocol::ObjectRun run) { return page_of(run.first); };
  return check_out.since >= added_ ||
         (std::ranges::all_of(check_out.files, may_write) &&
          std::ranges::all_of(check_out.objects, may_write, page_of_run));
}

bool Rights::allow(Right right, Resource resource) const {
  using enum Resource::Kind;
  if (resource.kind == none) return false;
  if (resource.kind == upload) return resource.id == tag_;
  if (resource.kind == tree && is_catalogue(resource.id)) {
    // The screen lets it change only the keys of the tree of uploads, and no node.
    return right == Right::read || resource.id == uploads_root;
  }
  return std::ranges::any_of(tables_,
                             [&](const auto& table) { return table->allows(right, resource); });
}

bool Rights::allow(Right right, PageId page) const {
  // The null id lies on page 0, which stays empty, and reading it must say NotFound.
  return allow(right, owners_.resource_of(page)) || (page == 0 && right == Right::read);
}

bool Rights::allow_writing_any(Resource::Kind kind) const {
  return std::ranges::any_of(tables_,
                             [&](const auto& table) { return table->allows_writing_any(kind); });
}

bool Rights::include(const Rights& others) const {
  const auto is_allowed = [&](const auto& grant) { return allow(grant.second, grant.first); };
  return std::ranges::all_of(others.tables_, [&](const auto& table) {
    return std::ranges::count(tables_, table) > 0 ||
           std::ranges::all_of(table->grants(), is_allowed);
  });
}

std::uint64_t Rights::digest() const {
  std::uint64_t sum = tag_;
  for (const auto& table : tables_) sum += table->digest();
  return sum;
}

Failure Rights::denial(Right right, Resource resource) const {
  using enum Resource::Kind;
  if (resource.kind == tree && is_catalogue(resource.id)) {
    return denial("bind global names, or create or drop files and indexes");
  }
  const bool can_be_granted =
      resource.kind == file || (resource.kind == tree && resource.id >= system_pages);
  return {Cause::denied,
          fmt::format("the account {} may not {} {}{}", account_, verb_for(right),
                      names_.describe(resource),
                      can_be_granted ? "; ask an administrator for `strake grant`" : "")};
}

Failure Rights::denial(Right right, PageId page) const {
  return denial(right, owners_.resource_of(page));
}

Failure Rights::denial(std::string_view action) const {
  return {Cause::denied,
          fmt::format("the account {} is limited, and so may not {}", account_, action)};
}

}  // namespace strake::core
