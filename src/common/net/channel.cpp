#include "net/channel.hpp"

#include <fmt/core.h>

#include "base/codec.hpp"
#include "net/sockets.hpp"

namespace strake::net {
namespace {

// How long the other end may leave the last data unacknowledged, or its window shut, after a close.
// Before that the lease decides, since a slow relay may keep its window shut for minutes.
constexpr std::chrono::seconds stall_limit(30);
// Room for the headers and tags of one slice's records.
constexpr std::size_t sealing_overhead = 256;
// Enough for all but bulk frames.
constexpr std::size_t first_room = std::size_t{320} << 10;
constexpr std::size_t room_growth = 8;
constexpr int length_bits = 30;
static_assert(limits::server_frame < 1U << length_bits);

}  // namespace

Channel::Channel(const TlsContext& tls, Socket socket)
    : socket_(std::move(socket)),
      descriptor_(static_cast<int>(socket_.native_handle())),
      tls_(tls.open(*this)),
      records_per_key_(tls.records_per_key) {
  sockets::prepare(descriptor_);
}

Channel::~Channel() {
  if (withdrawn_ || socket_.is_open()) sockets::limit_stall(descriptor_, stall_limit);
  if (withdrawn_) sockets::close(descriptor_);
}

std::size_t Channel::pull(std::span<std::byte> room) noexcept {
  if (std::exchange(has_read_, true)) return 0;
  const sockets::Transfer got =
      sockets::receive(descriptor_, reinterpret_cast<char*>(room.data()), room.size());
  drained_ = got.size < room.size();
  bytes_read_ += got.size;
  if (got.ended) read_error_ = got.error;
  return got.size;
}

bool Channel::push(Bytes bytes) noexcept try {
  const auto* from = reinterpret_cast<const char*>(bytes.data());
  // If this fails, so will write_sealed().
  const std::size_t sent =
      lone_record_ && sealed_.empty() ? sockets::send(descriptor_, from, bytes.size()).size : 0;
  sealed_.insert(sealed_.end(), from + sent, from + bytes.size());
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

void Channel::probe_silence(bool wanted) const { sockets::probe_silence(descriptor_, wanted); }

void Channel::limit_unsent(int bytes) const { sockets::limit_unsent(descriptor_, bytes); }

bool Channel::handshake() try {
  const bool done = tls_->handshake();
  flush();  // A new socket has room for all of a handshake.
  if (!done) end_turn();
  return done;
} catch (const Disconnected&) {
  flush();  // An alert tells the other end why.
  throw;
}

std::optional<Buffer> Channel::receive(std::size_t limit) {
  auto frame = receive_frame(limit);
  if (!frame) return std::nullopt;
  if (frame->kind != protocol::Frame::Kind::message) throw Malformed("it is not a whole message");
  return std::move(frame->bytes);
}

std::optional<protocol::Frame> Channel::receive_frame(std::size_t limit) {
  if (body_ == nullptr && !fill(header_)) return std::nullopt;
  const auto header = load<std::uint32_t>(header_.data());
  const auto kind = static_cast<protocol::Frame::Kind>(header >> length_bits);
  const std::size_t size = header & ((1U << length_bits) - 1);
  if (kind > protocol::Frame::Kind::heartbeat) throw Malformed("it is of an unknown kind");
  if (size > limit) {
    throw Malformed(fmt::format("it has {} bytes, and the limit is {}", size, limit));
  }
  do {
    if (body_ == nullptr || filled_ == room_) make_room(size);
    if (!fill({body_.get(), room_})) return std::nullopt;
  } while (filled_ < size);
  filled_ = 0;
  const Bytes body(body_.get(), size);
  return protocol::Frame{{std::exchange(body_, nullptr), body}, kind};
}

bool Channel::trickled(Time now) {
  // TLS gives nothing of a record until it has all of it.
  return trickle_.note(bytes_read_, body_ != nullptr || tls_->has_pending(), now);
}

// Memory follows the bytes that have come, not the size that the other end claims.
void Channel::make_room(std::size_t size) {
  if (body_ == nullptr) filled_ = 0;
  room_ = std::min(size, std::max(first_room, room_growth * filled_));
  auto larger = std::make_shared_for_overwrite<std::byte[]>(room_);
  std::copy_n(body_.get(), filled_, larger.get());
  body_ = std::move(larger);
}

bool Channel::fill(std::span<std::byte> part) {
  while (filled_ < part.size()) {
    // Asking the library in vain would cost about as much as a small message does.
    const bool may_have_more = !has_read_ || tls_->has_pending();
    const std::size_t size = may_have_more ? tls_->read(part.subspan(filled_)) : 0;
    if (size == 0) {
      end_turn();
      return false;
    }
    filled_ += size;
  }
  return true;
}

// The session needs more than this turn's read gave.
void Channel::end_turn() {
  if (read_error_ == 0) throw Disconnected("the other end closed it");
  if (read_error_) throw Disconnected(sockets::describe(*read_error_));
  has_read_ = false;
}

void Channel::queue(protocol::Frame frame) {
  if (!can_send_) return;
  backlog_ += frame.bytes.size();
  queued_.push_back(std::move(frame));
}

Channel::Flow Channel::flush() noexcept {
  try {
    if (sealed_.empty() && !queued_.empty()) seal_queued();
  } catch (const std::exception&) {
    abandon_output();
  }
  return write_sealed();
}

std::uint32_t Channel::header_for(protocol::Frame::Kind kind, std::size_t size) {
  return static_cast<std::uint32_t>(static_cast<std::size_t>(kind) << length_bits | size);
}

Channel::Flow Channel::write_sealed() {
  if (!can_send_) return Flow::idle;
  if (!sealed_.empty()) {
    const sockets::Transfer taken =
        sockets::send(descriptor_, sealed_.data() + sent_, sealed_.size() - sent_);
    if (taken.ended) {
      abandon_output();
      return Flow::idle;
    }
    sent_ += taken.size;
    if (sent_ < sealed_.size()) return Flow::blocked;
    sealed_ = std::vector<char>();
    sent_ = 0;
  }
  return queued_.empty() ? Flow::idle : Flow::more;
}

std::size_t Channel::take_queued(std::span<std::byte> plain) {
  std::size_t size = 0;
  auto frame = queued_.begin();
  while (frame != queued_.end() && size + header_.size() < plain.size()) {
    const Bytes rest = frame->bytes.bytes().subspan(taken_);
    if (taken_ == 0) {
      store(plain.data() + size, header_for(frame->kind, rest.size()));
      size += header_.size();
    }
    const Bytes piece = rest.first(std::min(rest.size(), plain.size() - size));
    copy_bytes(piece, plain.data() + size);
    size += piece.size();
    backlog_ -= piece.size();
    taken_ += piece.size();
    if (piece.size() == rest.size()) {
      ++frame;
      taken_ = 0;
    }
  }
  queued_.erase(queued_.begin(), frame);
  return size;
}

// Encrypts a slice of the queue. Small frames share a record, and so a system call. The rest of a
// large one is encrypted from where it lies.
void Channel::seal_queued() {
  if (const Bytes rest = queued_.front().bytes.bytes().subspan(taken_);
      taken_ > 0 && rest.size() >= record) {
    const Buffer kept = queued_.front().bytes;  // A failure clears the queue.
    const Bytes piece = rest.first(std::min(rest.size(), slice));
    backlog_ -= piece.size();
    taken_ = piece.size() < rest.size() ? taken_ + piece.size() : 0;
    if (taken_ == 0) queued_.erase(queued_.begin());
    return seal(piece);
  }
  Plain plain(std::min(queued_bytes() + header_.size() + 1, slice), boost::container::default_init);
  seal({plain.data(), take_queued({plain.data(), plain.size()})});
}

void Channel::seal(Bytes plain) {
  if (!can_send_) return;
  const std::size_t records = (plain.size() + record - 1) / record;
  if (records_ += records; records_ > records_per_key_) {
    records_ = records;
    if (!tls_->update_key()) return abandon_output();
  }
  lone_record_ = records == 1;
  // At one size, the allocator gives a thread the block that is still in its cache.
  if (!lone_record_) sealed_.reserve(slice + sealing_overhead);
  const bool written = tls_->write(plain);
  lone_record_ = false;
  if (!written) abandon_output();
}

// What the other end has sent can still be read: it may say why it has gone.
void Channel::abandon_output() {
  if (!std::exchange(can_send_, false)) return;
  queued_.clear();
  backlog_ = 0;
  sockets::shut_down(descriptor_);
}

void Channel::move_to(asio::io_context& context) {
  std::ignore = withdraw();
  // Asio uses the family only to make addresses, which nobody asks a channel for.
  socket_ = Socket(context, asio::ip::tcp::v6(), descriptor_);
  withdrawn_ = false;
}

int Channel::withdraw() {
  withdrawn_ = true;
  return static_cast<int>(socket_.release());
}

void Channel::close() {
  abandon_output();
  if (socket_.is_open()) sockets::limit_stall(descriptor_, stall_limit);
  boost::system::error_code ignored;
  std::ignore = socket_.close(ignored);
}

}  // namespace strake::net
