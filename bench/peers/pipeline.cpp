#include "bench/peers/pipeline.hpp"

#include <vector>

#include <boost/endian/conversion.hpp>
#include <strake/text.hpp>

#include "base/buffer.hpp"

namespace strake::bench::postgres {
namespace {

using boost::endian::endian_reverse;

constexpr std::size_t count_offset = 12;

template <class T>
std::string big_endian(T value) {
  value = endian_reverse(value);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

// Dimensions, whether there are nulls, the type, the count and the first index.
Array::Array(Type type) {
  for (const std::uint32_t word : {1U, 0U, Oid{type}, 0U, 1U}) encoded_ += big_endian(word);
}

void Array::add(Bytes element) {
  encoded_.append(big_endian(static_cast<std::uint32_t>(element.size()))).append(text_of(element));
  encoded_.replace(count_offset, sizeof count_, big_endian(++count_));
}

void Array::add(std::uint64_t element) { add(bytes_of(big_endian(element))); }

Bytes Rows::bytes(int row, int column) const {
  const auto size = static_cast<std::size_t>(PQgetlength(get(), row, column));
  return bytes_of({PQgetvalue(get(), row, column), size});
}

std::uint64_t Rows::bigint(int row, int column) const {
  return endian_reverse(load<std::uint64_t>(bytes(row, column).data()));
}

Pipeline::Pipeline(const std::string& settings)
    : connection_(PQconnectdb(settings.c_str()), PQfinish) {
  if (PQstatus(connection_.get()) != CONNECTION_OK || PQenterPipelineMode(connection_.get()) == 0) {
    throw std::runtime_error(PQerrorMessage(connection_.get()));
  }
}

void Pipeline::prepare(const std::string& sql) {
  const std::string& name = names_[sql] = std::to_string(names_.size());
  PQsendPrepare(connection_.get(), name.c_str(), sql.c_str(), 0, nullptr);
  finish();
}

void Pipeline::send(const std::string& sql, std::initializer_list<const Array*> parameters) {
  std::vector<const char*> values;
  std::vector<int> sizes;
  for (const Array* parameter : parameters) {
    values.push_back(parameter->encoded().data());
    sizes.push_back(static_cast<int>(parameter->encoded().size()));
  }
  const std::vector<int> binary(values.size(), 1);
  const auto count = static_cast<int>(values.size());
  if (const auto name = names_.find(sql); name != names_.end()) {
    PQsendQueryPrepared(connection_.get(), name->second.c_str(), count, values.data(), sizes.data(),
                        binary.data(), 1);
  } else {
    PQsendQueryParams(connection_.get(), sql.c_str(), count, nullptr, values.data(), sizes.data(),
                      binary.data(), 1);
  }
}

Rows Pipeline::finish() {
  PQpipelineSync(connection_.get());
  Rows last(nullptr);
  Rows failure(nullptr);
  while (PQstatus(connection_.get()) == CONNECTION_OK) {
    Rows rows(PQgetResult(connection_.get()));
    if (!rows.get()) continue;  // The end of one statement's results.
    const ExecStatusType status = PQresultStatus(rows.get());
    if (status == PGRES_PIPELINE_SYNC) break;
    (status == PGRES_FATAL_ERROR ? failure : last) = std::move(rows);
  }
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    throw std::runtime_error(PQerrorMessage(connection_.get()));
  }
  if (!failure.get()) return last;
  if (std::string_view(PQresultErrorField(failure.get(), PG_DIAG_SQLSTATE)).starts_with("40")) {
    throw Conflict();
  }
  throw std::runtime_error(PQresultErrorMessage(failure.get()));
}

}  // namespace strake::bench::postgres
