#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>

#include <gmock/gmock.h>
#include <strake/errors.hpp>

#include "cluster/machines.hpp"
#include "etcd/node.hpp"
#include "etcd/register.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;

// One member of etcd, with no server.
struct EtcdMember {
  explicit EtcdMember(unsigned number) : address(member_at(number, {.port = ports.number()})) {}

  TempFolder home;
  ReservedPort ports{ports_of_a_member};
  cluster::Address address;
  etcd::Node node{home.path(), address, "secret"};
  std::optional<Process> process;
};

template <class Step>
[[nodiscard]] bool comes_to_work(Step step) {
  return eventually([&] {
    try {
      step();
      return true;
    } catch (const Unavailable&) {
      return false;
    }
  });
}

TEST(ClusterEtcd, AVoteThatWasJustGivenOutlastsACrashOfAllThree) {
  std::array<EtcdMember, 3> all{EtcdMember(1), EtcdMember(2), EtcdMember(3)};
  auto& [first, second, third] = all;
  first.node.found({.members = {first.address, second.address, third.address}});
  first.process.emplace(first.node.resume().command);
  etcd::Gateway to_first = first.node.gateway();
  for (EtcdMember* joiner : {&second, &third}) {
    ASSERT_TRUE(
        comes_to_work([&] { joiner->process.emplace(joiner->node.enrol(to_first).command); }));
    ASSERT_TRUE(comes_to_work([&] { joiner->node.promote(to_first); }));
  }

  for (const EtcdMember& member : all) member.process->signal(SIGSTOP);
  for (EtcdMember& member : all) member.process.reset();
  for (EtcdMember* back : {&second, &third}) back->process.emplace(back->node.resume().command);
  etcd::Gateway to_second = second.node.gateway();
  EXPECT_EQ(etcd::read_register(to_second, hang_time).members.size(), 3);
}

// As the service's unit has it, for the calling thread and what that starts.
void forbid_capset() {
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_capset, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{static_cast<unsigned short>(steps.size()), steps.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
}

TEST(ClusterEtcd, StartsWithoutTheCallsThatSystemdForbids) {
  const EtcdMember only(1);
  std::jthread([&] {
    forbid_capset();
    EXPECT_NO_THROW(only.node.found({.members = {only.address}}));
  }).join();
}

TEST(ClusterEtcd, OneThatHangsIsReportedAndJoinsAfresh) {
  Machines cluster;
  const Machine& machine = std::get<1>(cluster.by_role());
  const pid_t hung = machine.etcd_pid();
  kill(hung, SIGSTOP);
  EXPECT_TRUE(eventually([&] { return machine.has_logged("etcd takes no part"); }));
  cluster.await_health();
  EXPECT_NE(machine.etcd_pid(), hung);
  EXPECT_THAT(machine.log(), HasSubstr("etcd has no vote: etcd does not answer"));
}

TEST(ClusterEtcd, AMemberThatIsAloneLogsWhatItWaitsFor) {
  Machines cluster;
  for (Machine& machine : cluster.all()) machine.kill();
  Machine& alone = cluster.all().front();
  alone.start();
  EXPECT_TRUE(eventually([&] { return alone.has_logged("waiting for the register to answer"); }));
}

}  // namespace
}  // namespace strake::test
