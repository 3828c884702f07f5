#include "runtime/cpu_plan.hpp"

#include <gmock/gmock.h>

#include "support/process.hpp"

namespace strake::test {
namespace {

TEST(CpuPlans, M5HaveAWorkerForEachCpuThatTheQuotaAllows) {
  EXPECT_EQ(server::plan_workers(3, SIZE_MAX), 3);
  EXPECT_EQ(server::plan_workers(0, SIZE_MAX), 1);
  for (const std::size_t quota : {1, 2, 8}) EXPECT_EQ(server::plan_workers(64, quota), quota);
}

TEST(CpuQuota, M5IsTheLeastOfTheCgroupAndThoseAboveIt) {
  const TempFolder root;
  const auto put = [&](const char* file, const char* text) {
    std::filesystem::create_directories((root.path() / file).parent_path());
    write_file(root.path() / file, text);
  };
  EXPECT_EQ(server::cpu_quota(root.path()), SIZE_MAX);
  put("proc/self/cgroup", "0::/yard/strake\n");
  put("sys/fs/cgroup/yard/strake/cpu.max", "max 100000\n");
  EXPECT_EQ(server::cpu_quota(root.path()), SIZE_MAX);
  put("sys/fs/cgroup/yard/cpu.max", "250000 100000\n");
  EXPECT_EQ(server::cpu_quota(root.path()), 3);

  put("proc/self/cgroup", "5:cpuset:/\n4:cpu,cpuacct:/old\n");
  put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  put("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_quota_us", "100000\n");
  put("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_period_us", "50000\n");
  EXPECT_EQ(server::cpu_quota(root.path()), 2);
}

}  // namespace
}  // namespace strake::test
