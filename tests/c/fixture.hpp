#pragma once
#include <strake/strake.h>

#include "support/database_test.hpp"

#define EXPECT_OK(call) EXPECT_EQ(call, STRAKE_OK) << strake_last_error()->message
#define EXPECT_FAILS(call, expected, words)                               \
  do {                                                                    \
    EXPECT_EQ(call, expected);                                            \
    EXPECT_EQ(strake_last_error()->code, expected);                       \
    EXPECT_THAT(strake_last_error()->message, testing::HasSubstr(words)); \
  } while (false)

namespace strake::test {

inline std::string text(strake_bytes bytes) {
  return {static_cast<const char*>(bytes.data), bytes.size};
}

// A connection through the C interface, beside the two in C++.
class CTest : public DatabaseTest {
 public:
  CTest() { EXPECT_OK(strake_connect(server.url().c_str(), nullptr, &c_db)); }
  ~CTest() override {
    for (void* handle : handles_) EXPECT_OK(strake_close(handle));
    EXPECT_OK(strake_close(c_db));
  }

  // Closes it when the test ends.
  template <class Handle>
  Handle* keep(Handle* handle) {
    handles_.push_back(handle);
    return handle;
  }

  strake_txn* begin() {
    strake_txn* txn = nullptr;
    EXPECT_OK(strake_begin(c_db, &txn));
    return keep(txn);
  }

  strake_txn* begin_view(const strake_view_options* options = nullptr) {
    strake_txn* txn = nullptr;
    EXPECT_OK(strake_begin_view(c_db, options, &txn));
    return keep(txn);
  }

  template <class F>
  strake_code update(F f, const strake_update_options* options = nullptr,
                     strake_commit_number* commit = nullptr) const {
    return strake_update(c_db, options, call<F>, &f, commit);
  }

  template <class F>
  strake_code view(F f, const strake_view_options* options = nullptr) const {
    return strake_view(c_db, options, call<F>, &f);
  }

  static std::string read(strake_txn* txn, strake_object_id id) {
    strake_bytes bytes{};
    EXPECT_OK(strake_read(txn, id, &bytes));
    return bytes.data != nullptr ? text(bytes) : "";
  }

  strake_db* c_db = nullptr;
  strake_file_id parts = static_cast<strake_file_id>(file);
  strake_object_id bolt = static_cast<strake_object_id>(create("bolt"));

 private:
  template <class F>
  static strake_code call(strake_txn* txn, void* f) {
    return (*static_cast<F*>(f))(txn);
  }

  std::vector<void*> handles_;
};

}  // namespace strake::test
