#include "cli/client_commands.hpp"

#include <fmt/core.h>
#include <strake/strake.hpp>

#include "cli/status_text.hpp"
#include "cli/streams.hpp"

namespace strake::cli {
namespace {

// Holds the objects that `put` creates.
constexpr std::string_view put_file = "strake put";

Database connect(const Target& target, std::string label) {
  if (target.url.empty()) {
    throw Misuse(
        "no server is named; give --url, or set STRAKE_URL, to what `strake url DIR` prints");
  }
  const std::chrono::duration<double> timeout(target.timeout_seconds);
  return Database::connect(target.url,
                           {.timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout),
                            .label = std::move(label)});
}

void store_under(Transaction& transaction, const std::string& name, Bytes bytes) {
  const auto named = transaction.lookup(name);
  if (named && transaction.find(*named)) {
    transaction.write(*named, bytes);
    return;
  }
  const auto file = transaction.file(put_file);
  const ObjectId id = transaction.create(file ? *file : transaction.create_file(put_file), bytes);
  if (named) {
    transaction.rebind(name, id);
  } else {
    transaction.bind(name, id);
  }
}

}  // namespace

void put(const Target& target, const std::string& name, const std::string& path) {
  const std::string content = read_input(path, max_bytes);
  Database database = connect(target, "strake put");
  const TransactionId id = database.new_transaction_id();
  write_output(id.to_string() + '\n');
  database.update(
      [&](Transaction& transaction) { store_under(transaction, name, bytes_of(content)); },
      {.id = id});
}

void get(const Target& target, const std::string& name) {
  // A view may be rerun, so nothing is written until it has ended.
  write_output(connect(target, "strake get").view([&](View& view) {
    const auto id = view.lookup(name);
    if (!id) throw NotFound(fmt::format("nothing is stored under the name \"{}\"", name), {});
    return std::string(text_of(view.read(*id)));
  }));
}

void outcome(const Target& target, const std::string& id) {
  const auto parsed = TransactionId::parse(id);
  const Verdict verdict = connect(target, "strake outcome").outcome(parsed);
  if (verdict.outcome == Outcome::aborted) {
    write_output("aborted\n");
  } else {
    write_output(verdict.commit ? fmt::format("committed as commit {}\n", *verdict.commit)
                                : "committed\n");
  }
}

void status(const Target& target, bool as_json) {
  const std::string json = connect(target, "strake status").status_json();
  write_output(as_json ? json + '\n' : status_text(json));
}

}  // namespace strake::cli
