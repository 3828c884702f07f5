#include "targets.hpp"

#include "store/log/parity.hpp"
#include "store/log/segments.hpp"
#include "store/state/journal.hpp"
#include "support/sim_disk.hpp"

namespace strake::fuzz {
namespace {

using namespace storage;

constexpr StoreOptions options = StoreOptions::tiny();

template <class Plant>
bool opens_after(Bytes input, Plant plant) {
  SimDisk disk(1);
  Store::create(disk, 1, options);
  plant(disk, read_root(disk), input.first(std::min(input.size(), options.segment_bytes / 2)));
  try {
    Store store(disk, options, 2);
    std::ignore = store.outcome({1, 1, 1, 1});
    for (PageId page = 0; page < 4; ++page)
      std::ignore = store.try_read(page, store.newest(), true);
    return true;
  } catch (const Corrupt&) {
    return false;
  }
}

}  // namespace

bool log(Bytes records) {
  return opens_after(records, [](SimDisk& disk, const Root& root, Bytes body) {
    auto& segment = disk.contents(Segments(disk, root.identity, 0).name(0));
    std::ranges::copy(body, segment.begin() + group_header);
    GroupHeader header{root.identity.history, 1, {}, body.size()};
    header.checksum = records_checksum(segment, header);
    encode_into(&segment[frame_header], header);
    seal(std::span(segment).first(group_header), group_header - frame_header,
         group_seed(root.identity.salt));
  });
}

bool checkpoint(Bytes entries) {
  return opens_after(entries, [](SimDisk& disk, Root root, Bytes payload) {
    auto& frame = disk.contents(journal_name(root.journal));
    frame.resize(round_up(frame_header + payload.size()));
    std::ranges::copy(payload, frame.begin() + frame_header);
    seal(frame, payload.size(), root.identity.salt);
    disk.contents(PageFile::name).resize(4 * options.slab_bytes);
    root.journal_bytes = frame.size();
    root.replay.commit = 10;
    write_root(*disk.open(root_name), root);
  });
}

}  // namespace strake::fuzz
