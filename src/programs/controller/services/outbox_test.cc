#include "programs/controller/services/outbox.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/files.h"

namespace ferry::controller {
namespace {

class Outboxes : public ::testing::Test {
 protected:
  using States = std::vector<std::string>;

  Outboxes() { restart(); }
  ~Outboxes() override {
    outbox.reset();
    std::filesystem::remove_all(folder);
  }

  void restart() {
    outbox.emplace(folder, "c0");
    outbox->set_webhooks({"pager", "chat"});
  }

  void add(const std::string& state) {
    api::Event event;
    event.set_state(state);
    outbox->add(event);
  }

  States taken_by(const std::string& webhook) {
    States states;
    while (const auto event = outbox->next_for(webhook)) {
      states.push_back(event->state());
      outbox->note_taken(webhook, *event);
    }
    return states;
  }

  const std::filesystem::path folder = ::testing::TempDir() + "outbox-" + std::to_string(getpid());
  std::optional<Outbox> outbox;
};

TEST_F(Outboxes, EachWebhookGoesOnWhereItWasBeforeARestart) {
  add("critical");
  EXPECT_EQ(taken_by("chat"), States{"critical"});
  restart();
  add("cleared");
  restart();
  EXPECT_EQ(taken_by("chat"), States{"cleared"});
  EXPECT_EQ(taken_by("pager"), (States{"critical", "cleared"}));
}

TEST_F(Outboxes, ANewWebhookIsToldOnlyOfAnOutageThatIsUnderWay) {
  for (const char* state : {"critical", "cleared", "critical"}) add(state);
  outbox->set_webhooks({"new"});
  EXPECT_EQ(taken_by("new"), States{"critical"});
}

TEST_F(Outboxes, AnOutageThatTheLastReleasePostedIsStillToBeCleared) {
  ASSERT_TRUE(write_file(folder / "outage-posted-by-c0", "", Readers::kOwner));
  restart();
  restart();
  EXPECT_EQ(outbox->latest().state(), "critical");
  add("cleared");
  EXPECT_EQ(taken_by("pager"), States{"cleared"});
}

TEST_F(Outboxes, ADamagedFileStopsNoPage) {
  ASSERT_TRUE(write_file(folder / "outbox-of-c0", "\xff\xff", Readers::kOwner));
  restart();
  add("critical");
  EXPECT_EQ(taken_by("pager"), States{"critical"});
}

}  // namespace
}  // namespace ferry::controller
