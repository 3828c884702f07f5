// What a fixture's expected.json holds besides contents.
#pragma once
#include <nlohmann/json.hpp>
#include <strake/strake.hpp>

namespace strake::test {

inline nlohmann::json check_outs_of(Database& db) {
  auto all = nlohmann::json::array();
  for (const CheckOut& one : db.check_outs()) {
    std::vector<FileId> files;
    files.reserve(one.files.size());
    for (const CheckOut::File& file : one.files) files.push_back(file.id);
    all.push_back({one.number, one.account, one.label, one.since.time_since_epoch().count(),
                   one.objects, files, one.broken_by.value_or("")});
  }
  return all;
}

// Without their commits, which a restore numbers afresh.
inline nlohmann::json revisions_of(Database& db) {
  auto all = nlohmann::json::array();
  for (const RevisionInfo& one : db.revisions()) {
    all.push_back(
        {one.revision.id, one.revision.name, one.account, one.created.time_since_epoch().count()});
  }
  return all;
}

}  // namespace strake::test
