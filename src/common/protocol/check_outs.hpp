#pragma once
#include <algorithm>
#include <span>
#include <variant>

#include <strake/check_out.hpp>

#include "base/additions.hpp"
#include "model/address.hpp"

// The messages about check-outs.
namespace strake::protocol {

// Objects of one page with consecutive serials.
struct ObjectRun {
  ObjectId first{};
  std::uint32_t count = 0;

  [[nodiscard]] ObjectId at(std::uint32_t index) const {
    return ObjectId{static_cast<std::uint64_t>(first) + index};
  }
  [[nodiscard]] ObjectId last() const { return at(count - 1); }
  [[nodiscard]] bool is_sound() const { return count > 0 && page_of(last()) == page_of(first); }
};

// The server stores this, so a change to it changes the format.
struct CheckedOut {
  CheckOutNumber number = 0;
  std::string account;
  std::string label;
  std::chrono::system_clock::time_point since;
  std::optional<std::string> broken_by;
  std::vector<ObjectRun> objects;
  std::vector<FileId> files;
};

// Takes all of them for the session's account, or none. Both lists ascend.
struct TakeCheckOut {
  CheckOutNumber number = 0;  // The client draws it, and so knows it even if the answer is lost.
  std::string label;
  std::vector<ObjectRun> objects;
  std::vector<FileId> files;
  // The transaction has read that the files exist. Otherwise the server looks, and answers Conflict
  // unless it can see at once that they do.
  bool files_read = false;
};

struct CheckIn {
  CheckOutNumber number = 0;
};

// From an administrator.
struct BreakCheckOut {
  CheckOutNumber number = 0;
  bool forget = false;  // Its account is not to be told.
};

// From an administrator: removes what is kept of one that has ended. Minor version 1.
struct PurgeCheckOut {
  static constexpr bool added_later = true;
  CheckOutNumber number = 0;
};

// What a commit has to do with check-outs, besides keeping clear of others'.
struct CheckOutTerms {
  using Change = std::variant<TakeCheckOut, CheckIn, BreakCheckOut, PurgeCheckOut>;

  static constexpr std::size_t most_relied_on = 200'000;  // Over twice as many as can stand.

  // The commit is to fail if the check-out has gone, unless the server knows that it was checked
  // in. The failure's `holder` then has the numbers of such, between spaces.
  void rely_on(CheckOutNumber number) { required.insert(required.end(), 2, number); }
  // Those before the first that is only relied on.
  [[nodiscard]] std::span<const CheckOutNumber> strictly_required() const {
    return {required.begin(), std::ranges::adjacent_find(required)};
  }
  [[nodiscard]] std::span<const CheckOutNumber> relied_on() const {
    return std::span(required).subspan(strictly_required().size());
  }

  // The bytes of memory that it takes.
  [[nodiscard]] std::size_t weight() const {
    const auto* take = change ? std::get_if<TakeCheckOut>(&*change) : nullptr;
    const auto bytes = [](const auto&... lists) { return (std::span(lists).size_bytes() + ...); };
    return bytes(required, dropped_files, returned_files) +
           (take != nullptr ? bytes(take->label, take->objects, take->files) : 0);
  }

  // It fails unless they stand, and are its account's: the failure's `holder` has the first that
  // does not. One that comes twice running is only relied on.
  std::vector<CheckOutNumber> required;
  std::vector<FileId> dropped_files;     // The redo does not show an empty one go, or return.
  std::optional<Change> change;          // Such a commit has no redo: the server writes that.
  std::vector<FileId> returned_files{};  // Those of `dropped_files` that exist afterwards.
};

// Answered by CheckOuts.
struct ListCheckOuts {
  Required<bool> ended{};  // It wants what is kept of ended ones instead. Minor version 1.
};

struct CheckOuts {
  std::vector<CheckedOut> all;
};

}  // namespace strake::protocol
