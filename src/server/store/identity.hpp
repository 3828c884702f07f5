#pragma once
#include <cstdint>

namespace strake::storage {

// What is fixed when a database is created.
struct Identity {
  std::uint64_t history = 0;
  // Seeds every checksum, so that neither another database's bytes nor a client's can pass for
  // the store's own.
  std::uint64_t salt = 0;
  std::uint64_t segment_bytes = 0;
  std::uint64_t slab_bytes = 0;
};

}  // namespace strake::storage
