#include <strake/database.hpp>
#include <strake/errors.hpp>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/rerun.hpp"
#include "api/staging.hpp"
#include "api/token.hpp"
#include "engine/watcher.hpp"

namespace strake {

Database::Database(std::shared_ptr<client::Client> client) : client_(std::move(client)) {}

const std::shared_ptr<client::Client>& Database::client() const {
  if (!client_) api::moved_from("Database");
  client_->check_process();
  return client_;
}

void Database::run_view(const std::function<void(View&)>& body,
                        std::optional<std::string_view> token) {
  const auto run = [&](const auto& attempt) {
    View view(attempt);
    body(view);
  };
  api::run_view(client(), run, token ? std::optional(api::parse_token(*token)) : std::nullopt);
}

std::optional<CommitNumber> Database::run_update(const std::function<void(Transaction&)>& body,
                                                 UpdateOptions options) {
  const auto run = [&](const auto& attempt) {
    Transaction transaction(attempt);
    body(transaction);
  };
  return api::run_update(client(), run, std::move(options));
}

View Database::begin_view() { return View(std::make_shared<api::Attempt>(client())); }

View Database::begin_view(std::string_view token) {
  const protocol::SnapshotName name = api::parse_token(token);
  View view = begin_view();
  view.attempt().open().work.join(name);
  return view;
}

Transaction Database::begin() {
  return Transaction(std::make_shared<api::Attempt>(client(), client::Inheritance{}));
}

TransactionId Database::new_transaction_id() { return client()->new_transaction_id(); }

Verdict Database::outcome(TransactionId id) { return client()->outcome(id); }

Claim Database::claim(std::span<const ObjectId> objects, std::string_view label) {
  const auto read = [&] {
    client::ClaimedObjects::State state;
    api::run_view(client(), [&](const auto& attempt) {
      api::Attempt::Open& open = attempt->open();
      open.work.prefetch(objects);
      for (const ObjectId id : objects) std::ignore = open.objects.get(id);
      client::Participant& participant = open.work.participant();
      const auto lock = participant.lock();
      participant.raise_failure();
      state = participant.state();
    });
    return state;
  };
  read();  // Nobody may claim what the library needs to write, even for a moment.
  for (unsigned breaks = 0; breaks <= client::most_breaks; ++breaks) {
    Claim claim(client(), client()->claim(objects, std::string(label)));
    // It reads again, since one of them may have been erased meanwhile.
    if (client()->guard(claim.key_, objects, read)) return claim;
  }
  throw Unavailable("the connection broke each time that the claim was granted; try again");
}

Claim Database::claim(ObjectId object, std::string_view label) {
  return claim({&object, 1}, label);
}

Watch Database::watch(std::span<const ObjectId> objects, std::span<const FileId> files,
                      WatchOptions options) {
  if (options.within.count() < 0) throw Misuse("WatchOptions::within must not be negative");
  if (options.after && objects.empty() && files.empty())
    throw Misuse("a watch that begins at a position needs an object or a file");
  if (std::ranges::count(objects, ObjectId{}) > 0) api::no_such_object({});
  api::run_view(client(), [&](const auto& attempt) {
    for (const FileId file : files) api::require_file(attempt->open(), file);
  });
  return Watch(std::make_unique<client::Watcher>(client(), objects, files, options));
}

Watch Database::watch(ObjectId object, WatchOptions options) {
  return watch({&object, 1}, {}, options);
}

Watch Database::watch(FileId file, WatchOptions options) { return watch({}, {&file, 1}, options); }

Upload Database::upload() { return Upload(std::make_shared<api::Staging>(client())); }

Counters Database::counters() const { return client()->counters(); }

std::string Database::status_json() const { return client()->status_json(); }

}  // namespace strake
