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

void put_check_out(RedoBuilder& redo, CheckOutSlot slot, const CheckedOut& check_out) {
  const Buffer encoded = encode(check_out);
  for (std::size_t at = 0; at < encoded.size(); at += piece_bytes) {
    redo.put(piece_at(slot, at), Kind::internal,
             encoded.bytes().subspan(at, std::min(piece_bytes, encoded.size() - at)));
  }
}

void erase_check_out(RedoBuilder& redo, CheckOutSlot slot, const CheckedOut& check_out) {
  const std::size_t size = encoded_size(check_out);
  for (std::size_t at = 0; at < size; at += piece_bytes) redo.erase(piece_at(slot, at));
}

std::map<CheckOutSlot, CheckedOut> read_check_outs(const Page& page) {
  std::map<CheckOutSlot, std::vector<std::byte>> joined;
  for (const Object& piece : page.objects()) {
    std::vector<std::byte>& bytes = joined[piece.serial / serials_per_slot];
    bytes.insert(bytes.end(), piece.bytes.begin(), piece.bytes.end());
  }
  std::map<CheckOutSlot, CheckedOut> found;
  for (const auto& [slot, bytes] : joined) found[slot] = decode<CheckedOut>(Bytes(bytes));
  return found;
}

}  // namespace strake::core
