#include "programs/qemu/links/qmp.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>
#include <thread>

namespace ferry::qemu {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string nested(size_t depth) { return std::string(depth, '[') + std::string(depth, ']'); }

// QEMU says these lines, then answers one more command with 7, and hangs up.
Result<Json> answer_after(const std::string& lines) {
  std::array ends{-1, -1};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  const Fd theirs(ends[1]);
  const std::jthread qemu([&theirs, text = lines + "\r\n{\"return\": 7}\r\n"] {
    EXPECT_EQ(::send(theirs.get(), text.data(), text.size(), MSG_NOSIGNAL), std::ssize(text));
    ::shutdown(theirs.get(), SHUT_WR);
  });
  Qmp monitor{Fd(ends[0])};
  Result<Json> answer = monitor.call("first");
  EXPECT_EQ(monitor.call("second").value_or(nullptr), 7);
  return answer;
}

TEST(Qmp, TheAnswerForTheLongestBackingChainIsRead) {
  EXPECT_TRUE(answer_after(R"({"return": )" + nested(210) + "}"));
  EXPECT_TRUE(answer_after(R"({"return": ")" + std::string(10 * kMiB, 'a') + "\"}"));
}

TEST(Qmp, AnAnswerThatCannotBeReadIsTheErrorOfItsOwnCommand) {
  for (const std::string& value :
       {nested(2000), std::string("inf"), '"' + std::string(33 * kMiB, 'a') + '"'}) {
    const Result<Json> answer = answer_after(R"({"return": )" + value + "}");
    ASSERT_FALSE(answer);
    EXPECT_THAT(answer.error(), HasSubstr("can't read QEMU's answer"));
  }
}

TEST(Qmp, ASuccessorGetsTheEventsOfTheLastProcessAndNoneOfItsAnswers) {
  std::array ends{-1, -1};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  const Fd theirs(ends[1]);
  const std::jthread qemu([&theirs] {
    std::string asked(100, '\0');
    asked.resize(std::max<ssize_t>(::recv(theirs.get(), asked.data(), asked.size(), 0), 0));
    std::erase_if(asked, [](char any) { return any == '"' || any == '\n'; });
    std::string said = "the end of a line\"}\r\n{\"return\": 1}\r\n{\"event\": \"STOP\"}\r\n";
    said += "{\"error\": {\"desc\": \"The command ferry-1 has not been found\"}}\r\n";
    said += "{\"error\": {\"desc\": \"" + asked + "\"}}\r\n{\"return\": 7}\r\n";
    EXPECT_EQ(::send(theirs.get(), said.data(), said.size(), MSG_NOSIGNAL), std::ssize(said));
    ::shutdown(theirs.get(), SHUT_WR);
  });
  Qmp monitor{Fd(ends[0])};
  std::vector<std::string> events;
  monitor.set_on_event([&](const Json& event) { events.push_back(text_at(event, "/event")); });
  EXPECT_TRUE(monitor.skip_old_answers());
  EXPECT_EQ(monitor.call("next").value_or(nullptr), 7);
  EXPECT_THAT(events, ElementsAre("STOP"));
}

TEST(Qmp, AnEventThatCannotBeReadIsNoAnswer) {
  EXPECT_EQ(answer_after("{\"event\": inf}\r\n{\"return\": 1}").value_or(nullptr), 1);
}

TEST(Qmp, LibvirtIsHeldFromATurnBeforeTheCallsUntilAfterThem) {
  std::vector<std::string> steps;
  Qmp monitor(Fd(), [&](const std::string& request, int /*fd*/) {
    steps.push_back(request);
    return Result<std::string>(R"({"return": {}})");
  });
  monitor.set_hold_on_libvirt([&](bool on) {
    steps.emplace_back(on ? "hold" : "release");
    return true;
  });
  monitor.without_libvirt([&] { EXPECT_TRUE(monitor.call("ours")); });
  EXPECT_THAT(steps, ElementsAre("hold", HasSubstr("query-status"), HasSubstr("ours"), "release"));
}

}  // namespace
}  // namespace ferry::qemu
