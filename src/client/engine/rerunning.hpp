#pragma once
#include <unistd.h>

#include <list>
#include <vector>

#include "engine/participant.hpp"

namespace strake::client {

// While it lives, its thread is running an update of `client` again. It must end on that thread.
class Participant::Rerunning {
 public:
  explicit Rerunning(Client& client)
      : place_(list().insert(list().end(), {getpid(), client.link_->thread(), &client})) {}
  Rerunning(const Rerunning&) = delete;
  Rerunning& operator=(const Rerunning&) = delete;
  ~Rerunning() { list().erase(place_); }

  // For the calling thread.
  [[nodiscard]] static std::vector<Client*> clients(Link::Thread thread) {
    std::vector<Client*> found;
    for (const auto& [process, runner, client] : list()) {
      if (runner == thread && process == getpid()) found.push_back(client);
    }
    return found;
  }

 private:
  struct Entry {
    pid_t process;  // A forked child must not touch its parent's clients.
    Link::Thread thread;
    Client* client;
  };
  // A link's threads may be coroutines, which share a list and end in any order.
  using List = std::list<Entry>;
  static List& list() {
    static thread_local List entries;
    return entries;
  }

  List::iterator place_;
};

}  // namespace strake::client
