#include "cli/ls_command.hpp"

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/owner_survey.hpp"
#include "cli/present_names.hpp"
#include "cli/streams.hpp"
#include "engine/client.hpp"

namespace strake::cli {
namespace {

struct Listing {
  struct Row {
    std::string name;
    protocol::Size size;
  };

  std::vector<Row> rows;  // Files and then indexes, each by name.
  std::uint64_t catalogue_bytes = 0;
  std::uint64_t upload_bytes = 0;
  std::uint64_t unsurveyed_bytes = 0;
  std::uint64_t total_bytes = 0;
};

std::map<Resource, protocol::Size> all_sizes(client::Client& client) {
  std::map<Resource, protocol::Size> sums;
  for (std::optional<ExtentIndex> next = 0; next;) {
    const protocol::Sizes some = client.sizes(*next);
    for (const protocol::Size& size : some.all) {
      protocol::Size& sum = sums[size.resource];
      sum.pages += size.pages;
      sum.bytes += size.bytes;
      sum.chunk_bytes += size.chunk_bytes;
    }
    next = some.next;
  }
  return sums;
}

Listing take_listing(const std::shared_ptr<client::Client>& client) {
  using enum Resource::Kind;
  Listing listing;
  std::map<Resource, protocol::Size> sizes = all_sizes(*client);
  for (const auto& [resource, size] : sizes) {
    listing.total_bytes += size.bytes;
    if (resource.kind == tree && resource.id < system_pages) listing.catalogue_bytes += size.bytes;
    if (resource.kind == upload) listing.upload_bytes += size.bytes;
    if (resource.kind == none) listing.unsurveyed_bytes += size.bytes;
  }
  for (auto& [resource, name] : present_names(client)) {
    listing.rows.push_back({std::move(name), sizes[resource]});
    listing.rows.back().size.resource = resource;
  }
  std::ranges::sort(listing.rows, {}, [](const Listing::Row& row) {
    return std::tie(row.size.resource.kind, row.name);
  });
  return listing;
}

std::string listing_json(const Listing& listing) {
  using Json = nlohmann::ordered_json;
  Json json{{"files", Json::array()},
            {"indexes", Json::array()},
            {"catalogue_bytes", listing.catalogue_bytes},
            {"upload_bytes", listing.upload_bytes},
            {"unsurveyed_bytes", listing.unsurveyed_bytes},
            {"total_bytes", listing.total_bytes}};
  for (const auto& [name, size] : listing.rows) {
    const bool is_file = size.resource.kind == Resource::Kind::file;
    Json row{{"name", name}, {"pages", size.pages}, {"bytes", size.bytes}};
    if (is_file) row["large_bytes"] = size.chunk_bytes;
    json[is_file ? "files" : "indexes"].push_back(std::move(row));
  }
  return json.dump(-1, ' ', true, Json::error_handler_t::replace) + '\n';
}

// The name comes last, since it may be of any width.
std::string listing_table(const Listing& listing) {
  const auto line = [](const auto&... cells) {
    return fmt::format("{:5}  {:>10}  {:>10}  {:>10}  {}\n", cells...);
  };
  std::string text = line("KIND", "SIZE", "LARGE", "PAGES", "NAME");
  for (const auto& [name, size] : listing.rows) {
    text +=
        line(noun_for(size.resource.kind), size_text(size.bytes),
             size.chunk_bytes > 0 ? size_text(size.chunk_bytes) : "-", size.pages, printable(name));
  }
  text += fmt::format("{} in all, with {} of names and {} of unfinished uploads\n",
                      size_text(listing.total_bytes), size_text(listing.catalogue_bytes),
                      size_text(listing.upload_bytes));
  if (listing.unsurveyed_bytes == 0) return text;
  return text + fmt::format(
                    "The rows leave out {} of indexes and large objects that an earlier release "
                    "wrote. An administrator can have them counted, by `strake ls --survey`\n",
                    size_text(listing.unsurveyed_bytes));
}

}  // namespace

void list_sizes(const Target& target, bool json, bool survey) {
  const std::shared_ptr<client::Client> client = open_client(target, "strake ls");
  if (survey) {
    survey_owners_again(client);
    give_owners_to_standbys(client);
  }
  const Listing listing = take_listing(client);
  write_output(json ? listing_json(listing) : listing_table(listing));
}

}  // namespace strake::cli
