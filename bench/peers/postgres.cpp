// Serializable throughout. A view is one read-only statement; an edit takes two round trips; a
// tour is a deferrable transaction, which waits for a safe snapshot and then needs no locks.
#include <numeric>

#include <fmt/format.h>
#include <strake/text.hpp>

#include "bench/peers/bundle.hpp"
#include "bench/peers/peer.hpp"
#include "bench/peers/pipeline.hpp"
#include "bench/run/process.hpp"

namespace strake::bench {
namespace {

using postgres::Array;
using postgres::Rows;
using Purpose = Connection::Purpose;

const std::string begin_sql = "BEGIN";
const std::string commit_sql = "COMMIT";

// The statements that change a table of ids and bytes.
struct Table {
  explicit Table(std::string_view name)
      : delete_sql(fmt::format("DELETE FROM {} WHERE id = ANY($1::bigint[])", name)),
        insert_sql(
            fmt::format("INSERT INTO {} SELECT * FROM unnest($1::bigint[], $2::bytea[])", name)),
        update_sql(
            fmt::format("UPDATE {0} SET bytes = new.bytes FROM unnest($1::bigint[], $2::bytea[]) "
                        "AS new(id, bytes) WHERE {0}.id = new.id",
                        name)) {}

  std::string delete_sql, insert_sql, update_sql;
};

const Table model_table("model");
const Table ship_table("ship");
const std::string select_objects_sql = "SELECT id, bytes FROM ship WHERE id = ANY($1::bigint[])";

// Rows of a Table.
struct Batch {
  Array ids{Array::bigint};
  Array values{Array::bytea};
  bool empty = true;

  void add(std::uint64_t id, Bytes value = {}) {
    ids.add(id);
    values.add(value);
    empty = false;
  }
};

struct Writes {
  Batch inserts, updates, deletes;
};

// How runs become rows.
class Layout {
 public:
  virtual ~Layout() = default;
  // Takes an array of run numbers. Gives each row's place in that array, from 1, and its bytes.
  [[nodiscard]] virtual std::string select_sql() const = 0;
  virtual void place(Bytes row, Run& run) const = 0;
  virtual void add_original(const Shape& shape, RunNumber run, Batch& inserts) const = 0;
  virtual void add_revision(const Run& old, Revision& revision, Writes& writes) const = 0;
};

class RowPerGroup final : public Layout {
  std::string select_sql() const override {
    return "SELECT place, bytes FROM unnest($1::bigint[]) WITH ORDINALITY AS wanted(run, place) "
           "JOIN model ON id = run";
  }
  void place(Bytes row, Run& run) const override { run = unbundle(row); }
  void add_original(const Shape& shape, RunNumber run, Batch& inserts) const override {
    inserts.add(run, bytes_of(original_bundle(shape, run)));
  }
  void add_revision(const Run& old, Revision& revision, Writes& writes) const override {
    writes.updates.add(revision.assembly.header.run, bytes_of(bundle(old, revision)));
  }
};

// A run's ids are adjacent, so one descent of the index finds them all.
class RowPerObject final : public Layout {
  static std::uint64_t id_of(const Header& header, std::uint32_t slot) {
    return std::uint64_t{header.run} << 32 | (header.version * run_objects + slot);
  }
  static std::uint64_t assembly_id(RunNumber run) { return id_of({.run = run}, assembly_slot); }

  std::string select_sql() const override {
    return "SELECT place, bytes FROM unnest($1::bigint[]) WITH ORDINALITY AS wanted(run, place) "
           "JOIN model ON id >= run << 32 AND id < (run + 1) << 32";
  }

  void place(Bytes row, Run& run) const override {
    const std::uint32_t slot = row.size() < sizeof(Header) ? 0 : load<Header>(row.data()).slot;
    (slot < run_parts ? run.parts[slot] : run.assembly) = row;
  }

  void add_original(const Shape& shape, RunNumber run, Batch& inserts) const override {
    Revision revision;
    revision.make_original(shape, run);
    for (std::uint32_t slot = 0; slot < run_parts && !shape.is_top(run); ++slot) {
      create(revision, slot, inserts);
    }
    inserts.add(assembly_id(run), sealed(revision.assembly));
  }

  void add_revision(const Run&, Revision& revision, Writes& writes) const override {
    for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
      const auto id = static_cast<std::uint64_t>(revision.assembly.parts[slot]);
      if (slot == revision.replaced) {
        writes.deletes.add(id);
        create(revision, slot, writes.inserts);
      } else if (revision.parts[slot].size > 0) {
        writes.updates.add(id, revision.parts[slot].bytes());
      }
    }
    writes.updates.add(assembly_id(revision.assembly.header.run), sealed(revision.assembly));
  }

  static void create(Revision& revision, std::uint32_t slot, Batch& inserts) {
    const std::uint64_t id = id_of(revision.assembly.header, slot);
    revision.assembly.parts[slot] = ObjectId{id};
    inserts.add(id, revision.parts[slot].bytes());
  }
};

std::string settings_for(const Address& address, Purpose purpose) {
  return fmt::format(
      "host={} port={} user=postgres options='-c default_transaction_isolation=serializable "
      "-c default_transaction_read_only={} -c default_transaction_deferrable={} "
      "-c client_min_messages=error'",
      address.host, address.port, purpose != Purpose::update, purpose == Purpose::tour);
}

class PostgresSession final : public Session {
 public:
  PostgresSession(const Address& address, Purpose purpose, const Layout& layout)
      : pipeline_(settings_for(address, purpose)), purpose_(purpose), layout_(layout) {}

  bool attempt(const std::function<void(Access&)>& body) override {
    return attempt_on(model_table, select_sql_, purpose_ != Purpose::view, [&] { body(*this); });
  }

  bool attempt_on_objects(const std::function<ObjectChanges()>& body) override {
    return attempt_on(ship_table, select_objects_sql, true, [&] {
      const auto [created, written, erased] = body();
      for (const auto& [id, bytes] : created)
        writes_.inserts.add(static_cast<std::uint64_t>(id), bytes_of(bytes));
      for (const auto& [id, bytes] : written)
        writes_.updates.add(static_cast<std::uint64_t>(id), bytes_of(bytes));
      for (const ObjectId id : erased) writes_.deletes.add(static_cast<std::uint64_t>(id));
    });
  }

  void get_objects(std::span<const ObjectId> ids,
                   const std::function<void(ObjectId, Bytes)>& found) override {
    Array wanted(Array::bigint);
    for (const ObjectId id : ids) wanted.add(static_cast<std::uint64_t>(id));
    const Rows& rows = results_.emplace_back(pipeline_.call(select_objects_sql, {&wanted}));
    for (int row = 0; row < rows.count(); ++row)
      found(ObjectId{rows.bigint(row, 0)}, rows.bytes(row, 1));
  }

  std::uint64_t new_serial() override {
    return pipeline_.call("SELECT nextval('serials')").bigint(0, 0);
  }

  void make_room_for_objects() override {
    pipeline_.call("CREATE SEQUENCE IF NOT EXISTS serials");
    pipeline_.call(
        "CREATE TABLE IF NOT EXISTS ship (id bigint PRIMARY KEY, bytes bytea) WITH (fillfactor = "
        "45)");
  }

  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    Array wanted(Array::bigint);
    for (const RunNumber number : numbers) wanted.add(number);
    const Rows& rows = results_.emplace_back(pipeline_.call(select_sql_, {&wanted}));
    std::ranges::fill(runs.first(numbers.size()), Run{});
    for (int row = 0; row < rows.count(); ++row) {
      layout_.place(rows.bytes(row, 1), runs[rows.bigint(row, 0) - 1]);
    }
  }

  void save(const Run& old, Revision& revision) override {
    layout_.add_revision(old, revision, writes_);
  }

  void scan(const Block& block, const std::function<void(Bytes)>& visit) override {
    constexpr std::uint32_t step = 100;
    for (std::uint32_t done = 0; done < block.runs; done += step) {
      std::vector<RunNumber> numbers(std::min(step, block.runs - done));
      std::iota(numbers.begin(), numbers.end(), block.first + done);
      std::vector<Run> runs(numbers.size());
      results_.clear();
      read(numbers, runs);
      for (const Run& run : runs) {
        visit(run.assembly);
        for (const Bytes part : run.parts) visit(part);
      }
    }
  }

  std::optional<std::uint64_t> loaded() override {
    if (pipeline_.call("SELECT FROM pg_tables WHERE tablename = 'loaded'").count() == 0)
      return std::nullopt;
    return pipeline_.call("SELECT objects FROM loaded").bigint(0, 0);
  }

  // Pages are left over half empty, so that an update can stay on its page and spare the index.
  void begin_load() override {
    pipeline_.call("DROP TABLE IF EXISTS model, loaded");
    pipeline_.call(
        "CREATE TABLE model (id bigint, bytes bytea STORAGE PLAIN) WITH (fillfactor = 45)");
  }

  void load(const Shape& shape, RunNumber first, std::uint32_t runs) override {
    Batch rows;
    for (RunNumber run = first; run < first + runs; ++run) layout_.add_original(shape, run, rows);
    pipeline_.call(model_table.insert_sql, {&rows.ids, &rows.values});
  }

  void end_load(const Shape& shape) override {
    pipeline_.call("ALTER TABLE model ADD PRIMARY KEY (id)");
    pipeline_.call("VACUUM (FREEZE, ANALYZE) model");
    pipeline_.call(
        fmt::format("CREATE TABLE loaded AS SELECT {}::bigint AS objects", shape.objects()));
    pipeline_.call("CHECKPOINT");
  }

  double cpu_seconds() override {
    const Rows processes = pipeline_.call("SELECT pid::bigint FROM pg_stat_activity");
    double seconds = 0;
    for (int row = 0; row < processes.count(); ++row) {
      seconds += cpu_seconds_of(static_cast<pid_t>(processes.bigint(row, 0))).value_or(0);
    }
    return seconds;
  }

 private:
  // A session keeps to one table. Only a single statement needs no transaction `block`.
  bool attempt_on(const Table& table, const std::string& select_sql, bool block,
                  const std::function<void()>& body) {
    if (!std::exchange(prepared_, true)) {
      for (const auto& sql : {begin_sql, commit_sql, select_sql, table.insert_sql, table.update_sql,
                              table.delete_sql}) {
        pipeline_.prepare(sql);
      }
    }
    results_.clear();
    writes_ = {};
    try {
      if (block) pipeline_.send(begin_sql);
      body();
      if (block) commit(table);
      return true;
    } catch (const postgres::Conflict&) {
      pipeline_.call("ROLLBACK");
      return false;
    }
  }

  void commit(const Table& table) {
    const auto& [inserts, updates, deletes] = writes_;
    if (!deletes.empty) pipeline_.send(table.delete_sql, {&deletes.ids});
    if (!inserts.empty) pipeline_.send(table.insert_sql, {&inserts.ids, &inserts.values});
    if (!updates.empty) pipeline_.send(table.update_sql, {&updates.ids, &updates.values});
    pipeline_.call(commit_sql);
  }

  postgres::Pipeline pipeline_;
  Purpose purpose_;
  const Layout& layout_;
  std::string select_sql_ = layout_.select_sql();
  bool prepared_ = false;
  std::vector<Rows> results_;
  Writes writes_;
};

}  // namespace

std::unique_ptr<Session> dial_postgres_objects(const Address& address, Purpose purpose) {
  static const RowPerObject layout;
  return std::make_unique<PostgresSession>(address, purpose, layout);
}

std::unique_ptr<Session> dial_postgres_groups(const Address& address, Purpose purpose) {
  static const RowPerGroup layout;
  return std::make_unique<PostgresSession>(address, purpose, layout);
}

}  // namespace strake::bench
