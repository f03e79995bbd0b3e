#include "programs/agent/vm_processes.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "wire/census.h"

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

// The kernel's files are made up, on a file system that counts a folder's links as proc does.
class VmProcessesTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = "/dev/shm/ferry-processes-XXXXXX";
    ASSERT_NE(::mkdtemp(name.data()), nullptr);
    root = name;
    start("self", "ferry-agent");
  }
  void TearDown() override { fs::remove_all(root); }

  void start(const std::string& pid, std::string words) const {
    std::ranges::replace(words, ' ', '\0');
    const fs::path process = root / "proc" / pid;
    ASSERT_TRUE(write_file(process / "cmdline", words + '\0', Readers::kOwner));
    for (const char* each : {"task/1", "task/2", "net/unix"})
      fs::create_directories(process / each);
  }

  std::vector<std::string> names_after(const VmProcesses& found) {
    found.add_to(census, {"guest"});
    std::vector<std::string> names;
    for (const wire::Census::Domain& domain : census.domains()) names.push_back(domain.name());
    return names;
  }

  fs::path root;
  wire::Census census;
};

TEST_F(VmProcessesTest, EachVmThatLibvirtDoesNotListIsAdded) {
  census.add_domains()->set_name("a,b");
  start("10", "/usr/bin/qemu-system-x86_64 -name guest=a,,b,debug-threads=on");
  start("11", "/usr/bin/qemu-system-x86_64 -name guest=guest,debug-threads=on");
  start("12", "/usr/bin/qemu-system-x86_64 -S -machine none,accel=kvm:tcg");
  start("13", "qemu-img convert");
  start("14", "/usr/libexec/qemu-kvm -name guest");
  EXPECT_THAT(names_after(VmProcesses::find(root, false)), ElementsAre("a,b", "qemu-kvm[14]"));
}

TEST_F(VmProcessesTest, OnlyTheUntouchedRamOfDomainsOutsideFerryIsCounted) {
  for (const std::string number : {"10", "11"}) {
    start(number, "qemu-system-x86_64 -name guest=" + number);
    ASSERT_TRUE(
        write_file(root / "proc" / number / "status",
                   "Name:\tqemu\nRssAnon:\t  40 kB\nRssFile:\t 400 kB\nHugetlbPages:\t 80 kB\n",
                   Readers::kOwner));
    wire::Census::Domain& domain = *census.add_domains();
    domain.set_name(number);
    domain.set_pages(1000);
    domain.set_under_ferry(number == "11");
  }
  EXPECT_EQ(VmProcesses::find(root, false).count_untouched_pages(census), 970);
}

TEST_F(VmProcessesTest, SoIsThatOfAVmWhichNoLibvirtLists) {
  ASSERT_TRUE(write_file(root / "proc/10/root/vm.conf", R"(# size = "1M"
      [memory]
        size = "896M"
      [object "more"]
        size = "128M"
      [device "dimm"]
        memdev = "more")",
                         Readers::kOwner));
  for (const auto& [words, mib] :
       {std::pair("qemu -m 512", 512),
        {"qemu -m 1.5G", 1536},
        {"qemu -m slots=2,size=8192k", 8},
        {"qemu -m -1e99", 64},
        {"firecracker", 64},
        {"qemu", 128},
        {"qemu --m 256,slots=2", 256},
        {"qemu -m 256 -m 512 -m slots=2", 512},
        {"qemu -machine pc -M memory.size=896M", 896},
        {"qemu -readconfig /vm.conf", 1024},
        {"qemu -readconfig /hidden.conf", 2048},
        {"qemu -object memory-backend-ram,id=a,size=1G", 1024},
        {R"(qemu -m 64 -object {"id":"a","size":2097152} -device pc-dimm,memdev=a)", 66},
        {"qemu -m 512 -mon chardev=ferry,mode=control", 0}}) {
    start("10", words);
    ASSERT_TRUE(write_file(root / "proc/10/status",
                           "\nVmSize:\t2097152 kB\nVmData:\t65536 kB\nRssAnon:\t1024 kB\n",
                           Readers::kOwner));
    const VmProcesses found = VmProcesses::find(root, false);
    census.Clear();
    EXPECT_EQ(found.count_untouched_pages(census), std::max(mib - 1, 0) * 256) << words;
    found.add_to(census, {});
    EXPECT_EQ(wire::pages_of(census), mib * 256) << words;
  }
}

TEST_F(VmProcessesTest, OneThatEndedBeforeLibvirtAnsweredIsNot) {
  start("10", "qemu-system-x86_64 -name guest=web");
  const VmProcesses found = VmProcesses::find(root, false);
  fs::remove(root / "proc/10/task/2");
  EXPECT_THAT(names_after(found), ElementsAre());
}

TEST_F(VmProcessesTest, AnotherNetworksVmCountsUnlessThatIsAnotherHost) {
  start("10", "firecracker");
  EXPECT_THAT(names_after(VmProcesses::find(root, true)), ElementsAre());
  EXPECT_THAT(names_after(VmProcesses::find(root, false)), ElementsAre("firecracker[10]"));
}

TEST_F(VmProcessesTest, AnUnknownUserOfKvmLeavesADoubt) {
  for (const std::string users : {"0\n", "2\n"}) {
    ASSERT_TRUE(write_file(root / "sys/module/kvm_amd/refcnt", users, Readers::kOwner));
    VmProcesses::find(root, false).add_to(census, {});
    EXPECT_EQ(wire::is_clear(census), users == "0\n");
  }
}

TEST_F(VmProcessesTest, SoDoProcessesThatCannotBeListed) {
  VmProcesses::find(root / "nowhere", false).add_to(census, {});
  EXPECT_FALSE(wire::is_clear(census));
}

}  // namespace
}  // namespace ferry::agent
