#include "programs/qemu/disks/bitmap_copies.h"

#include <gtest/gtest.h>

namespace ferry::qemu {
namespace {

// One node has a backup's bitmap, and a copy of it that an earlier handover has left.
class BitmapsBesideAJob : public testing::Test {
 protected:
  Result<std::string> answer(const std::string& request) {
    const auto asks = [&](const char* text) { return request.find(text) != std::string::npos; };
    if (asks("query-jobs") && listings_with_a_job > 0) {
      --listings_with_a_job;
      return R"({"return": [{"type": "backup", "status": "running"}]})";
    }
    if (asks("query-named-block-nodes")) {
      const std::string copy = has_copy ? R"(, {"name": "ferry-copy-of-daily"})" : "";
      return R"({"return": [{"node-name": "top", "dirty-bitmaps": [)"
             R"({"name": "daily", "persistent": true})" +
             copy + "]}]}";
    }
    if (asks("bitmap-add")) has_copy = true;
    if (asks("bitmap-remove")) has_copy = false;
    return R"({"return": []})";
  }

  int listings_with_a_job = 0;
  bool has_copy = true;
  Qmp qemu{Fd(), [this](const std::string& request, int /*fd*/) { return answer(request); }};
  BitmapCopies copies{/*may_exist=*/true};
};

TEST_F(BitmapsBesideAJob, AreRestoredOnceItHasEnded) {
  listings_with_a_job = 2;
  copies.restore(qemu);
  copies.finish_restoring(qemu);
  EXPECT_TRUE(has_copy);
  copies.finish_restoring(qemu);
  EXPECT_FALSE(has_copy);
}

TEST_F(BitmapsBesideAJob, KeepTheCopiesOfTheNextHandoverIfItEndsJustThen) {
  listings_with_a_job = 2;
  copies.restore(qemu);
  EXPECT_FALSE(copies.make(qemu));
  EXPECT_TRUE(copies.make(qemu));
  copies.finish_restoring(qemu);
  EXPECT_TRUE(has_copy);
}

}  // namespace
}  // namespace ferry::qemu
