#pragma once
#include <libpq-fe.h>

#include <map>
#include <memory>
#include <stdexcept>
#include <string>

#include <strake/ids.hpp>

// A PostgreSQL connection in pipeline mode, with prepared statements and binary values.
namespace strake::bench::postgres {

// A serialization failure or a deadlock.
class Conflict : public std::exception {};

// A one-dimensional array as a parameter.
class Array {
 public:
  enum Type : Oid { bytea = 17, bigint = 20 };
  explicit Array(Type type);
  void add(Bytes element);
  void add(std::uint64_t element);
  [[nodiscard]] const std::string& encoded() const { return encoded_; }

 private:
  std::string encoded_;
  std::uint32_t count_ = 0;
};

class Rows {
 public:
  explicit Rows(PGresult* result) : result_(result, PQclear) {}
  [[nodiscard]] const PGresult* get() const { return result_.get(); }
  [[nodiscard]] int count() const { return PQntuples(get()); }
  [[nodiscard]] Bytes bytes(int row, int column) const;
  [[nodiscard]] std::uint64_t bigint(int row, int column) const;

 private:
  std::unique_ptr<PGresult, decltype(&PQclear)> result_;
};

class Pipeline {
 public:
  // Throws std::runtime_error.
  explicit Pipeline(const std::string& settings);

  // A statement that is not prepared is planned each time.
  void prepare(const std::string& sql);
  // Queues a statement.
  void send(const std::string& sql, std::initializer_list<const Array*> parameters = {});
  // Makes one round trip for all that is queued, and returns the last statement's rows. Throws
  // Conflict or std::runtime_error.
  Rows finish();
  Rows call(const std::string& sql, std::initializer_list<const Array*> parameters = {}) {
    send(sql, parameters);
    return finish();
  }

 private:
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
  std::map<std::string, std::string> names_;  // Of the prepared statements.
};

}  // namespace strake::bench::postgres
