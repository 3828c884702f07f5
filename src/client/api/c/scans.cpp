#include <functional>

#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

// It ends no later than its transaction's handle.
struct strake_scan {
  static constexpr c::Kind kind{"strake_scan"};

  template <class T>
  strake_scan(strake_txn& owner, Scan<T> begun) : txn(owner), scan(std::move(begun)) {}
  strake_scan(const strake_scan&) = delete;
  strake_scan& operator=(const strake_scan&) = delete;
  ~strake_scan() { txn.scans.erase(handle); }

  strake_txn& txn;
  const void* handle = nullptr;
  std::variant<Scan<Entry>, Scan<Binding<ObjectId>>, Scan<Binding<FileId>>, Scan<Binding<IndexId>>>
      scan;
  strake_entry entry{};
};

namespace {

strake_entry to_entry(const Entry& entry) { return {to_c(entry.id), to_c(entry.bytes)}; }

template <class Id>
strake_entry to_entry(const Binding<Id>& binding) {
  return {to_c(binding.id), to_c(bytes_of(binding.key))};
}

// `begin` makes a Scan from a View.
template <class Begin>
strake_code open_scan(strake_txn* txn, strake_scan** scan, Begin begin) {
  return give(scan, [&] {
    strake_txn& owner = find(txn);
    owner.scans.reserve(owner.scans.size() + 1);  // So that nothing fails once the handle is open.
    auto* handle = open_handle<strake_scan>(owner, begin(owner.view));
    owner.scans.insert(find(handle).handle = handle);
    return handle;
  });
}

// Here it takes a KeyRange and an Order too.
template <class Begin>
strake_code open_key_scan(strake_txn* txn, const strake_range* range, strake_scan** scan,
                          Begin begin) {
  return open_scan(txn, scan, [&](View& view) {
    const strake_range given = to_options(range);
    KeyRange bounds{std::string(to_key(given.from))};
    if (given.before.data != nullptr || given.before.size != 0)
      bounds.before = to_key(given.before);
    return std::invoke(begin, view, bounds.within(KeyRange::prefix(to_key(given.prefix))),
                       given.reverse != 0 ? Order::descending : Order::ascending);
  });
}

}  // namespace

strake_code strake_scan_file(strake_txn* txn, strake_file_id file, strake_object_id after,
                             strake_scan** scan) {
  return open_scan(txn, scan, [&](View& view) { return view.scan(FileId{file}, ObjectId{after}); });
}

strake_code strake_scan_index(strake_txn* txn, strake_index_id index, const strake_range* range,
                              strake_scan** scan) {
  return open_key_scan(txn, range, scan, [&](View& view, KeyRange keys, Order order) {
    return view.scan(IndexId{index}, std::move(keys), order);
  });
}

strake_code strake_scan_names(strake_txn* txn, const strake_range* range, strake_scan** scan) {
  return open_key_scan(txn, range, scan, &View::names);
}

strake_code strake_scan_files(strake_txn* txn, const strake_range* range, strake_scan** scan) {
  return open_key_scan(txn, range, scan, &View::files);
}

strake_code strake_scan_indexes(strake_txn* txn, const strake_range* range, strake_scan** scan) {
  return open_key_scan(txn, range, scan, &View::indexes);
}

strake_code strake_scan_next(strake_scan* scan, const strake_entry** entry) {
  return give(entry, [&] {
    strake_scan& open = find(scan);
    const auto step = [&](auto& entries) {
      const auto* next = entries.next();
      return next != nullptr ? &(open.entry = to_entry(*next)) : nullptr;
    };
    return std::visit(step, open.scan);
  });
}
