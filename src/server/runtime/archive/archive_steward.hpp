#pragma once
#include "runtime/archive/archive_choice.hpp"
#include "runtime/health/server_health.hpp"
#include "store/commit/log_tail.hpp"

namespace strake::server {

// Keeps the log and a serving store's archive in agreement. A store is served with one archive, or
// none, so a change takes effect by serving it anew. For one thread.
class ArchiveSteward {
 public:
  // If the archive is `required`, no commit is confirmed without it, unless the `database` has been
  // told to skip it.
  struct Rule {
    bool required = false;
    Directory database;
    storage::LogTail* tail = nullptr;
  };

  // `serve_anew` is called at each follow() once the log names another archive than the one `used`.
  ArchiveSteward(std::shared_ptr<ArchiveChoice> choice, std::optional<ArchivePlace> used, Rule rule,
                 ServerHealth& health, std::function<void()> serve_anew);

  // What to log for an archive that a start has named, once that has accepted the database.
  [[nodiscard]] std::optional<AccountRecord> record_for(const Accounts& accounts);
  void follow(const Accounts& accounts);
  [[nodiscard]] bool is_outdated() const;
  // Once a change to the accounts is durable. Returns why the archive lacks it, if it does.
  [[nodiscard]] std::optional<std::string> await_archive(std::uint64_t revision);

 private:
  [[nodiscard]] std::optional<std::string> problem() const;
  void apply_rule();

  std::shared_ptr<ArchiveChoice> choice_;
  std::optional<ArchivePlace> used_;
  Rule rule_;
  ServerHealth& health_;
  std::function<void()> serve_anew_;
};

}  // namespace strake::server
