// The calls of Database that are about check-outs.
#include <fmt/format.h>
#include <strake/database.hpp>

#include "api/existence.hpp"

namespace strake {
namespace {

protocol::Subjects subjects_of(std::span<const ObjectId> objects, std::span<const FileId> files) {
  if (objects.size() + files.size() > limits::check_out) {
    throw LimitExceeded(fmt::format(
        "one call may check {} objects and files out or in; name their files, or make several",
        limits::check_out));
  }
  protocol::Subjects subjects{client::by_page({objects.begin(), objects.end()}),
                              {files.begin(), files.end()}};
  std::ranges::sort(subjects.files);
  subjects.files.erase(std::ranges::unique(subjects.files).begin(), subjects.files.end());
  return subjects;
}

}  // namespace

void Database::check_out(std::span<const ObjectId> objects, std::span<const FileId> files,
                         std::string_view label) {
  const protocol::CheckOut request{std::string(label), subjects_of(objects, files)};
  client::check_label(request.label);
  api::require_all(client(), objects, files);
  client()->change_check_outs(request);
}

void Database::check_out(std::span<const ObjectId> objects, std::string_view label) {
  check_out(objects, {}, label);
}

void Database::check_out(ObjectId object, std::string_view label) {
  check_out({&object, 1}, {}, label);
}

void Database::check_out(FileId file, std::string_view label) { check_out({}, {&file, 1}, label); }

void Database::check_in(std::span<const ObjectId> objects, std::span<const FileId> files) {
  client()->change_check_outs(protocol::CheckIn{subjects_of(objects, files)});
}

void Database::check_in(ObjectId object) { check_in({&object, 1}); }

void Database::check_in(FileId file) { check_in({}, {&file, 1}); }

std::vector<CheckOut> Database::check_outs() {
  protocol::CheckOuts reply = client()->check_outs();
  std::vector<CheckOut> all;
  for (protocol::CheckedOut& listed : reply.all) {
    CheckOut& check_out = all.emplace_back(CheckOut{.number = listed.number,
                                                    .account = std::move(listed.account),
                                                    .label = std::move(listed.label),
                                                    .since = listed.since,
                                                    .files = std::move(listed.subjects.files),
                                                    .broken_by = std::move(listed.broken_by)});
    for (const auto& [page, serials] : listed.subjects.objects) {
      for_each_id(page, serials, [&](ObjectId id) { check_out.objects.push_back(id); });
    }
  }
  return all;
}

void Database::break_check_out(std::uint64_t number) {
  client()->change_check_outs(protocol::BreakCheckOut{number, /*forget=*/false});
}

void Database::forget_check_out(std::uint64_t number) {
  client()->change_check_outs(protocol::BreakCheckOut{number, /*forget=*/true});
}

}  // namespace strake
