#pragma once
#include "api/attempt.hpp"
#include "backup/new_database.hpp"
#include "dump/lines.hpp"
#include "dump/load.hpp"
#include "dump/plain_objects.hpp"

namespace strake::dump {

// Builds a new database from the lines of a dump. Unless it has taken the last, it leaves nothing.
class Loader {
 public:
  explicit Loader(const std::filesystem::path& folder) : database_(folder) {}

  // Throws Malformed if the line does not fit those before it, or what a transaction can.
  void take(const Line& line);
  // Makes it a database. Throws Malformed if the last line has not come.
  void finish();
  [[nodiscard]] Loaded counts() const { return counts_; }

 private:
  enum class Stage : std::uint8_t { header, extents, contents, ended };

  void add(const HeaderLine& line);
  void add(const ExtentLine& line);
  void add(const FileLine& line);
  void add(const ObjectLine& line);
  void add(const MoreLine& line);
  void add(const NameLine& line);
  void add(const IndexLine& line);
  void add(const KeyLine& line);
  void add(const EndLine& line);
  void add(const LostLine& line);
  void bind(PageId root, std::string_view key, ObjectId id, const char* noun);
  // A dump does not say which small objects were crowded off their page. Once that has outgrown
  // limits::spilled_page, as 0.2.0 allowed, they all go. So it is no larger than it was.
  void relieve_page(const ObjectLine& line);
  // The transaction that is to take a line with `bytes` of data.
  [[nodiscard]] api::Attempt::Open& open(std::size_t bytes);
  // Ends the client too, since it and `plain_` must take turns at the database.
  void commit_all();

  backup::NewDatabase database_;
  PlainObjects plain_;
  std::shared_ptr<client::Client> client_;
  std::optional<api::Attempt> attempt_;
  std::size_t attempt_bytes_ = 0;

  Stage stage_ = Stage::header;
  std::uint64_t checksum_ = 0;
  Loaded counts_;
  std::vector<Extent> extents_;
  std::vector<std::vector<ObjectSet>> seen_;  // By extent and page.
  struct {
    PageId id = 0;
    std::size_t least_bytes = 0;
    std::vector<ObjectId> movable;
  } last_page_;
  HashSet<FileId> files_;
  HashSet<FileId> files_with_extents_;
  HashSet<IndexId> indexes_;
};

}  // namespace strake::dump
