#include "core/add_check.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"

namespace strake::core {
namespace {

Failure explain_miss(ObjectId id, const std::optional<Object>& object, Adds adds) {
  probe<"add missed its object">();
  if (!object || object->kind == Kind::internal) {
    return {
        Cause::not_found,
        fmt::format("object {} does not exist, so nothing can be added to it; nothing was saved",
                    fmt::underlying(id)),
        id};
  }
  if (object->kind == Kind::stub) return protocol::lost_add(id);
  return {Cause::misuse,
          fmt::format("an add needs {} bytes of object {}, which has {}; nothing was saved",
                      adds.reach(), fmt::underlying(id), object->bytes.size()),
          id};
}

std::optional<Page> page_in_memory(Store& store, PageId page) try {
  return store.try_read(page, store.newest(), /*bulk=*/false);
} catch (const Error&) {
  return std::nullopt;  // The rerun reads the object, and so is told what is wrong.
}

}  // namespace

std::optional<Failure> refusal_of_adds(const Transaction& transaction, Store& store) {
  std::optional<Failure> failure;
  std::size_t pages = 0;
  transaction.for_each_page([&](const PageRedo& redo) {
    if (!redo.adds || failure) return;
    if (++pages > limits::pages_added_to) {
      failure = {Cause::limit_exceeded, "the commit adds to objects on too many pages"};
      return;
    }
    const std::optional<Page> page = page_in_memory(store, redo.page);
    for_each_adds(redo, [&](ObjectId id, Adds adds) {
      if (failure) return;
      if (!page || !page->whole()) {
        failure = protocol::lost_add(id);
      } else if (const auto object = page->find(serial_of(id)); !adds.fit(object)) {
        failure = explain_miss(id, object, adds);
      }
    });
  });
  return failure;
}

}  // namespace strake::core
