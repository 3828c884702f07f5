#include "runtime/roster.hpp"

#include <spdlog/spdlog.h>

namespace strake::server {

Roster::Roster(const Folder& folder, Log log) : folder_(folder), log_(std::move(log)) {
  take_logged();
  take_filed(folder.account_book());
  save();
}

std::vector<std::string> Roster::refresh() {
  take_logged();
  try {
    if (auto filed = folder_.accounts_if_changed(seen_in_file_)) {
      take_filed(std::move(*filed));
      last_error_.clear();
    }
  } catch (const Error& error) {
    report(error);
  }
  save();
  return std::exchange(revoked_, {});
}

void Roster::take_logged() {
  const std::string text = log_.read().text;
  if (text.empty() || std::exchange(seen_in_log_, text) == text) return;
  AccountBook logged = parse_accounts(text);
  logged.merge(book_);
  file_is_behind_ = file_is_behind_ || to_text(logged) != to_text(book_);
  honour(std::move(logged));
}

void Roster::take_filed(AccountBook filed) {
  const std::string before = to_text(filed);
  filed.merge(book_);
  const std::string after = to_text(filed);
  if (after != before) spdlog::warn("the accounts file lacks earlier changes, which stay in force");
  file_is_behind_ = after != before || filed.first_format;
  log_is_behind_ = log_is_behind_ || after != to_text(book_);
  honour(std::move(filed));
}

void Roster::honour(AccountBook book) {
  for (const auto& [name, account] : book_.accounts) {
    const auto found = book.accounts.find(name);
    if (found != book.accounts.end() && found->second == account) continue;
    spdlog::info("the account {} is revoked", name);
    revoked_.push_back(name);
  }
  book_ = std::move(book);
}

// The accounts are honoured even if a full disk takes neither.
void Roster::save() {
  if (log_is_behind_) log_is_behind_ = log_.append({to_text(book_)}) != Admission::granted;
  try {
    if (std::exchange(file_is_behind_, false)) folder_.merge_accounts(book_);
  } catch (const Error& error) {
    report(error);
  }
}

void Roster::report(const Error& error) {
  if (std::exchange(last_error_, error.what()) != error.what()) {
    spdlog::error("keeping the accounts as they were: {}", last_error_);
  }
}

std::optional<Role> Roster::verify(const std::string& name, std::string_view secret) const {
  return strake::verify(folder_.keys(), book_.accounts, name, secret);
}

}  // namespace strake::server
