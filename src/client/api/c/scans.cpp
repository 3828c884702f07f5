#include <functional>

#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

// Only a call that is using the transaction touches it. So any thread may close its handle.
struct strake::c::Cursor {
  const strake_txn* txn = nullptr;  // These two are handles.
  const strake_scan* handle = nullptr;
  using Entries = std::variant<Scan<Entry>, Scan<Binding<ObjectId>>, Scan<Binding<FileId>>,
                               Scan<Binding<IndexId>>, Scan<Difference>, Scan<KeyDifference>>;
  std::optional<Entries> entries;  // Until the transaction ends.
  std::variant<strake_entry, strake_difference> entry{};
};

struct strake_scan : Holder<std::shared_ptr<Cursor>> {
  static constexpr c::Kind kind{"strake_scan"};
  using Holder::Holder;
};

Cursors::~Cursors() {
  for (const auto& cursor : all_) {
    cursor->entries.reset();
    handles::take_back(cursor->handle).reset();
  }
}

void Cursors::add(const std::shared_ptr<Cursor>& cursor) {
  if (all_.size() == all_.capacity()) {
    std::erase_if(all_, [](const auto& known) { return known.use_count() == 1; });
    all_.reserve(2 * all_.size());
  }
  all_.push_back(cursor);
}

namespace {

strake_entry to_entry(const Entry& entry) { return {to_c(entry.id), to_c(entry.bytes)}; }

template <class Id>
strake_entry to_entry(const Binding<Id>& binding) {
  return {to_c(binding.id), to_c(bytes_of(binding.key))};
}

strake_difference to_entry(const Difference& change) {
  return {.kind = to_c(change.kind), .file = to_c(change.file), .object = to_c(change.object)};
}

strake_difference to_entry(const KeyDifference& change) {
  const std::int32_t if_bound_before = change.after != ObjectId{} ? STRAKE_CHANGED : STRAKE_ERASED;
  return {.kind = change.before != ObjectId{} ? if_bound_before : std::int32_t{STRAKE_CREATED},
          .key = to_c(bytes_of(change.key)),
          .before = to_c(change.before),
          .after = to_c(change.after)};
}

template <class Wanted>
strake_code step(strake_scan* scan, const Wanted** entry) {
  return give(entry, [&](Call& call) {
    Cursor& cursor = *call.use_even_if_cancelled(scan).value;
    std::ignore = call.use(cursor.txn);
    const auto take = [&](auto& entries) -> const Wanted* {
      if constexpr (std::is_same_v<decltype(to_entry(*entries.next())), Wanted>) {
        const auto* next = entries.next();
        return next != nullptr ? &cursor.entry.emplace<Wanted>(to_entry(*next)) : nullptr;
      } else {
        throw Misuse("a scan of changes takes strake_scan_next_difference(), and no other does");
      }
    };
    return std::visit(take, cursor.entries.value());
  });
}

// `begin` makes a Scan from a View.
template <class Begin>
strake_code open_scan(strake_txn* txn, strake_scan** scan, Begin begin) {
  return give(scan, [&](Call& call) {
    strake_txn& owner = call.use(txn);
    const auto cursor = std::make_shared<Cursor>(Cursor{.txn = txn, .entries = begin(owner.view)});
    owner.cursors.add(cursor);
    strake_scan* handle = open_handle(std::make_unique<strake_scan>(cursor), &owner);
    cursor->handle = handle;
    return handle;
  });
}

// The keys that meet all of its bounds.
KeyRange to_range(const strake_range& given) {
  KeyRange bounds{std::string(to_key(given.from))};
  if (given.before.data != nullptr || given.before.size != 0) bounds.before = to_key(given.before);
  return bounds.within(KeyRange::prefix(to_key(given.prefix)));
}

// Here `begin` takes a KeyRange and an Order too.
template <class Begin>
strake_code open_key_scan(strake_txn* txn, const strake_range* range, strake_scan** scan,
                          Begin begin) {
  return open_scan(txn, scan, [&](View& view) {
    const strake_range given = to_options(range);
    return std::invoke(begin, view, to_range(given),
                       given.reverse != 0 ? Order::descending : Order::ascending);
  });
}

}  // namespace

strake_code strake_scan_file(strake_txn* txn, strake_file_id file, strake_scan** scan) {
  return strake_scan_file_after(txn, file, 0, scan);
}

strake_code strake_scan_file_after(strake_txn* txn, strake_file_id file, strake_object_id after,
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
  return step(scan, entry);
}

strake_code strake_changes(strake_txn* view, const strake_revision* from, strake_file_id file,
                           strake_scan** scan) {
  return open_scan(view, scan, [&](View& to) {
    return file == 0 ? to.changes(to_revision(from)) : to.changes(to_revision(from), FileId{file});
  });
}

strake_code strake_changed_keys(strake_txn* view, const strake_revision* from,
                                strake_index_id index, strake_scan** scan) {
  return open_scan(view, scan,
                   [&](View& to) { return to.changed_keys(to_revision(from), IndexId{index}); });
}

strake_code strake_changed_names(strake_txn* view, const strake_revision* from,
                                 strake_scan** scan) {
  return open_scan(view, scan, [&](View& to) { return to.changed_names(to_revision(from)); });
}

strake_code strake_scan_next_difference(strake_scan* scan, const strake_difference** difference) {
  return step(scan, difference);
}
