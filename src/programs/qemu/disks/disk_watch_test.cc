#include "programs/qemu/disks/disk_watch.h"

#include <gmock/gmock.h>

namespace ferry::qemu {
namespace {

using ::testing::HasSubstr;

TEST(DiskWatch, AFileThatIsGoneIsAnObjection) {
  const std::string xml =
      "<domain><devices><disk><source file='/absent.iso'/></disk></devices></domain>";
  DiskWatch watch;
  watch.look(xml, Time(100s));
  EXPECT_THAT(watch.look(xml, Time(103s)), HasSubstr("can't open /absent.iso"));
  EXPECT_EQ(watch.look("<domain/>", Time(104s)), "");
}

TEST(DiskWatch, AFileThatOnlyQemuKnowsIsNoneUntilThatHasLasted) {
  DiskWatch watch;
  watch.set_opened({{"node", {"/unplugged"}}});
  EXPECT_EQ(watch.look("<domain/>", Time(100s)), "");
  EXPECT_TRUE(watch.has_doubts());
  watch.set_opened({});
  EXPECT_EQ(watch.look("<domain/>", Time(101s)), "");
  EXPECT_FALSE(watch.has_doubts());

  watch.set_opened({{"node", {"/volume"}}});
  EXPECT_EQ(watch.look("<domain/>", Time(110s)), "");
  EXPECT_THAT(watch.look("<domain/>", Time(113s)), HasSubstr("/volume, which the domain's XML"));
}

}  // namespace
}  // namespace ferry::qemu
