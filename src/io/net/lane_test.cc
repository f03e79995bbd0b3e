#include "io/net/lane.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <fstream>
#include <future>

#include "io/net/certificates.h"
#include "io/net/lane_dialer.h"
#include "io/net/tcp.h"

namespace ferry::net {
namespace {

constexpr size_t kPayloadBytes = 20 * kPageBytes;

const Credentials& credentials() {
  static const std::unique_ptr<Credentials> made = [] {
    std::string name = testing::TempDir() + "lane_test.XXXXXX";
    const std::filesystem::path folder = ::mkdtemp(name.data());
    const auto authority = Certificate::self_signed({"test", {}, true, std::chrono::days(1)});
    const Certificate host = authority.issue({"host:a", {}, false, std::chrono::days(1)});
    std::ofstream(folder / "ca.pem") << authority.certificate_pem();
    std::ofstream(folder / "cert.pem") << host.certificate_pem();
    std::ofstream(folder / "key.pem") << host.key_pem();
    auto loaded = Credentials::load(folder);
    std::filesystem::remove_all(folder);
    return std::move(loaded).value();
  }();
  return *made;
}

std::pair<Fd, Fd> socket_pair() {
  std::array<int, 2> fds{};
  ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, fds.data());
  return {Fd(fds[0]), Fd(fds[1])};
}

std::string drain(const Fd& socket) {
  std::string bytes(kMiB, 0);
  bytes.resize(std::max<ssize_t>(::recv(socket.get(), bytes.data(), bytes.size(), 0), 0));
  return bytes;
}

// A lane that leaves payloads sealed, and a sender whose ciphertext the test carries by hand.
class SealedPayload : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t i = 0; i < payload.size(); ++i) payload[i] = static_cast<std::byte>(i % 251);
    auto [senders, from_sender] = socket_pair();
    auto [lanes, to_lane] = socket_pair();
    from_sender_ = std::move(from_sender);
    to_lane_ = std::move(to_lane);
    sender.emplace(std::move(senders), credentials(), TlsStream::End::kServer);
    lane = std::make_shared<Lane>(std::move(lanes), credentials(), TlsStream::End::kClient);
    lane->leave_payloads_sealed();
    const auto on_frame = [this](const wire::Frame& frame) {
      ++frames;
      take(frame);
    };
    const auto on_fault = [this](const Lane::Fault& fault) { faults.push_back(fault.bad_bytes); };
    run([&] { lane->attach(reactor(), {.on_frame = on_frame, .on_fault = on_fault}); });
    for (bool done = false; !done;) {
      const std::string bytes = drain(to_lane_);
      ::send(from_sender_.get(), bytes.data(), bytes.size(), 0);
      ASSERT_TRUE(sender->receive());
      done = sender->handshake().value();
      deliver(ciphertext());
    }
  }
  void TearDown() override {
    run([&] { lane->close(); });
  }

  static Reactor& reactor() {
    static auto* const made = new Reactor("test");
    return *made;
  }
  static void run(const std::function<void()>& task) {
    std::packaged_task<void()> packaged(task);
    std::future<void> done = packaged.get_future();
    reactor().post(
        [shared = std::make_shared<decltype(packaged)>(std::move(packaged))] { (*shared)(); });
    done.get();
  }

  std::string ciphertext() {
    EXPECT_TRUE(sender->flush());
    return drain(from_sender_);
  }
  // The last `tail` bytes of the payload have a record of their own.
  std::string frame(size_t tail = 0) {
    wire::LaneMessage message;
    message.mutable_pages();
    const std::string head = wire::encode_frame_head(Epoch(1), message, kPayloadBytes / kPageBytes);
    EXPECT_TRUE(sender->write(std::as_bytes(std::span(head))));
    EXPECT_TRUE(sender->write(std::span(payload).first(kPayloadBytes - tail)));
    const std::string most = ciphertext();
    EXPECT_TRUE(sender->write(std::span(payload).last(tail)));
    return most + ciphertext();
  }
  // Returns once the lane has handled them.
  void deliver(std::string_view bytes) {
    ASSERT_EQ(::send(to_lane_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
    for (int unread = 1; unread > 0;) {
      run([&] { lane->closed() ? unread = 0 : ::ioctl(to_lane_.get(), TIOCOUTQ, &unread); });
    }
  }

  // Decrypts so many of the bytes that the lane has sent.
  std::vector<std::byte> sent_by_lane(size_t size) {
    std::vector<std::byte> text(size);
    for (std::span<std::byte> rest = text; !rest.empty();) {
      const std::string bytes = drain(to_lane_);
      EXPECT_EQ(::send(from_sender_.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
      EXPECT_TRUE(sender->receive());
      rest = rest.subspan(sender->read(rest).value());
    }
    return text;
  }

  std::vector<std::byte> payload{kPayloadBytes};
  std::vector<std::byte> image{kPayloadBytes};
  std::optional<TlsStream> sender;
  std::shared_ptr<Lane> lane;
  Result<> unsealed;
  std::function<void(const wire::Frame&)> take = [this](const wire::Frame& frame) {
    EXPECT_EQ(frame.sealed_bytes, kPayloadBytes);
    unsealed = lane->unseal(0, image);
  };
  int frames = 0;
  std::vector<bool> faults;

 private:
  Fd from_sender_;
  Fd to_lane_;
};

TEST_F(SealedPayload, IsOfferedOnlyOnceItsLastByteHasArrived) {
  const std::string bytes = frame();
  for (size_t at = 0; at < bytes.size() - 1; at += 7001) {
    deliver(bytes.substr(at, std::min<size_t>(7001, bytes.size() - 1 - at)));
  }
  EXPECT_EQ(frames, 0);
  deliver(bytes.substr(bytes.size() - 1));
  EXPECT_EQ(frames, 1);
  EXPECT_TRUE(unsealed);
  EXPECT_EQ(image, payload);
}

TEST_F(SealedPayload, WhatIsNotTakenIsSkipped) {
  take = [this](const wire::Frame&) {
    if (frames == 2) unsealed = lane->unseal(kPageBytes, std::span(image).first(kPageBytes));
  };
  for (int i = 0; i < 3; ++i) deliver(frame());
  EXPECT_EQ(frames, 3);
  EXPECT_TRUE(faults.empty());
  EXPECT_TRUE(std::ranges::equal(std::span(image).first(kPageBytes),
                                 std::span(payload).subspan(kPageBytes, kPageBytes)));
}

TEST_F(SealedPayload, NoByteOfAForgedRecordIsWritten) {
  std::string bytes = frame();
  bytes[bytes.size() - 100] ^= 1;
  deliver(bytes);
  EXPECT_FALSE(unsealed);
  EXPECT_EQ(faults, std::vector{true});
  EXPECT_TRUE(lane->closed());
  const auto last_record = std::span(image).last(TlsStream::kRecordBytes);
  EXPECT_EQ(std::ranges::count(last_record, std::byte{0}), std::ssize(last_record));
}

TEST_F(SealedPayload, FailsIfItsLaneClosesMeanwhile) {
  take = [this](const wire::Frame&) {
    lane->close();
    unsealed = lane->unseal(0, image);
  };
  deliver(frame());
  EXPECT_EQ(frames, 1);
  EXPECT_FALSE(unsealed);
}

TEST_F(SealedPayload, ComesDecryptedIfARecordMightBeAKeyUpdate) {
  take = [this](const wire::Frame& frame) {
    EXPECT_EQ(frame.sealed_bytes, 0);
    image.assign(frame.payload.begin(), frame.payload.end());
  };
  deliver(frame(5));
  EXPECT_EQ(image, payload);
}

using WatchedPayload = SealedPayload;

// Promise 2: a digest must be of the destination's copy, though the guest writes all the while.
TEST_F(WatchedPayload, IsSentAsItWasShownThoughItChangesMeanwhile) {
  const auto pages = [&](size_t first, size_t count) {
    return std::span<const std::byte>(payload).subspan(first * kPageBytes, count * kPageBytes);
  };
  const auto write_everywhere = [&] {
    for (std::byte& byte : payload) byte = static_cast<std::byte>(std::to_integer<int>(byte) + 1);
  };
  std::vector<std::byte> shown;
  const auto on_read = [&](size_t first_page, std::span<const std::byte> read) {
    EXPECT_EQ(first_page * kPageBytes, shown.size());
    shown.insert(shown.end(), read.begin(), read.end());
    write_everywhere();
  };
  const std::vector<std::byte> first_page(pages(9, 1).begin(), pages(9, 1).end());
  run([&] {
    lane->send({.head = "head",
                .payload = {pages(9, 1), pages(0, 6), pages(12, 1), pages(15, 2)},
                .on_read = on_read});
  });
  const std::vector<std::byte> sent = sent_by_lane(4 + 10 * kPageBytes);
  run([] {});  // the lane's thread has finished with `shown`
  EXPECT_TRUE(std::ranges::equal(std::span(sent).subspan(4), shown));
  EXPECT_TRUE(std::ranges::equal(std::span(sent).subspan(4, kPageBytes), first_page));
}

TEST(LaneDialer, ALateThreadKeepsAConnectionThatOpenedPromptly) {
  static Reactor& reactor = *new Reactor("late");  // its thread never ends
  std::promise<Fd> accepted;
  bool is_first = true;
  const auto on_accept = [&](Fd socket) {
    if (std::exchange(is_first, false)) accepted.set_value(std::move(socket));
  };
  EventLoop loop;
  const auto listener = Listener::open(loop, "127.0.0.1:0", on_accept).value();
  const auto ended = std::make_shared<std::promise<void>>();
  reactor.post([port = listener->port(), ended] {
    // So the dial's timer rings before the thread has looked at its socket.
    reactor.post([] { reactor.post([] {}); });
    dial_lane(reactor, credentials(),
              {.address = "127.0.0.1:" + std::to_string(port),
               .still_wanted = [] { return true; },
               .on_done = [ended](const auto&) { reactor.post([ended] { ended->set_value(); }); }});
    reactor.post([] { std::this_thread::sleep_for(500ms); });
  });
  {
    const Fd first = accepted.get_future().get();
    pollfd readable{.fd = first.get(), .events = POLLIN};
    ASSERT_EQ(::poll(&readable, 1, -1), 1);
    EXPECT_FALSE(drain(first).empty());
  }
  ended->get_future().wait();
}

}  // namespace
}  // namespace ferry::net
