#pragma once
#include <strake/strake.hpp>

#include "bench/model/objects.hpp"
#include "bench/paths/paths.hpp"

namespace strake::bench {

// The size of the objects that most paths work on.
constexpr std::size_t object_size = 200;

// What each group of paths works with.
class Lab {
 public:
  Lab(PathOptions options, std::function<void(const Timing&)> report);

  [[nodiscard]] Database& database() { return database_; }
  [[nodiscard]] Database connect(Options options = {}) const;
  [[nodiscard]] Random& random() { return random_; }
  [[nodiscard]] bool quick() const { return options_.quick; }
  [[nodiscard]] const std::string& url() const { return options_.url; }
  [[nodiscard]] const std::string& ifc_file() const { return options_.ifc_file; }
  // Cuts the size of a large input for a quick run.
  [[nodiscard]] std::size_t sized(std::size_t full) const {
    return quick() ? full / 100 + 1 : full;
  }

  // Unlike any other in the database.
  [[nodiscard]] std::string new_name();
  // These last until drop_all().
  [[nodiscard]] FileId new_file();
  [[nodiscard]] IndexId new_index();
  void drop_all();

  [[nodiscard]] std::vector<std::byte> noise(std::size_t size);
  std::vector<ObjectId> fill(FileId file, std::size_t count, std::size_t size);

  // For a path that times itself.
  void report(const Timing& timing) const { report_(timing); }
  // Runs `body`, which returns how many units it did, for a moment. `prepare` runs before it each
  // time, off the clock. Reports the median.
  void time(const std::string& name, const std::string& unit,
            const std::function<std::size_t()>& body, const std::function<void()>& prepare = {});
  // Twice: on a new connection each time, and on one that has done it before.
  void time_cold_and_warm(const std::string& name, const std::string& unit,
                          const std::function<std::size_t(Database&)>& body);

  // As time(), with `body` in a transaction.
  void time_view(const std::string& name, const std::string& unit,
                 const std::function<std::size_t(View&)>& body) {
    time_cold_and_warm(name, unit, [&](Database& database) { return database.view(body); });
  }
  void time_update(const std::string& name, const std::string& unit,
                   const std::function<std::size_t(Transaction&)>& body,
                   const std::function<void()>& prepare = {}) {
    time(name, unit, [&] { return database_.update(body); }, prepare);
  }

 private:
  PathOptions options_;
  std::function<void(const Timing&)> report_;
  Database database_;
  Random random_{1};
  std::string prefix_;
  std::size_t names_ = 0;
  std::vector<std::string> files_, indexes_;
};

// Throws WrongAnswer unless the two are equal, and returns them.
std::size_t expect(std::size_t found, std::size_t wanted, std::string_view what);

template <class T>
[[nodiscard]] std::size_t count_of(Scan<T> scan) {
  std::size_t count = 0;
  while (scan.next() != nullptr) ++count;
  return count;
}

// The groups.
void time_sessions(Lab& lab);
void time_objects(Lab& lab);
void time_large_objects(Lab& lab);
void time_names(Lab& lab);
void time_editing(Lab& lab);
void time_revisions(Lab& lab);
void time_indexes(Lab& lab);
void time_bulk(Lab& lab);
void time_oo7(Lab& lab);
void time_distant_client(Lab& lab);
void time_contested_objects(Lab& lab);
void time_cad_model(Lab& lab);

}  // namespace strake::bench
