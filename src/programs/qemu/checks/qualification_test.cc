#include "programs/qemu/checks/qualification.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/files.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

class QualificationTest : public testing::Test {
 protected:
  QualificationTest() {
    set_processor(1, "fpu svm");
    write("sys/module/kvm_amd/parameters/npt", "Y\n");
    write("proc/sys/kernel/osrelease", "6.12.1-amd64\n");
    write("proc/sys/kernel/version", "#1 SMP Debian 6.12.1-1\n");
  }
  ~QualificationTest() override { fs::remove_all(root_); }

  void write(const std::string& name, const std::string& text) const {
    EXPECT_TRUE(write_file(root_ / name, text, Readers::kOwner));
  }
  void set_processor(int model, const char* flags) const {
    write("proc/cpuinfo", fmt::format("vendor_id\t: AuthenticAMD\ncpu family\t: 23\nmodel\t\t: {}\n"
                                      "model name\t: EPYC\nflags\t\t: {}\n",
                                      model, flags));
  }
  void qualify() const { write("list", "# ours\nanother\n" + describe_platform(root_) + "\r\n"); }
  bool passes() const { return is_qualified(root_ / "list", root_); }

 private:
  const fs::path root_ = fs::path(testing::TempDir()) / fmt::format("ferry-list-{}", ::getpid());
};

TEST_F(QualificationTest, OnlyAListedPlatformPasses) {
  EXPECT_FALSE(passes());
  qualify();
  EXPECT_TRUE(passes());
  set_processor(17, "fpu svm");
  EXPECT_FALSE(passes());
}

TEST_F(QualificationTest, AnotherKernelOrPagingMustPassAgain) {
  for (const char* file : {"proc/sys/kernel/osrelease", "proc/sys/kernel/version",
                           "sys/module/kvm_amd/parameters/npt"}) {
    qualify();
    write(file, "other\n");
    EXPECT_FALSE(passes()) << file;
  }
}

TEST_F(QualificationTest, AnEmulatedHostQualifiesNoRealOne) {
  set_processor(1, "fpu svm hypervisor");
  qualify();
  write("sys/devices/system/clocksource/clocksource0/available_clocksource", "kvm-clock tsc\n");
  EXPECT_FALSE(passes());
  set_processor(1, "fpu svm");
  EXPECT_FALSE(passes());
}

}  // namespace
}  // namespace ferry::qemu
