#include "programs/qemu/checks/apparmor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/files.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

class AppArmorTest : public testing::Test {
 protected:
  static constexpr pid_t kConfined = 7, kUnconfined = 8;
  static constexpr const char* kAdditions = "etc/apparmor.d/local/abstractions/libvirt-qemu";

  AppArmorTest() {
    write("proc/7/attr/apparmor/current", "libvirt-0a1b-2c3d (enforce)\n");
    write("proc/8/attr/apparmor/current", "unconfined\n");
    write("run/ferry-image", "RAM");
  }
  ~AppArmorTest() override { fs::remove_all(root_); }

  void write(const std::string& name, const std::string& text) const {
    EXPECT_TRUE(write_file(root_ / name, text, Readers::kOwner));
  }

  std::string name_given_to(pid_t process) const {
    const Fd image(::open((root_ / "run/ferry-image").c_str(), O_RDWR | O_CLOEXEC));
    const Fd given = apparmor().image_for(process, image.get()).value();
    struct stat ours{};
    struct stat theirs{};
    ::fstat(image.get(), &ours);
    ::fstat(given.get(), &theirs);
    EXPECT_EQ(ours.st_ino, theirs.st_ino);
    EXPECT_EQ(ours.st_nlink, 1);
    return fs::read_symlink(fmt::format("/proc/self/fd/{}", given.get())).filename();
  }

  AppArmor apparmor() const { return AppArmor(root_); }

 private:
  const fs::path root_ = fs::path(testing::TempDir()) / fmt::format("ferry-armor-{}", ::getpid());
};

TEST_F(AppArmorTest, AConfinedQemuGetsItsImageUnderItsProfilesName) {
  write(kAdditions, "include if exists \"/usr/share/ferry/apparmor-rules\"\n");
  EXPECT_THAT(name_given_to(kConfined), testing::StartsWith("ferry-image.libvirt-0a1b-2c3d"));
  EXPECT_EQ(name_given_to(kUnconfined), "ferry-image");
}

TEST_F(AppArmorTest, RulesThatWereWrittenByHandStillFindTheImage) {
  write(kAdditions, "/run/ferry/images/*/ferry-image rw,\n");
  EXPECT_EQ(name_given_to(kConfined), "ferry-image");
}

TEST_F(AppArmorTest, AnotherDomainsQemuIsToldApart) {
  EXPECT_FALSE(apparmor().is_of_another_domain(kConfined, "0A1B2C3D"));
  EXPECT_TRUE(apparmor().is_of_another_domain(kConfined, "0a1b-2c3e"));
  EXPECT_FALSE(apparmor().is_of_another_domain(kConfined, ""));
  EXPECT_FALSE(apparmor().is_of_another_domain(kUnconfined, "0a1b-2c3e"));
}

TEST_F(AppArmorTest, AHostThatConfinesItsDomainsNeedsRules) {
  const auto with = [](const char* model) {
    return fmt::format(
        "<capabilities><host><secmodel><model>{}</model></secmodel></host></capabilities>", model);
  };
  write(kAdditions, "");
  EXPECT_TRUE(apparmor().check_rules(with("none")));
  EXPECT_FALSE(apparmor().check_rules(with("apparmor")));
  write("etc/apparmor.d/abstractions/libvirt-qemu.d/ours", "/usr/bin/ferry-emulator rmix,\n");
  EXPECT_TRUE(apparmor().check_rules(with("apparmor")));
}

}  // namespace
}  // namespace ferry::qemu
