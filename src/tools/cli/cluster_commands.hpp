#pragma once
#include <thread>

#include "runtime/cluster/contact.hpp"

// The commands for a cluster that is running. See member_commands.hpp for those that make and
// unmake its members.
namespace strake::cli {

void cluster_status(const server::Contact& contact, bool as_json);
// To the best standby, if `successor` is empty.
void switch_over(const server::Contact& contact, const std::string& successor);
// For every member that answers.
void vouch(const server::Contact& contact);

// Waits until some member serves and `is_done` is true of its status. Throws Unavailable.
cluster::Status await_primary(const server::Contact& contact, Duration patience,
                              const std::function<bool(const cluster::Status&)>& is_done = nullptr);

// Repeats the request for as long as the member refuses it with those words.
server::Overview ask_while(const server::Contact& contact, const cluster::Address& member,
                           const server::Greeting::Request& request, std::string_view excuse);

[[noreturn]] void report_no_member(const std::string& name);

[[noreturn]] void report_no_effect();

// Repeats `attempt` for as long as it throws Unavailable, unless that `is_hopeless`.
template <class Attempt>
auto retry_for(Duration patience, const Attempt& attempt,
               const std::function<bool()>& is_hopeless = nullptr) {
  for (const Time deadline = LeaseClock::now() + patience;;
       std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    try {
      return attempt();
    } catch (const Unavailable&) {
      if (LeaseClock::now() > deadline || (is_hopeless && is_hopeless())) throw;
    }
  }
}

}  // namespace strake::cli
