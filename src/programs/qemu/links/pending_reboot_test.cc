#include "programs/qemu/links/pending_reboot.h"

#include <gtest/gtest.h>

#include "base/files.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

class PendingReboot : public testing::Test {
 protected:
  void TearDown() override { fs::remove(file); }

  bool waits_for_ever(Duration age_of_file, Time before = {}) const {
    fs::last_write_time(file, std::chrono::file_clock::now() - age_of_file);
    const Time end = end_of_wait_for_button(file, 0s, before);
    EXPECT_FALSE(check_button(end));
    return end == Time::max();
  }

  fs::path file = fs::temp_directory_path() / ("ferry-status-" + std::to_string(::getpid()));
};

TEST_F(PendingReboot, ANoteThatCanBeReadDecides) {
  ASSERT_TRUE(write_file(file, "<domstatus><fakereboot/></domstatus>", Readers::kOwner));
  EXPECT_TRUE(waits_for_ever(1h));
  ASSERT_TRUE(write_file(file, "<domstatus/>", Readers::kOwner));
  EXPECT_FALSE(waits_for_ever(0s, Time::max()));
}

TEST_F(PendingReboot, OtherwiseAWriteJustBeforeThePressDoes) {
  fs::create_directory(file);  // which not even root can read
  EXPECT_TRUE(waits_for_ever(0s));
  EXPECT_TRUE(waits_for_ever(1h, Time::max()));
  EXPECT_FALSE(waits_for_ever(1h));
}

}  // namespace
}  // namespace ferry::qemu
