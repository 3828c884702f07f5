// The calls that are about check-outs. Each change is an update, so it is rerun, settled after a
// lost answer and made durable like any other.
#include "api/check_outs.hpp"

#include <fmt/format.h>
#include <boost/container_hash/hash.hpp>
#include <strake/database.hpp>

#include "api/catalogue.hpp"
#include "api/rerun.hpp"

namespace strake {
namespace {

template <class Id>
std::vector<Id> ascending_and_distinct(std::span<const Id> given) {
  std::vector<Id> ids(given.begin(), given.end());
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

protocol::TakeCheckOut order_for(std::span<const ObjectId> objects, std::span<const FileId> files,
                                 std::string_view label) {
  const auto check_limit = [](std::size_t count, std::size_t limit, const char* what) {
    if (count <= limit) return;
    throw LimitExceeded(
        fmt::format("a check-out may have {} {}; name their files, or make several", limit, what));
  };
  if (objects.empty() && files.empty()) throw Misuse("name an object or a file to check out");
  check_limit(objects.size() + files.size(), limits::checked_out, "objects and files");
  protocol::TakeCheckOut take{.label = std::string(label), .files = ascending_and_distinct(files)};
  client::check_label(take.label);
  std::vector<protocol::ObjectRun>& runs = take.objects;
  for (const ObjectId id : ascending_and_distinct(objects)) {
    if (runs.empty() || runs.back().at(runs.back().count) != id || serial_of(id) == 0) {
      runs.push_back({id});
    }
    ++runs.back().count;
  }
  check_limit(runs.size() + take.files.size(), limits::check_out_runs, "scattered objects");
  return take;
}

// Twelve digits. Numbers that counted up would come again after a restore, when a tool that had
// kept one could end, or rely on, a check-out that is not its own.
CheckOutNumber draw_number(const TransactionId& id) {
  constexpr CheckOutNumber least = 100'000'000'000;
  return least + (boost::hash_value(id.to_string()) % (9 * least));
}

}  // namespace

void api::end_check_out(const std::shared_ptr<client::Client>& client,
                        const protocol::CheckOutTerms::Change& change) {
  api::run_update(
      client, [&](const auto& attempt) { attempt->open().work.check_out_terms().change = change; },
      {});
}

CheckOutNumber Database::check_out(std::span<const ObjectId> objects, std::span<const FileId> files,
                                   std::string_view label) {
  protocol::TakeCheckOut take = order_for(objects, files, label);
  const auto body = [&](const auto& attempt) {
    api::Attempt::Open& open = attempt->open();
    if (take.files_read) {
      for (const FileId file : take.files) api::require_file(open, file);
    }
    take.number = draw_number(attempt->id());
    open.work.check_out_terms().change = take;
    take.files_read = true;  // By any rerun.
  };
  client()->take_check_out(take, [&] { api::run_update(client(), body, {.label = take.label}); });
  return take.number;
}

CheckOutNumber Database::check_out(std::span<const ObjectId> objects, std::string_view label) {
  return check_out(objects, {}, label);
}

CheckOutNumber Database::check_out(ObjectId object, std::string_view label) {
  return check_out({&object, 1}, {}, label);
}

CheckOutNumber Database::check_out(FileId file, std::string_view label) {
  return check_out({}, {&file, 1}, label);
}

void Database::check_in(CheckOutNumber number) {
  try {
    api::end_check_out(client(), protocol::CheckIn{number});
  } catch (const OutcomeUnknown& doubt) {
    client_->note_check_in(number, doubt.id());
    throw;
  } catch (const NotFound&) {
    client_->note_check_in(number);
    throw;
  }
  client_->note_check_in(number);
}

void Database::break_check_out(CheckOutNumber number) {
  api::end_check_out(client(), protocol::BreakCheckOut{number, /*forget=*/false});
}

void Database::forget_check_out(CheckOutNumber number) {
  api::end_check_out(client(), protocol::BreakCheckOut{number, /*forget=*/true});
}

std::vector<CheckOut> Database::check_outs() {
  return api::described(*this, client()->check_outs());
}

std::vector<CheckOut> api::described(Database& database, protocol::CheckOuts check_outs) {
  std::vector<protocol::CheckedOut>& listed = check_outs.all;
  std::ranges::stable_sort(listed, {}, &protocol::CheckedOut::since);
  std::map<FileId, std::string> names;
  for (const protocol::CheckedOut& one : listed) {
    for (const FileId file : one.files) names.try_emplace(file);
  }
  if (!names.empty()) {
    database.view([&](View& now) {
      for (const auto& [name, file] : now.files()) {
        if (std::string* wanted = find_in(names, file)) *wanted = name;
      }
    });
  }
  std::vector<CheckOut> all;
  for (protocol::CheckedOut& one : listed) {
    CheckOut& check_out = all.emplace_back(CheckOut{.number = one.number,
                                                    .account = std::move(one.account),
                                                    .label = std::move(one.label),
                                                    .since = one.since,
                                                    .broken_by = std::move(one.broken_by)});
    for (const FileId file : one.files) check_out.files.push_back({file, names.at(file)});
    for (const protocol::ObjectRun& run : one.objects) {
      for (std::uint32_t i = 0; i < run.count; ++i) check_out.objects.push_back(run.at(i));
    }
  }
  return all;
}

void Transaction::require_check_out(CheckOutNumber number) {
  std::vector<CheckOutNumber>& required = attempt().open().work.check_out_terms().required;
  if (std::ranges::count(required, number) > 0) return;
  if (required.size() == limits::required_check_outs) {
    throw LimitExceeded(
        fmt::format("a transaction may require {} check-outs; take fewer, larger ones",
                    limits::required_check_outs));
  }
  required.push_back(number);
}

}  // namespace strake
