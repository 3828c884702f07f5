#include <sys/socket.h>

#include <thread>

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "net/channel.hpp"
#include "net/crypto.hpp"
#include "tls/server_tls.hpp"

namespace strake::net {
namespace {

using asio::ip::tcp;

void count_key_updates(int sent, int /*version*/, int type, const void* message,
                       std::size_t /*size*/, SSL* /*connection*/, void* count) {
  if (sent == 0 && type == SSL3_RT_HANDSHAKE &&
      *static_cast<const unsigned char*>(message) == SSL3_MT_KEY_UPDATE) {
    ++*static_cast<int*>(count);
  }
}

OpenSslPointer<SSL> plain_openssl(bool accepts) {
  const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  OpenSslPointer<SSL> peer(SSL_new(context.get()), SSL_free);
  if (!accepts) {
    SSL_set_connect_state(peer.get());
    return peer;
  }
  const auto key = load_key(random_hex(key_bytes));
  const OpenSslPointer<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  EXPECT_EQ(SSL_use_cert_and_key(peer.get(), certificate.get(), key.get(), nullptr, 1), 1);
  SSL_set_accept_state(peer.get());
  return peer;
}

// A channel sends frames to plain OpenSSL, which sends them all back, with a new key for each of
// the first `peers_updates` records. Says how often the channel updated its own.
int updates_while_echoed(TlsContext tls, bool peer_accepts, int peers_updates) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Socket socket(context);
  socket.connect(acceptor.local_endpoint());
  const int descriptor = socket.native_handle();
  tcp::socket accepted = acceptor.accept();

  int updates = 0;
  std::jthread echo([&] {
    const auto peer = plain_openssl(peer_accepts);
    SSL_set_fd(peer.get(), accepted.native_handle());
    SSL_set_msg_callback(peer.get(), count_key_updates);
    SSL_set_msg_callback_arg(peer.get(), &updates);
    std::array<char, 16 << 10> record{};
    for (int size = 0; (size = SSL_read(peer.get(), record.data(), record.size())) > 0;) {
      if (peers_updates-- > 0) SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      SSL_write(peer.get(), record.data(), size);
    }
    SSL_set_quiet_shutdown(peer.get(), 1);
  });

  tls.records_per_key = 10;
  Channel channel(tls, std::move(socket));
  while (!channel.handshake()) std::this_thread::yield();
  for (int i = 0; i < 100; ++i) {
    const std::string frame(i % 2 == 0 ? 10 : 40'000, static_cast<char>(i));  // 1 or 3 records.
    channel.queue(Buffer::copy(std::as_bytes(std::span(frame))));
    std::optional<Buffer> echoed;
    while (!(echoed = channel.receive(frame.size()))) channel.flush();
    EXPECT_TRUE(std::ranges::equal(echoed->bytes(), std::as_bytes(std::span(frame))));
  }
  shutdown(descriptor, SHUT_WR);
  echo.join();
  return updates;
}

TEST(Tls, KeysAreUpdatedBeforeTheyWearOut) {
  EXPECT_THAT(updates_while_echoed(TlsContext::client(), true, 1000),
              testing::AllOf(testing::Ge(19), testing::Le(25)));
}

// The server takes more than eight updates in a second for an attack.
TEST(Tls, AServersKeysAreUpdatedBeforeTheyWearOut) {
  EXPECT_THAT(updates_while_echoed(server::server_tls(random_hex(key_bytes)), false, 8),
              testing::AllOf(testing::Ge(19), testing::Le(25)));
}

TEST(Tls, MessagesOfAnySizeFollowTheQueuedFramesInOrder) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Socket near(context);
  Socket far(context);
  near.connect(acceptor.local_endpoint());
  acceptor.accept(far);
  Channel client(TlsContext::client(), std::move(near));
  Channel server(server::server_tls(random_hex(key_bytes)), std::move(far));
  for (bool done = false; !done;) {
    const bool client_done = client.handshake();
    done = server.handshake() && client_done;
  }

  const auto next_text = [&] {
    std::optional<Buffer> frame;
    while (!(frame = client.receive(4 * Channel::slice))) server.flush();
    return decode<std::string>(frame->bytes());
  };
  for (const std::size_t queued : {0, 10, 16'370, 16'380, 65'520, 65'530, 100'000}) {
    for (const std::size_t sent : {0, 16'376, 49'150, 65'510, 65'520, 65'528, 65'529, 200'000}) {
      const std::string first(queued, 'q');
      const std::string second(sent, 's');
      if (queued > 0) server.queue(encode(first));
      server.send(second);
      ASSERT_TRUE(queued == 0 || next_text() == first) << queued << ", " << sent;
      ASSERT_TRUE(next_text() == second) << queued << ", " << sent;
    }
  }
}

}  // namespace
}  // namespace strake::net
