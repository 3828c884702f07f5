#include "steps.hpp"

#include <fmt/core.h>

namespace failover {
namespace {

std::string names(unsigned set) {
  std::string text;
  for (int i = 0; i < members; ++i) {
    if (has(set, i)) text += static_cast<char>('A' + i);
  }
  return text;
}

// Lists the steps of one member.
class StepList {
 public:
  StepList(const Options& options, int member, std::vector<Step>& steps)
      : options_(options), member_(member), steps_(steps) {}

  void add_own() {
    add("restarts", &Cluster::restart);
    add("appends a record", &Cluster::append);
    add("loses etcd's files, and founds an etcd of one", &Cluster::found_etcd_alone);
    add("gives up its voter", &Cluster::leave_needlessly);
    add("stops cleanly, with a grant", &Cluster::stop_alone);
    if (options_.dissolve) {
      add("is found serving by `dissolve`", &Cluster::begin_dissolving);
      add("stops as the survivor", &Cluster::retire_survivor);
      add("serves as a single server", &Cluster::serve_singly);
      add("gives up dissolving", &Cluster::give_up_dissolving);
    }
    add("starts on an empty disk", &Cluster::put_back, -1, Stage::joined);
    const std::array stages{"outside", "discarded", "unstarted", "alone",
                            "joined",  "first",     "formed"};
    const int earliest = static_cast<int>(options_.start == Start::three ? Stage::formed : Stage{});
    for (int record = 0; record < initial_records + options_.records; ++record) {
      for (int stage = earliest; stage < std::ssize(stages); ++stage) {
        add(fmt::format("starts on an old disk: up to record {}, {}", record, stages[stage]),
            &Cluster::put_back, record, static_cast<Stage>(stage));
      }
    }
  }

  void add_with(int other) {
    const std::string name = names(bit(other));
    add("follows " + name, &Cluster::follow, other);
    add("gives up its store for a copy from " + name, &Cluster::give_up_store, other);
    add("joins through " + name, &Cluster::join, other);
    add("seals " + name, &Cluster::seal, other);
    add("accepts the founding of " + name, &Cluster::accept, other);
    add("confirms the founding of " + name, &Cluster::confirm, other);
    if (options_.dissolve) add("retires for " + name, &Cluster::retire_standby, other);
  }

  void add_through(Quorum quorum) {
    const std::string both = ", through voters " + names(bit(quorum.leader) | bit(quorum.follower));
    add("reads the register" + both, &Cluster::read_register, quorum);
    add("rejoins etcd" + both, &Cluster::rejoin_etcd, quorum);
    for (const bool whole : {true, false}) {
      if (!whole && quorum.leader == quorum.follower) continue;
      const std::string how = whole ? both : ", which reaches only " + names(bit(quorum.leader));
      add("takes over" + how, &Cluster::take_over, quorum, whole);
      for (Set next = 1; next <= everyone; ++next) {
        if (!has(next, member_) || count(next) < 2) continue;
        add("changes S to " + names(next) + how, &Cluster::change_set, next, quorum, whole);
      }
    }
  }

  void add_foundings(Set invited) {
    for (int number = 1; number <= options_.foundings; ++number) {
      const std::string text = fmt::format("proposes founding {} to {}", number, names(invited));
      add(text, &Cluster::propose, number, invited, false);
      if (invited == everyone && options_.start == Start::three) continue;  // It would add nothing.
      add(text + ", vouched for", &Cluster::propose, number, invited, true);
    }
  }

 private:
  template <class Method, class... Arguments>
  void add(const std::string& text, Method method, Arguments... arguments) {
    steps_.push_back({names(bit(member_)) + " " + text, [=, i = member_](Cluster& cluster) {
                        return (cluster.*method)(i, arguments...);
                      }});
  }

  const Options& options_;
  int member_;
  std::vector<Step>& steps_;
};

}  // namespace

std::vector<Step> all_steps(const Options& options) {
  const bool may_be_sole = options.start != Start::three || !options.rules.vouch_for_two ||
                           !options.rules.never_found_alone;
  std::vector<Step> steps;
  for (int i = 0; i < members; ++i) {
    StepList list(options, i, steps);
    list.add_own();
    for (int j = 0; j < members; ++j) {
      if (j != i) list.add_with(j);
      for (int k = 0; k < members; ++k) {
        if (j != k || may_be_sole) list.add_through({j, k});
      }
    }
    for (Set invited = 1; invited <= everyone; ++invited) {
      if (has(invited, i)) list.add_foundings(invited);
    }
  }
  for (const std::string& text : options.omitted) {
    std::erase_if(steps,
                  [&](const Step& step) { return step.text.find(text) != std::string::npos; });
  }
  return steps;
}

}  // namespace failover
