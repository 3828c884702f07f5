#pragma once
#include "cluster/catch_up_pace.hpp"
#include "cluster/host.hpp"
#include "cluster/peers.hpp"
#include "cluster/settings.hpp"
#include "store/replica/replica.hpp"

namespace strake::cluster {

// Work for the disk, on the host's threads.
class Jobs {
 public:
  // Held by whoever starts a job, which is not told of its end once this has gone.
  using Owner = std::shared_ptr<void>;
  [[nodiscard]] static Owner new_owner() { return std::make_shared<bool>(); }

  // `after` follows the end of every job.
  Jobs(Host& host, std::function<void(Time)> after) : host_(host), after_(std::move(after)) {}

  // Gives `done` what `job` returns.
  template <class Job, class Done>
  void run(const Owner& owner, Job job, Done done) {
    ++running_;
    const auto result = std::make_shared<std::invoke_result_t<Job>>();
    host_.defer([result, job = std::move(job)] { *result = job(); },
                [this, result, owner = std::weak_ptr(owner), done = std::move(done)](Time now) {
                  --running_;
                  if (!owner.expired()) done(std::move(*result), now);
                  after_(now);
                });
  }
  [[nodiscard]] bool idle() const { return running_ == 0; }

 private:
  Host& host_;
  std::function<void(Time)> after_;
  std::size_t running_ = 0;
};

// What the parts of one member share.
struct Parts {
  const Settings settings;
  Host& host;
  Register& the_register;
  Jobs jobs;
  CatchUpPace pace;
  Membership membership;  // Any part may change it, and the member then saves it.
  Membership saved = membership;
  bool saving = false;
  Peers peers{settings};
  Founding founding;
  Voter voter;
  Registered registered;  // The latest that it has seen in that founding.
  Term term;              // The highest that it knows of.
  Time register_heard = Time::min();
  // When a swap last was long overdue, though reads were answered.
  Time write_refused = Time::min();

  [[nodiscard]] const Name& name() const { return membership.name; }
  [[nodiscard]] const Configuration& configuration() const { return registered.configuration; }
  [[nodiscard]] bool has_read_register() const { return registered.revision != 0; }
  [[nodiscard]] bool is_seated() const { return voter.seated && voter.founding == founding; }
  [[nodiscard]] bool is_saved() const { return !saving && saved == membership; }
  [[nodiscard]] bool is_member(const Name& who) const {
    return std::ranges::count(membership.members, who, &Address::name) > 0;
  }
  // The other members that have been heard lately, and for whose report `holds`.
  template <class Holds>
  [[nodiscard]] Names others(Time now, Holds holds) const {
    Names found;
    for (const Address& member : membership.members) {
      if (peers.hears(member.name, now) && std::invoke(holds, peers[member.name].report)) {
        found.push_back(member.name);
      }
    }
    std::ranges::sort(found);
    return found;
  }
  [[nodiscard]] bool in_sync(const Name& who) const {
    return contains(configuration().in_sync, who);
  }
  [[nodiscard]] bool alone() const { return configuration().in_sync == Names{name()}; }
  // Never zero, which stands for none.
  [[nodiscard]] std::uint64_t draw_id() const { return host.random() | 1; }
};

// A compare-and-swap of the register whose outcome is unknown. A timeout, or reading the old value,
// does not show that it failed: only a later revision settles it.
class Swap {
 public:
  Swap(const Parts& parts, Configuration next, Time now)
      : expected_(parts.registered.revision), next_(std::move(next)), began_(now), due_(now) {}

  void send_if_due(Parts& parts, Time now) {
    if (now < due_) return;
    if (now >= due_ + parts.settings.register_patience) began_ = now;  // It had been left alone.
    if (parts.register_heard >= began_ + parts.settings.register_patience) {
      parts.write_refused = parts.register_heard;
    }
    due_ = now + parts.settings.register_retry;
    parts.the_register.compare_and_swap(expected_, next_);
    if (now < began_ + 2 * parts.settings.register_retry || !parts.is_seated()) return;
    for (const Name& other : parts.others(now, &Report::seated)) {
      parts.host.send(other, SwapWanted{parts.founding, expected_, next_});
    }
  }
  [[nodiscard]] bool settled_by(const Registered& registered) const {
    return registered.revision > expected_;
  }
  [[nodiscard]] const Configuration& next() const { return next_; }
  [[nodiscard]] Time began() const { return began_; }

 private:
  Revision expected_;
  Configuration next_;
  Time began_;
  Time due_;
};

}  // namespace strake::cluster
