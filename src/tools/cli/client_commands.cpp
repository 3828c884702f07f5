#include "cli/client_commands.hpp"

#include <algorithm>
#include <vector>

#include <fmt/core.h>
#include <strake/strake.hpp>

#include "api/connect/connect.hpp"
#include "cli/streams.hpp"

namespace strake::cli {
namespace {

// Holds the objects that `put` creates.
constexpr std::string_view put_file = "strake put";
constexpr unsigned most_puts = 16;  // In case this one is what brings each server down.
constexpr std::uint64_t output_block = std::uint64_t{8} << 20;

Database connect(const Target& target, std::string label) {
  return Database(open_client(target, std::move(label)));
}

void store_under(Transaction& transaction, const std::string& name, const Upload& content) {
  const auto named = transaction.lookup(name);
  if (named && transaction.contains(*named)) {
    transaction.write(*named, content);
    return;
  }
  const auto file = transaction.file(put_file);
  const ObjectId id = transaction.create(file ? *file : transaction.create_file(put_file), content);
  if (named) {
    transaction.rebind(name, id);
  } else {
    transaction.bind(name, id);
  }
}

// An id does not outlive its session, so each new session needs another.
void publish(Database& database, const std::string& name, const Upload& content) {
  for (unsigned tries = 1;; ++tries) {
    const std::uint64_t sessions = database.counters().sessions;
    const TransactionId id = database.new_transaction_id();
    write_output(id.to_string() + '\n');
    try {
      return database.update([&](Transaction& txn) { store_under(txn, name, content); },
                             {.id = id});
    } catch (const Unavailable&) {
      if (database.counters().sessions == sessions || tries == most_puts) throw;
    }
  }
}

}  // namespace

const std::string& Target::required_url() const {
  if (!url.empty()) return url;
  throw Misuse(
      "no server is named; give --url, or set STRAKE_URL, to what `strake url DIR` prints");
}

std::chrono::milliseconds Target::timeout() const {
  return std::chrono::ceil<std::chrono::milliseconds>(
      std::chrono::duration<double>(timeout_seconds));
}

std::shared_ptr<client::Client> open_client(const Target& target, std::string label,
                                            bool prefer_standby) {
  return api::connect(
      target.required_url(),
      {.timeout = target.timeout(), .label = std::move(label), .prefer_standby = prefer_standby});
}

void put(const Target& target, const std::string& name, const std::string& path) {
  Input input(path);
  Database database = connect(target, "strake put");
  Upload content = database.upload();
  try {
    for (auto block = input.read(); !block.empty(); block = input.read()) {
      content.append(bytes_of(block));
    }
    publish(database, name, content);
  } catch (const NotFound&) {  // Only the upload can be missing.
    throw Unavailable("the connection broke, and what had been sent was discarded; run it again");
  }
}

void get(const Target& target, const std::string& name) {
  enum class Written { none, part, all } written = Written::none;
  connect(target, "strake get").view([&](View& view) {
    if (written != Written::none) return;  // A rerun might read another version.
    const auto id = view.lookup(name);
    if (!id) throw NotFound(fmt::format("nothing is stored under the name \"{}\"", name), {});
    const std::uint64_t size = view.size(*id);
    std::vector<std::byte> block(std::min(size, output_block));
    for (std::uint64_t offset = 0; offset < size; offset += block.size()) {
      write_output(text_of({block.data(), view.read_range(*id, offset, block)}));
      written = offset + block.size() < size ? Written::part : Written::all;
    }
  });
  if (written == Written::part)
    throw Unavailable("the object was cut short by a lost session; get it again");
}

void outcome(const Target& target, const std::string& id) {
  // Of the ids that one `put` has printed, all but the last are aborted.
  const auto parsed =
      TransactionId::parse(id.substr(id.rfind('\n', id.find_last_not_of('\n')) + 1));
  const Verdict verdict = connect(target, "strake outcome").outcome(parsed);
  if (verdict.outcome == Outcome::aborted) {
    write_output("aborted\n");
  } else {
    write_output(verdict.commit ? fmt::format("committed as commit {}\n", *verdict.commit)
                                : "committed\n");
  }
}

}  // namespace strake::cli
