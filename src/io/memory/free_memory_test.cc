#include "io/memory/free_memory.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/files.h"

namespace ferry::memory {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;

class FreeMemory : public ::testing::Test {
 protected:
  FreeMemory() {
    put("proc/meminfo", "MemTotal:  1000 kB\nMemFree:  1 kB\nMemAvailable:  600 kB\n");
  }
  ~FreeMemory() override { std::filesystem::remove_all(root); }

  void put(const std::string& file, std::string_view text) {
    ASSERT_TRUE(write_file(root / file, text, Readers::kOwner));
  }
  static auto machine() { return FieldsAre("the machine", 1024000, 614400); }

  const std::filesystem::path root = ::testing::TempDir() + "limits" + std::to_string(::getpid());
};

TEST_F(FreeMemory, EveryLimitedCgroupAboveUsCountsAndItsPageCacheIsFree) {
  put("proc/self/cgroup", "0::/a/b/c\n");
  put("sys/fs/cgroup/a/b/c/memory.max", "max\n");
  put("sys/fs/cgroup/a/b/memory.high", "500\n");
  put("sys/fs/cgroup/a/b/memory.current", "600\n");
  put("sys/fs/cgroup/a/memory.max", "9000\n");
  put("sys/fs/cgroup/a/memory.current", "8000\n");
  put("sys/fs/cgroup/a/memory.stat",
      "file 7000\nshmem 4000\ninactive_file 2000\nactive_file 1000\n");
  EXPECT_THAT(read_limits(root).value(),
              ElementsAre(machine(), FieldsAre("the cgroup /a/b", 500, 0),
                          FieldsAre("the cgroup /a", 9000, 4000)));
}

TEST_F(FreeMemory, AContainersLimitOfVersionOneIsAtTheRootOfItsMount) {
  put("proc/self/cgroup", "5:cpu:/other\n4:memory:/outside/name\n0::/\n");
  put("sys/fs/cgroup/memory/memory.limit_in_bytes", "9000\n");
  put("sys/fs/cgroup/memory/memory.usage_in_bytes", "8000\n");
  put("sys/fs/cgroup/memory/memory.stat", "inactive_file 1\ntotal_inactive_file 2000\n");
  EXPECT_THAT(read_limits(root).value(),
              ElementsAre(machine(), FieldsAre("the cgroup /", 9000, 3000)));
  put("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  EXPECT_THAT(read_limits(root).value(), ElementsAre(machine()));
}

TEST_F(FreeMemory, AFileThatCannotBeReadIsNotTakenForPlenty) {
  put("proc/self/cgroup", "0::/\n");
  put("sys/fs/cgroup/memory.max", "9000\n");
  put("sys/fs/cgroup/memory.current", "8000\n");
  for (const char* file : {"proc/meminfo", "proc/self/cgroup", "sys/fs/cgroup/memory.max",
                           "sys/fs/cgroup/memory.current"}) {
    ASSERT_TRUE(read_limits(root));
    std::filesystem::rename(root / file, root / "aside");
    std::filesystem::create_directory(root / file);
    EXPECT_FALSE(read_limits(root)) << file;
    std::filesystem::remove(root / file);
    std::filesystem::rename(root / "aside", root / file);
  }
}

TEST_F(FreeMemory, KillsAreCounted) {
  put("proc/vmstat", "drop_slab 1\noom_kill 7\n");
  EXPECT_EQ(count_oom_kills(root), 7);
}

}  // namespace
}  // namespace ferry::memory
