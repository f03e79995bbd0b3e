#include "programs/qemu/preload/preload_monitor.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/fd.h"

namespace ferry::qemu::preload {
namespace {

constexpr const char* kGreeting = "{\"QMP\": {}}\r\n";

// Plays both QEMU and libvirtd, for a waiting copy that a restarted libvirtd has just spared.
class SparedCopy : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(::mkdtemp(folder_.data()), nullptr);
    (folder_ + "/monitor.sock").copy(address_.sun_path, sizeof address_.sun_path - 1);
    ASSERT_EQ(::bind(listener_.get(), address(), sizeof address_), 0);
    ASSERT_EQ(::listen(listener_.get(), 1), 0);
    watch_monitor(/*is_incoming=*/true, /*fakes_first_cont=*/false);
    for (int libvirtd = 0; libvirtd < 2; ++libvirtd) {
      start_libvirtd();
      qemu_says(kGreeting);
    }
    obey_about_libvirt(Request::kBeSpared, "");
    ASSERT_EQ(heard_by_libvirt(), kGreeting);
    libvirt_says(R"({"execute":"query-migrate"})");
    qemu_says(R"({"return": {}})");
    ASSERT_NE(heard_by_libvirt(), "");
    libvirt_says(R"({"execute":"query-jobs"})");
    qemu_says(R"({"error": {"class": "CommandNotFound", "desc": "no query-job- here"}})");
    ASSERT_EQ(obey_about_libvirt(Request::kBeSpared, ""), 0);
    ASSERT_EQ(heard_by_libvirt(), "");
  }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  void start_libvirtd() {
    qemu_ = Fd();  // so that the new connection gets the same number
    libvirt_ = Fd();
    libvirt_ = Fd(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    ASSERT_EQ(::connect(libvirt_.get(), address(), sizeof address_), 0);
    qemu_ = Fd(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  }

  void qemu_says(std::string text) const {
    iovec part{text.data(), text.size()};
    const msghdr message{.msg_iov = &part, .msg_iovlen = 1};
    ASSERT_EQ(::sendmsg(qemu_.get(), &message, 0), std::ssize(text));
  }

  // Returns what QEMU reads.
  std::string libvirt_says(std::string text) const {
    EXPECT_EQ(::send(libvirt_.get(), text.data(), text.size(), 0), std::ssize(text));
    iovec part{text.data(), text.size()};
    msghdr message{.msg_iov = &part, .msg_iovlen = 1};
    EXPECT_EQ(::recvmsg(qemu_.get(), &message, 0), std::ssize(text));
    return text;
  }

  std::string heard_by_libvirt() const {
    std::string text(256, '\0');
    const ssize_t size = ::recv(libvirt_.get(), text.data(), text.size(), MSG_DONTWAIT);
    return size > 0 ? text.substr(0, size) : "";
  }

 private:
  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&address_); }

  std::string folder_ = "/tmp/ferry-monitor.XXXXXX";
  sockaddr_un address_{.sun_family = AF_UNIX};
  Fd listener_{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  Fd libvirt_;
  Fd qemu_;
};

TEST_F(SparedCopy, TheLibvirtdThatAskedGetsItsAnswerAtTheRun) {
  EXPECT_EQ(obey_about_libvirt(Request::kGreet, ""), 0);
  EXPECT_EQ(heard_by_libvirt(), "{\"return\": []}\r\n");
}

// libvirt kills a QEMU that answers a question which it has not asked.
TEST_F(SparedCopy, ALibvirtdThatConnectsJustAtTheRunHearsOnlyItsGreeting) {
  start_libvirtd();
  EXPECT_EQ(obey_about_libvirt(Request::kGreet, ""), 0);
  qemu_says(kGreeting);
  EXPECT_EQ(heard_by_libvirt(), kGreeting);
}

TEST_F(SparedCopy, ItsPostcopyEndsOnceAfterTheRunAndNotAtANewLibvirtdsFirstQuestion) {
  const auto status = [&] {
    libvirt_says(R"({"execute":"query-migrate"})");
    qemu_says(R"({"return": {}})");
    return heard_by_libvirt();
  };
  const std::string broken = "{\"return\": {\"status\": \"postcopy-paused\"}}\r\n";
  const std::string over = "{\"return\": {\"status\": \"completed\"}}\r\n";
  EXPECT_EQ(status(), broken);
  start_libvirtd();
  obey_about_libvirt(Request::kGreet, "");
  qemu_says(kGreeting);
  ASSERT_EQ(heard_by_libvirt(), kGreeting);
  EXPECT_EQ(status(), broken);
  EXPECT_EQ(status(),
            R"({"event": "MIGRATION", "data": {"status": "completed"}})" + ("\r\n" + over));
  EXPECT_EQ(status(), over);
}

TEST_F(SparedCopy, AnyCommandButAQueryMayHaveChangedADevice) {
  for (const std::string command : {"balloon", "send-key", "inject-nmi", "human-monitor-command"}) {
    obey_about_libvirt(Request::kForgetCommands, "");
    libvirt_says(R"({"execute":"query-named-block-nodes"}{"execute":"qom-get"})");
    EXPECT_EQ(obey_about_libvirt(Request::kFindOnlyQueries, ""), 0);
    libvirt_says(R"({"execute":")" + command + R"("})");
    EXPECT_NE(obey_about_libvirt(Request::kFindOnlyQueries, ""), 0);
  }
}

TEST_F(SparedCopy, NoCommandThatCouldRunItReachesQemuBeforeTheLoad) {
  EXPECT_EQ(libvirt_says(R"({"execute":"cont"})"), R"({"execute":"con-"})");
  EXPECT_EQ(libvirt_says(R"({"execute":"human-monitor-command"})"),
            R"({"execute":"huma--monitor-command"})");
  obey_about_libvirt(Request::kListen, "");
  EXPECT_EQ(libvirt_says(R"({"execute":"cont"})"), R"({"execute":"cont"})");
}

}  // namespace
}  // namespace ferry::qemu::preload
