#include "bench/floor/channel.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <stdexcept>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "bench/floor/wire.hpp"

namespace strake::bench::floor {

std::span<std::byte> Frame::extend(std::size_t bytes) {
  size_ += bytes;
  memory_.resize(std::max(memory_.size(), head_bytes + size_ + tag_bytes));
  return std::span(memory_).subspan(head_bytes + size_ - bytes, bytes);
}

int connect_to(const Address& address) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  tcp::socket socket(context);
  boost::asio::connect(socket, tcp::resolver(context).resolve(address.host, address.port));
  return socket.release();
}

Channel::Cipher::Cipher(bool seals) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  constexpr std::array<unsigned char, 16> key{};
  if (!context_ || EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(),
                                     nullptr, seals ? 1 : 0) != 1) {
    throw std::runtime_error("OpenSSL has no AES-GCM");
  }
}

void Channel::Cipher::transform(std::span<std::byte> body) {
  ++nonce_[0];
  EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr,
                    reinterpret_cast<const unsigned char*>(nonce_.data()), -1);
  auto* bytes = reinterpret_cast<unsigned char*>(body.data());
  int size = static_cast<int>(body.size());
  EVP_CipherUpdate(context_.get(), bytes, &size, bytes, size);
}

bool Channel::Cipher::finish() {
  int size = 0;
  return EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1;
}

void Channel::Cipher::seal(std::span<std::byte> body, std::byte* tag) {
  transform(body);
  if (!finish()) throw std::runtime_error("a message could not be encrypted");
  EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, Frame::tag_bytes, tag);
}

void Channel::Cipher::open(std::span<std::byte> body, std::byte* tag) {
  transform(body);
  EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, Frame::tag_bytes, tag);
  if (!finish()) throw std::runtime_error("the other end does not speak the floor's protocol");
}

Channel::Channel(int socket) : socket_(socket) {
  const int on = 1;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  const int room = 2 * largest_reply;  // So that sending a reply never waits.
  setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
}

Channel::~Channel() { close(socket_); }

void Channel::send(Frame& frame) {
  const std::span body = std::span(frame.memory_).subspan(Frame::head_bytes, frame.size_);
  store(frame.memory_.data(), std::uint64_t{body.size()});
  out_.seal(body, body.data() + body.size());
  for (Bytes rest(frame.memory_.data(), Frame::head_bytes + body.size() + Frame::tag_bytes);
       !rest.empty();) {
    const ssize_t sent = ::send(socket_, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent < 0) throw std::runtime_error("the floor's connection has closed");
    rest = rest.subspan(sent);
  }
}

bool Channel::receive(Frame& frame) {
  std::vector<std::byte>& memory = frame.memory_;
  const ssize_t got = recv(socket_, memory.data(), memory.size(), 0);
  if (got <= 0) throw std::runtime_error("the floor's connection has closed");
  Bytes message(memory.data(), got);
  const bool resumes = !unfinished_.empty();
  if (resumes) {
    unfinished_.insert(unfinished_.end(), message.begin(), message.end());
    message = unfinished_;
  }

  const auto size = message.size() < Frame::head_bytes ? 0 : load<std::uint64_t>(message.data());
  if (size > largest_request) {
    throw std::runtime_error("the other end does not speak the floor's protocol");
  }
  if (message.size() < Frame::head_bytes + size + Frame::tag_bytes) {
    if (!resumes) unfinished_.assign(message.begin(), message.end());
    return false;
  }
  frame.clear();
  const std::span body = frame.extend(size);
  if (resumes) {
    std::copy_n(unfinished_.begin(), Frame::head_bytes + size + Frame::tag_bytes, memory.begin());
    unfinished_.clear();
  }
  in_.open(body, body.data() + size);
  return true;
}

}  // namespace strake::bench::floor
