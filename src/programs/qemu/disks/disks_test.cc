#include "programs/qemu/disks/disks.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;
using testing::SizeIs;

class DisksTest : public testing::Test {
 protected:
  ~DisksTest() override { fs::remove_all(folder); }

  void write(const std::string& name, const std::string& text) const {
    fs::create_directories((folder / name).parent_path());
    std::ofstream(folder / name) << text << '\n';
  }

  void swap() const {
    fs::rename(folder / "a", folder / "aside");
    fs::rename(folder / "b", folder / "a");
    fs::rename(folder / "aside", folder / "b");
  }

  std::vector<std::string> find_strangers(const Description& offered) const {
    const Description received = Description::parse(offered.text()).value();
    return Disks::open(received.live).value().find_strangers(received, vm, Generation(1), folder);
  }

  const VmId vm{"vm"};
  const fs::path folder = fs::path(testing::TempDir()) / fmt::format("ferry-disks-{}", ::getpid());
};

TEST_F(DisksTest, ADiskCannotPassForItsBackingFile) {
  write("a", "");
  write("b", "");
  const Description offered{fmt::format(R"(<domain><devices><disk><source file='{0}/a'/>
      <backingStore><source file='{0}/b'/></backingStore><target dev='vda'/></disk></devices></domain>)",
                                        folder.string())};
  const Disks source = Disks::open(offered.live).value();
  ASSERT_TRUE(source.mark(vm, Generation(1), ::getpid()));
  EXPECT_THAT(find_strangers(offered), IsEmpty());
  swap();
  EXPECT_THAT(find_strangers(offered), SizeIs(2));
}

// The devices are only looked at, and never opened.
TEST_F(DisksTest, ABlockDeviceIsKnownByItsIdentifierAndNotByItsName) {
  std::vector<fs::path> devices;
  for (const fs::directory_entry& entry : fs::directory_iterator("/dev")) {
    if (fs::is_block_file(entry.symlink_status())) devices.push_back(entry);
  }
  if (devices.size() < 2) GTEST_SKIP() << "this machine has no two block devices";
  const auto in_sysfs = [&](size_t index, const char* name) {
    const dev_t number = Sighting::of(devices[index]).device;
    return fmt::format("dev/block/{}:{}/{}", major(number), minor(number), name);
  };
  write(in_sysfs(0, "device/wwid"), "naa.1");
  fs::create_symlink(devices[0], folder / "a");
  fs::create_symlink(devices[1], folder / "b");
  Description offered{fmt::format(R"(<domain><devices>
      <disk><source dev='{0}/a'/><target dev='vda'/></disk>
      <disk><source dev='{0}/b'/><target dev='vdb'/></disk></devices></domain>)",
                                  folder.string())};
  EXPECT_FALSE(identify_block_devices(offered.live, folder));

  write(in_sysfs(1, "dm/uuid"), "mpath-2");
  offered.devices = identify_block_devices(offered.live, folder).value();
  const OpenedFiles opened{{"node", Sighting::of(folder / "a")}};
  EXPECT_THAT(find_strangers(offered), IsEmpty());
  EXPECT_TRUE(Disks::open(offered.live).value().check_opened(opened));
  swap();
  EXPECT_THAT(find_strangers(offered), SizeIs(2));
  EXPECT_FALSE(Disks::open(offered.live).value().check_opened(opened));
}

}  // namespace
}  // namespace ferry::qemu
