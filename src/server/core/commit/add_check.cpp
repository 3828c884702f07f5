#include "core/commit/add_check.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "core/rights/access.hpp"
#include "model/limits.hpp"

namespace strake::core {
namespace {

Failure explain_miss(ObjectId id, const std::optional<ObjectShape>& object, Adds adds) {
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
                      adds.reach(), fmt::underlying(id), object->size),
          id};
}

// After lost_add(), the rerun reads the object and writes the sum. Not every account may.
Failure allowing_for_rights(Failure lost, const Rights* rights, bool is_damaged) {
  const PageId page = page_of(lost.object);
  if (lost.cause != Cause::conflict || rights == nullptr || rights->allow(Right::write, page))
    return lost;
  if (!is_damaged) return rights->denial(Right::write, page);
  return {Cause::corrupt,
          fmt::format("object {} lies on a damaged page; nothing was saved",
                      fmt::underlying(lost.object)),
          lost.object};
}

std::optional<Page> page_in_memory(Store& store, PageId page) try {
  return store.try_read(page, store.newest(), /*bulk=*/false);
} catch (const Error&) {
  return std::nullopt;  // The rerun reads the object, and so is told what is wrong.
}

// The cache need not have kept what the store read for this commit. Null unless that was whole.
const PageReport* report_on(PageId page, const PageChecks& page_checks) {
  const PageCheck* page_check = find_in(page_checks.of_pages, page);
  if (page_check == nullptr) return nullptr;
  const Finding finding = (*page_check)->finding;
  return finding == Finding::whole || finding == Finding::healed ? page_check->get() : nullptr;
}

std::optional<ObjectShape> shape_in(const Page& page, Serial serial) {
  const auto object = page.find(serial);
  return object ? std::optional(ObjectShape{object->kind, object->bytes.size()}) : std::nullopt;
}

std::optional<ObjectShape> shape_in(const PageReport& report, Serial serial) {
  const ObjectShape* shape = find_in(report.shapes, serial);
  return shape != nullptr ? std::optional(*shape) : std::nullopt;
}

}  // namespace

std::optional<Failure> refusal_of_stray_adds(const PageRedo& redo, const SpaceMap& space) {
  std::optional<Failure> failure;
  if (!redo.adds) return failure;
  for_each_adds(redo, [&](ObjectId id, Adds adds) {
    if (!failure && (!space.issued(id) || is_system(space[extent_of(redo.page)].file))) {
      failure = explain_miss(id, std::nullopt, adds);
    }
  });
  return failure;
}

std::optional<Failure> refusal_of_adds(const Transaction& transaction, Store& store) {
  std::optional<Failure> failure;
  const Rights* rights = transaction.owner.rights.get();
  std::size_t pages = 0;
  transaction.for_each_page([&](const PageRedo& redo) {
    if (!redo.adds || failure) return;
    if (++pages > limits::pages_added_to) {
      failure = {Cause::limit_exceeded, "the commit adds to objects on too many pages"};
      return;
    }
    const std::optional<Page> page = page_in_memory(store, redo.page);
    const PageReport* report = report_on(redo.page, transaction.page_checks);
    for_each_adds(redo, [&](ObjectId id, Adds adds) {
      if (failure) return;
      if (page ? !page->whole() : report == nullptr) {
        failure = protocol::lost_add(id);
        if (page) failure = allowing_for_rights(*failure, rights, /*is_damaged=*/true);
        return;
      }
      const auto object = page ? shape_in(*page, serial_of(id)) : shape_in(*report, serial_of(id));
      if (!object || object->kind != Kind::plain || object->size < adds.reach()) {
        failure = allowing_for_rights(explain_miss(id, object, adds), rights, /*is_damaged=*/false);
      }
    });
  });
  return failure;
}

}  // namespace strake::core
