#include "core/claims/check_out_page.hpp"

#include "base/codec.hpp"
#include "model/limits.hpp"

namespace strake::core {
namespace {

constexpr Serial serials_per_slot = 16;
constexpr std::size_t piece_bytes = limits::stored_object;
static_assert(limits::check_out_runs * sizeof(protocol::ObjectRun) <
              (serials_per_slot - 1) * piece_bytes);

ObjectId piece_at(CheckOutSlot slot, std::size_t offset) {
  return object_id(check_out_page,
                   (slot * serials_per_slot) + static_cast<Serial>(offset / piece_bytes));
}

}  // namespace

void replace_check_out(RedoBuilder& redo, CheckOutSlot slot, const CheckedOut* before,
                       const CheckedOut* after) {
  const Buffer encoded = after != nullptr ? encode(*after) : Buffer();
  std::size_t at = 0;
  for (; at < encoded.size(); at += piece_bytes) {
    redo.put(piece_at(slot, at), Kind::internal,
             encoded.bytes().subspan(at, std::min(piece_bytes, encoded.size() - at)));
  }
  const std::size_t old_size = before != nullptr ? encoded_size(*before) : 0;
  for (; at < old_size; at += piece_bytes) redo.erase(piece_at(slot, at));
}

std::map<CheckOutSlot, CheckedOut> read_slots(const Page& page) {
  std::map<CheckOutSlot, std::vector<std::byte>> joined;
  for (const Object& piece : page.objects()) {
    std::vector<std::byte>& bytes = joined[piece.serial / serials_per_slot];
    bytes.insert(bytes.end(), piece.bytes.begin(), piece.bytes.end());
  }
  std::map<CheckOutSlot, CheckedOut> found;
  for (const auto& [slot, bytes] : joined) found[slot] = decode<CheckedOut>(Bytes(bytes));
  return found;
}

std::map<CheckOutSlot, CheckedOut> read_check_outs(const Page& page) {
  auto found = read_slots(page);
  found.erase(found.lower_bound(first_ended_slot), found.end());
  return found;
}

}  // namespace strake::core
