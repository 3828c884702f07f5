#include "link/own_sockets.hpp"

#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

#include "base/containers.hpp"

namespace strake::net {
namespace {

// Nothing tells it when a socket is closed. It knows each by its inode too, and so leaves alone
// whatever has that number since.
class OwnSockets {
 public:
  // It is never destroyed, since static destructors may connect or fork.
  static OwnSockets& all() {
    static auto* const sockets = new OwnSockets;
    return *sockets;
  }

  void open(Socket& socket, const asio::ip::tcp& protocol) {
    const std::scoped_lock lock(mutex_);
    const int descriptor =
        ::socket(protocol.family(), protocol.type() | SOCK_CLOEXEC, protocol.protocol());
    if (descriptor < 0) return;
    boost::system::error_code error;
    if (socket.assign(protocol, descriptor, error)) {
      close(descriptor);
    } else {
      opened_[descriptor] = identity_of(descriptor);
    }
  }

 private:
  using Identity = std::optional<std::pair<dev_t, ino_t>>;

  OwnSockets() {
    if (pthread_atfork([] { all().mutex_.lock(); }, [] { all().mutex_.unlock(); },
                       [] { all().close_in_child(); }) != 0) {
      throw std::bad_alloc();
    }
  }

  static Identity identity_of(int descriptor) {
    struct stat status{};
    return fstat(descriptor, &status) == 0 ? Identity({status.st_dev, status.st_ino}) : Identity();
  }

  void close_in_child() {
    for (const auto& [descriptor, identity] : opened_) {
      if (identity && identity_of(descriptor) == identity) close(descriptor);
    }
    opened_.clear();
    mutex_.unlock();
  }

  std::mutex mutex_;  // Guards `opened_`, and is held during a fork.
  HashMap<int, Identity> opened_;
};

}  // namespace

void open_for_this_process(Socket& socket, const asio::ip::tcp& protocol) {
  OwnSockets::all().open(socket, protocol);
}

}  // namespace strake::net
