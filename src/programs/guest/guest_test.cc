#include <fmt/core.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <set>
#include <thread>

#include "programs/guest/testing/test_guest.h"

namespace ferry::guest {
namespace {

using Command = TestGuest::Command;
using Kind = Event::Kind;
using Status = wire::GuestStatus;

constexpr Shape kSmall{.pages = 1001, .vcpus = 3};
const std::string kBusy = R"({"seed": 5, "pattern": "uniform", "accesses_per_s": 0})";

bool is_readable(const Fd& connection) {
  pollfd watched{connection.get(), POLLIN};
  return ::poll(&watched, 1, 50) > 0;
}

void copy_image(const TestGuest& from, const TestGuest& to, Shape shape) {
  for (uint64_t page = 0; page < shape.pages; ++page) to.write_page(page, from.read_page(page));
}

// Hands a guest over, and serves each page when it faults. Every page's bytes are in the file from
// the start, so only the mapping stands between the guest and a page that it must not see yet.
void expect_a_fault_for_every_page(const std::filesystem::path& image_folder) {
  constexpr Shape kShape{.pages = 1500, .vcpus = 2};
  const TestGuest source(kShape, kBusy, image_folder);
  const TestGuest destination(kShape, "", image_folder);
  const std::string state = source.ask(Command::kStop).state();
  copy_image(source, destination, kShape);
  destination.ask(Command::kLoad, state);
  ASSERT_EQ(destination.ask(Command::kRun).run(), Status::RUNNING);

  std::set<uint64_t> served;
  uint64_t repeats = 0;
  while (served.size() < kShape.pages) {
    const std::optional<uint64_t> page = destination.next_fault(10s);
    ASSERT_TRUE(page) << "the guest has seen " << kShape.pages - served.size() << " pages unasked";
    // The kernel reports a fault again if it wakes the vCPU early, or drops a mapping to move or
    // split its page. That can happen to one huge page in so short a test, but not to all of them.
    repeats += served.insert(*page).second ? 0 : 1;
    ASSERT_LE(repeats, 512U);
    std::this_thread::sleep_for(50us);
    destination.map_page(*page);
  }
  destination.await_steps(10000);
  // A vCPU that is preempted on its way to sleep may find its page already there.
  EXPECT_THAT(
      destination.events(Kind::kWait).size(),
      testing::AllOf(testing::Le(kShape.pages + repeats), testing::Ge(kShape.pages * 9 / 10)));
  // From here on a vCPU may wait once more for each huge page, while its mapping is rebuilt.
  destination.unregister();
  destination.await_steps(10000);
  EXPECT_EQ(destination.verify().exit_code, 0);
}

void expect_to_run_move_and_verify(std::string_view keys) {
  const std::string workload = fmt::format(R"({{"seed": 3, "accesses_per_s": 0, {}}})", keys);
  const TestGuest source(kSmall, workload);
  source.await_steps(2000);
  const std::string state = source.ask(Command::kStop).state();
  EXPECT_EQ(source.verify().exit_code, 0);

  const TestGuest destination(kSmall);
  copy_image(source, destination, kSmall);
  destination.unregister();
  destination.ask(Command::kLoad, state);
  destination.ask(Command::kRun);
  destination.await_steps(2000);
  EXPECT_EQ(destination.verify("--workload '" + workload + "'").exit_code, 0);
  EXPECT_EQ(destination.slot(0).bad_pages, 0U);
  for (uint32_t vcpu = 0; vcpu < kSmall.vcpus; ++vcpu) {
    const Event stop = source.events(Kind::kRunStops).at(vcpu);
    const Event start = destination.events(Kind::kRunStarts).at(vcpu);
    EXPECT_EQ(stop.step, start.step);
    EXPECT_LE(stop.a, stop.time_ns);
    EXPECT_LT(stop.time_ns, start.time_ns);
  }
}

TEST(Guest, RunsMovesAndVerifiesWithEveryPattern) {
  for (const char* keys : {R"("pattern": "uniform", "write_percent": 100)",
                           R"("skew": 1, "shift_every_s": 0.001, "run_pages": 3)",
                           R"("pattern": "hotset", "zero_percent": 50)",
                           R"("write_percent": 100, "zero_percent": 30, "zeroing_percent": 30)",
                           R"("pattern": "sequential", "run_pages": 8)"}) {
    SCOPED_TRACE(keys);
    expect_to_run_move_and_verify(keys);
  }
}

TEST(Guest, FaultsOnEverySmallPage) { expect_a_fault_for_every_page({}); }

TEST(Guest, FaultsOnEveryPartOfAHugePage) {
  const std::optional<std::filesystem::path> folder = mount_huge_tmpfs();
  if (!folder) GTEST_SKIP() << "no huge tmpfs can be mounted here";
  expect_a_fault_for_every_page(*folder);
}

TEST(Guest, AnswersWhileBlockedAndShowsOnWhichPage) {
  constexpr Shape kShape{.pages = 100, .vcpus = 1};
  const TestGuest source(kShape, kBusy);
  const std::string state = source.ask(Command::kStop).state();
  TestGuest destination(kShape);
  destination.ask(Command::kLoad, state);
  destination.ask(Command::kRun);
  const uint64_t first = destination.next_fault(10s).value();

  const Fd stopper = destination.connect();
  TestGuest::send(stopper, Command::kStop);
  EXPECT_FALSE(is_readable(stopper));
  EXPECT_EQ(destination.ask(Command::kAttach).state(), "");
  EXPECT_EQ(destination.verify().exit_code, 2);

  destination.write_page(first, source.read_page(first));
  destination.map_page(first);
  EXPECT_NE(TestGuest::receive(stopper).state(), "");
  const Event wait = destination.events(Kind::kWait).at(0);
  EXPECT_GE(Duration(wait.a), 50ms);
  EXPECT_EQ(wait.b, first);

  const Fd runner = destination.connect();
  TestGuest::send(runner, Command::kRun);
  const uint64_t second = destination.next_fault(10s).value();
  const uint64_t steps = destination.slot(0).steps;
  destination.kill();
  EXPECT_NE(destination.slot(0).access_began_ns, 0U);
  EXPECT_EQ(destination.slot(0).access_page, second);
  EXPECT_EQ(destination.slot(0).steps, steps);
}

TEST(Guest, LoadsOnceAndRunsOnlyWhenTold) {
  const TestGuest source(kSmall, R"({"pattern": "idle"})");
  const TestGuest destination(kSmall);
  EXPECT_EQ(destination.ask(Command::kStop).run(), Status::EMPTY);
  EXPECT_EQ(destination.ask(Command::kRun).run(), Status::EMPTY);
  const std::string state = source.ask(Command::kStop).state();
  EXPECT_EQ(destination.ask(Command::kLoad, state).run(), Status::LOADED);
  EXPECT_THAT(destination.events(Kind::kRunStarts), testing::IsEmpty());
  EXPECT_EQ(destination.ask(Command::kRun).run(), Status::RUNNING);
  destination.ask(Command::kStop);
  EXPECT_EQ(destination.ask(Command::kLoad, state).run(), Status::STOPPED);
  EXPECT_EQ(source.ask(Command::kLoad, state).run(), Status::STOPPED);
}

TEST(Guest, NeverRunsAfterABadState) {
  const TestGuest source(kSmall, kBusy);
  const TestGuest other({.pages = 64, .vcpus = 3}, kBusy);
  for (const std::string& bad : {std::string("junk"), other.ask(Command::kStop).state()}) {
    const TestGuest destination(kSmall);
    EXPECT_NE(destination.ask(Command::kLoad, bad).refusal(), "");
    destination.ask(Command::kLoad, source.ask(Command::kStop).state());
    EXPECT_EQ(destination.ask(Command::kRun).run(), Status::UNLOADABLE);
  }
}

TEST(Guest, RefusesACommandThatADeadAgentLeftBehind) {
  const TestGuest guest(kSmall, kBusy);
  const Fd newer = guest.connect();
  TestGuest::send(newer, Command::kStop);
  TestGuest::receive(newer);
  const Status status = guest.ask(Command::kRun);
  EXPECT_NE(status.refusal(), "");
  EXPECT_EQ(status.run(), Status::STOPPED);
}

TEST(Guest, AStopOutlivesItsConnectionAndAnInspectionDoesNot) {
  const TestGuest guest(kSmall, kBusy);
  Fd inspector = guest.connect();
  TestGuest::send(inspector, Command::kInspect);
  EXPECT_EQ(TestGuest::receive(inspector).run(), Status::STOPPED);
  EXPECT_EQ(guest.ask(Command::kAttach).run(), Status::RUNNING);
  inspector = Fd();
  guest.await_steps(1);

  Fd agent = guest.connect();
  TestGuest::send(agent, Command::kStop);
  const std::string state = TestGuest::receive(agent).state();
  agent = Fd();
  EXPECT_EQ(guest.verify().exit_code, 0);
  EXPECT_EQ(guest.ask(Command::kQuery).run(), Status::STOPPED);
  agent = guest.connect();
  TestGuest::send(agent, Command::kStop);
  EXPECT_EQ(TestGuest::receive(agent).state(), state);
  TestGuest::send(agent, Command::kRun);
  EXPECT_EQ(TestGuest::receive(agent).run(), Status::RUNNING);
  guest.await_steps(1);
}

TEST(Guest, RecordsAStopThatComesWhileAVerifierHoldsIt) {
  const TestGuest guest(kSmall, kBusy);
  const Fd inspector = guest.connect();
  TestGuest::send(inspector, Command::kInspect);
  TestGuest::receive(inspector);
  guest.ask(Command::kStop);
  const std::vector<Event> stops = guest.events(Event::Kind::kRunStops);
  ASSERT_EQ(stops.size(), 2 * kSmall.vcpus);
  EXPECT_EQ(stops.front().b, 1);
  EXPECT_EQ(stops.back().b, 0);
}

TEST(Guest, StopsWithoutWaitingForASleepingVcpu) {
  const TestGuest guest(kSmall, R"({"accesses_per_s": 0.00001})");
  ASSERT_TRUE(eventually([&] { return guest.slot(0).steps == 1; }));
  EXPECT_EQ(guest.ask(Command::kStop).run(), Status::STOPPED);
}

TEST(Guest, DropsOnlyTheConnectionThatSendsJunk) {
  const TestGuest guest(kSmall, kBusy);
  const Fd rude = guest.connect();
  ASSERT_EQ(::send(rude.get(), "\xff\xff", 2, 0), 2);
  char byte = 0;
  EXPECT_EQ(::recv(rude.get(), &byte, 1, 0), 0);
  EXPECT_EQ(guest.ask(Command::kAttach).run(), Status::RUNNING);
}

TEST(Guest, LogsAccessedAndDirtyPages) {
  constexpr Shape kShape{.pages = 67, .vcpus = 1};
  for (const int write_percent : {0, 100}) {
    const TestGuest guest(
        kShape, fmt::format(R"({{"pattern": "sequential", "write_percent": {}}})", write_percent));
    guest.await_steps(kShape.pages);
    EXPECT_EQ(guest.page_log_word(0), UINT64_MAX);
    EXPECT_EQ(guest.page_log_word(1), 7U);
    EXPECT_EQ(guest.page_log_word(3), write_percent == 0 ? 0U : 7U);
  }
}

TEST(Guest, AGiantStaysSparseThroughBootAndVerification) {
  const TestGuest guest({.pages = 512 * kGiB / kPageBytes, .vcpus = 2},
                        R"({"zero_percent": 99.99, "skew": 1.2, "write_percent": 50})");
  guest.await_steps(100);
  guest.ask(Command::kStop);
  const uint64_t allocated = guest.allocated_bytes();
  EXPECT_NEAR(allocated, 52 * kMiB, 16 * kMiB);
  EXPECT_EQ(guest.verify().exit_code, 0);
  EXPECT_EQ(guest.allocated_bytes(), allocated);
}

}  // namespace
}  // namespace ferry::guest
