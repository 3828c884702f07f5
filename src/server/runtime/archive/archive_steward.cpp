#include "runtime/archive/archive_steward.hpp"

#include "archive/link.hpp"

namespace strake::server {

ArchiveSteward::ArchiveSteward(std::shared_ptr<ArchiveChoice> choice,
                               std::optional<ArchivePlace> used, Rule rule, ServerHealth& health,
                               std::function<void()> serve_anew)
    : choice_(std::move(choice)),
      used_(std::move(used)),
      rule_(std::move(rule)),
      health_(health),
      serve_anew_(std::move(serve_anew)) {
  health_.on_archive_choice(problem());
  apply_rule();
}

void ArchiveSteward::apply_rule() {
  const bool required = rule_.required && !(used_ && is_archive_skipped(rule_.database));
  rule_.tail->require_follower(required);
  health_.archive().insist(required);
}

std::optional<AccountRecord> ArchiveSteward::record_for(const Accounts& accounts) {
  choice_->learn(accounts);
  const std::uint64_t identity = health_.archive().reached();
  if (identity == 0 || is_outdated()) return std::nullopt;
  ArchiveSetting setting = choice_->setting_with(identity);
  if (setting == accounts.archive) return std::nullopt;
  return AccountRecord{.revision = accounts.revision + 1, .change = std::move(setting)};
}

void ArchiveSteward::follow(const Accounts& accounts) {
  choice_->learn(accounts);
  health_.on_archive_choice(problem());
  apply_rule();
  if (is_outdated()) serve_anew_();
}

std::optional<std::string> ArchiveSteward::problem() const {
  if (is_outdated()) {
    return "the archive has been changed, which takes effect once this server has started again or "
           "handed over";
  }
  if (!rule_.required || used_) return choice_->problem();
  return "commits are refused, since `archive-required` is set and there is no archive. Run "
         "`strake archive set`, or remove that setting and restart";
}

bool ArchiveSteward::is_outdated() const {
  const auto place = choice_->place();
  if (!place || !used_) return place || used_;
  const std::uint64_t identity =
      used_->identity != 0 ? used_->identity : health_.archive().reached();
  return !is_same_path(place->path, used_->path) ||
         (place->identity != 0 && identity != 0 && place->identity != identity);
}

std::optional<std::string> ArchiveSteward::await_archive(std::uint64_t revision) {
  auto why = health_.archive().let_change_through(revision);
  return used_ ? why : choice_->doubt();
}

}  // namespace strake::server
