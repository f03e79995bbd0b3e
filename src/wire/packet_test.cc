#include "wire/packet.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <array>

#include "wire/guest.pb.h"

namespace ferry::wire {
namespace {

class PacketTest : public testing::Test {
 protected:
  PacketTest() {
    std::array<int, 2> ends{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()), 0);
    near_ = Fd(ends[0]);
    far_ = Fd(ends[1]);
    message_.set_image_address(7);
  }

  void send_raw(const std::string& bytes) {
    ASSERT_EQ(::send(near_.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  }

  Fd near_;
  Fd far_;
  GuestStatus message_;
};

TEST_F(PacketTest, CarriesAMessageAndDescriptors) {
  const std::array passed = {STDOUT_FILENO, STDERR_FILENO};
  ASSERT_EQ(send_packet(near_.get(), message_, passed).value(), Transfer::kDone);

  GuestStatus received;
  std::vector<Fd> fds;
  ASSERT_EQ(receive_packet(far_.get(), received, &fds).value(), Transfer::kDone);
  EXPECT_EQ(received.image_address(), 7U);
  ASSERT_EQ(fds.size(), 2U);
  EXPECT_EQ(::fcntl(fds[1].get(), F_GETFD), FD_CLOEXEC);
}

TEST_F(PacketTest, TellsSilenceFromAClosedPeer) {
  EXPECT_EQ(receive_packet(far_.get(), message_).value(), Transfer::kWouldBlock);
  near_ = Fd();
  EXPECT_EQ(receive_packet(far_.get(), message_).value(), Transfer::kClosed);
  EXPECT_EQ(send_packet(far_.get(), message_).value(), Transfer::kClosed);
}

TEST_F(PacketTest, RefusesBadPackets) {
  EXPECT_FALSE(send_packet(near_.get(), GuestStatus()));
  send_raw("\xff\xff");
  EXPECT_FALSE(receive_packet(far_.get(), message_));
  send_raw(std::string(kMaxPacketBytes + 1, '\x08'));
  EXPECT_FALSE(receive_packet(far_.get(), message_));
}

TEST(UnixPath, MayBeLongerThanASocketAddress) {
  const std::filesystem::path folder =
      testing::TempDir() + std::string(200, 'x') + std::to_string(::getpid());
  std::filesystem::create_directory(folder);
  EXPECT_FALSE(connect_to_path(folder / "socket"));
  const Result<Fd> listener = listen_on_path(folder / "socket");
  EXPECT_TRUE(listener);
  EXPECT_TRUE(connect_to_path(folder / "socket"));
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace ferry::wire
