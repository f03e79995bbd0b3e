#include "programs/qemu/writes/write_log.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>

#include "programs/qemu/writes/testing_qemu.h"
#include "programs/qemu/writes/testing_stream.h"

namespace ferry::qemu {
namespace {

using page_stream::TestingStream;
using testing::HasSubstr;

// A VM of three pages.
class WriteLogTest : public testing::Test {
 protected:
  WriteLogTest() {
    std::array<char, 8> return_path{};
    EXPECT_EQ(::recv(qemu.stream.get(), return_path.data(), 8, MSG_WAITALL), 8);
    EXPECT_TRUE(send(stream.begin({{"ram", 3 * kPageBytes}})));
    count(1, 0, 3);
  }

  bool send(TestingStream& more) const {
    const std::string text = more.take();
    return ::send(qemu.stream.get(), text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text);
  }
  void count(int looks, int sent, uint64_t left) {
    qemu.migration["ram"] = {
        {"dirty-sync-count", looks}, {"normal", sent}, {"remaining", left * kPageBytes}};
  }
  void list_all() {
    ASSERT_TRUE(send(stream.list({{"ram", 0}, {"", 1}, {"", 2}})));
    while (!log->has_listed_all()) std::this_thread::yield();
    count(1, 3, 0);
  }
  void end(const std::vector<TestingStream::Page>& pages, const char* status = "completed") {
    ASSERT_TRUE(send(stream.end(pages, "devices")));
    qemu.migration["status"] = status;
  }
  // The stream ends only once QEMU has been asked to stop the VM.
  Result<WriteLog::Ending> finish() {
    qemu.on_stop = [this] { qemu.stream = Fd(); };
    return log->finish(1min);
  }
  uint64_t take() const {
    uint64_t dirty = 0;
    log->take({0, 3}, {&dirty, 1});
    return dirty;
  }

  TestingQemu qemu;
  TestingStream stream;
  std::unique_ptr<WriteLog> log =
      WriteLog::start(qemu.monitor, LogKind::kAcknowledged, {{"ram", {0, 3}}}).value();
};

TEST_F(WriteLogTest, CatchesUpOnlyAfterItsFirstPassAndANewLookAndWhatThatFound) {
  count(9, 0, 0);
  EXPECT_EQ(log->catch_up(5ms), false);
  list_all();
  EXPECT_EQ(take(), 7);
  EXPECT_EQ(log->catch_up(5ms), false);
  count(2, 4, 0);
  EXPECT_EQ(log->catch_up(5ms), false);
  ASSERT_TRUE(send(stream.list({{"", 1}})));
  EXPECT_EQ(log->catch_up(1min), true);
  EXPECT_EQ(take(), 2);
}

TEST_F(WriteLogTest, CatchesUpWithAGuestThatAlwaysLeavesManyPages) {
  list_all();
  EXPECT_EQ(log->catch_up(0s), false);
  count(2, 3, 1000);
  EXPECT_EQ(log->catch_up(5ms), false);
  ASSERT_TRUE(send(stream.list(std::vector<TestingStream::Page>(1000))));
  count(3, 1003, 2000);
  EXPECT_EQ(log->catch_up(1min), true);
}

TEST_F(WriteLogTest, EndsWithTheLastPagesAndTheDevices) {
  list_all();
  take();
  end({{"", 2}});
  EXPECT_THAT(finish().value().devices, testing::EndsWith("devices"));
  EXPECT_EQ(take(), 4);
}

TEST_F(WriteLogTest, DoesNotTrustAStreamThatQemuCallsFailed) {
  list_all();
  end({}, "failed");
  EXPECT_THAT(finish().error(), HasSubstr("can't save"));
}

TEST_F(WriteLogTest, DoesNotTrustAStreamThatNeverListedSomePage) {
  end({{"ram", 0}, {"", 2}});
  EXPECT_THAT(finish().error(), HasSubstr("left pages out"));
}

TEST_F(WriteLogTest, GivesTheLastListUpAtItsDeadlineAndMakesQemuFail) {
  list_all();
  EXPECT_THAT(log->finish(1ms).error(), HasSubstr("too long"));
  while (send(stream.list({}))) std::this_thread::yield();
}

TEST_F(WriteLogTest, MakesQemuFailAtOnceIfItCannotReadTheStream) {
  ASSERT_TRUE(send(stream.open(9, "vfio", 1)));
  EXPECT_THAT(log->catch_up(1min).error(), HasSubstr("vfio"));
  while (send(stream.list({}))) std::this_thread::yield();
  EXPECT_NE(errno, ETIMEDOUT);
}

TEST(WrittenPagesTest, KeepsTheLatestDataOfTheBlocksThatAreWanted) {
  TestingStream stream;
  stream.begin({{"ram", kPageBytes}, {"a.rom", 2 * kPageBytes}, {"video", kPageBytes}});
  stream.list({{"ram", 0, true}, {"a.rom", 0, true}, {"video", 0, true}});
  // The second page has data at first, and is then filled with sevens.
  stream.put(TestingStream::kPart, 1).put(TestingStream::kRam, 4);
  stream.put(kPageBytes + 8, 8).name("a.rom").add(std::string(kPageBytes, 'x'));
  stream.put(kPageBytes + 0x22, 8).put(7, 1).put(0x10, 8).close(TestingStream::kRam);
  const std::string text = stream.end({}, "devices").take();
  const BlockPlaces places{{"ram", {0, 1}}};
  WrittenPages pages(places, [](const std::string& name) { return name == "a.rom"; });
  ASSERT_TRUE(page_stream::read_all(page_stream::reader_of(text, 1000), pages));
  ASSERT_EQ(pages.kept().size(), 1U);
  EXPECT_EQ(pages.kept().at("a.rom"), std::string(kPageBytes, '\x10') + std::string(kPageBytes, 7));
}

}  // namespace
}  // namespace ferry::qemu
