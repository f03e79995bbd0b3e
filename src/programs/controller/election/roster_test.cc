#include "programs/controller/election/roster.h"

#include <gmock/gmock.h>

#include "io/store/keys.h"
#include "wire/features.h"

namespace ferry::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RosterTest : public testing::Test {
 protected:
  void beat(const std::string& controller, uint64_t boot = 1, uint64_t term_of_a = 0) {
    Heartbeat heartbeat;
    heartbeat.set_boot(boot);
    for (const char* cell : {"a", "b", "c"}) (*heartbeat.mutable_highest_terms())[cell] = 0;
    (*heartbeat.mutable_highest_terms())["a"] = term_of_a;
    put(store::keys::kControllers + controller, heartbeat);
  }

  void lack_hosts(const std::string& controller, bool lacks) {
    Heartbeat heartbeat;
    wire::announce_features(heartbeat);
    heartbeat.set_lacked_hosts(lacks);
    (*heartbeat.mutable_highest_terms())["a"] = 0;
    put(store::keys::kControllers + controller, heartbeat);
  }

  void put_leader(const std::string& controller, const std::vector<std::string>& cells) {
    LeaderRecord record;
    record.set_controller(controller);
    record.set_boot(1);
    for (const std::string& cell : cells) put(store::keys::kLeaders + cell, record);
  }

  void read_after(Duration gap) {
    std::vector<store::Entry> entries;
    for (const auto& [key, entry] : stored_) entries.push_back(entry);
    roster.observe(entries, now_ += gap);
  }

  void keep_beating(const std::vector<std::string>& controllers, Duration length) {
    for (Duration passed{}; passed < length; passed += 100ms) {
      for (const std::string& controller : controllers) beat(controller);
      read_after(100ms);
    }
  }

  Roster roster;

 private:
  void put(const std::string& key, const google::protobuf::Message& value) {
    stored_[key] = {key, value.SerializeAsString(), ++revision_};
  }

  std::map<std::string, store::Entry> stored_;
  store::Revision revision_ = 0;
  Time now_;
};

TEST_F(RosterTest, VacantCellsGoToWhoeverHasTheFewest) {
  put_leader("c0", {"b"});
  keep_beating({"c0", "c1", "c2"}, 1s);
  EXPECT_THAT(roster.cells_to_claim("c0"), IsEmpty());
  EXPECT_THAT(roster.cells_to_claim("c1"), ElementsAre(CellId("a")));
  EXPECT_THAT(roster.cells_to_claim("c2"), ElementsAre(CellId("c")));
}

TEST_F(RosterTest, ASilentLeaderKeepsItsCellsForItsWholeLease) {
  put_leader("c0", {"a", "b", "c"});
  keep_beating({"c0", "c1"}, 1s);
  keep_beating({"c1"}, kLease);
  EXPECT_THAT(roster.cells_to_claim("c1"), IsEmpty());
  keep_beating({"c1"}, 200ms);
  EXPECT_EQ(roster.cells_to_claim("c1").size(), 3);
}

TEST_F(RosterTest, OurOwnAbsenceKillsNobody) {
  put_leader("c0", {"a", "b", "c"});
  keep_beating({"c0", "c1"}, 1s);
  beat("c1");
  read_after(60s);
  EXPECT_THAT(roster.cells_to_claim("c1"), IsEmpty());
}

TEST_F(RosterTest, ARestartVacatesAtOnce) {
  put_leader("c0", {"a", "b", "c"});
  beat("c0", /*boot=*/2);
  read_after(0s);
  EXPECT_EQ(roster.cells_to_claim("c0").size(), 3);
}

TEST_F(RosterTest, ATermHeardAnywhereIsKnownToAll) {
  beat("c0", 1, /*term_of_a=*/3);
  beat("c1", 1, /*term_of_a=*/9);
  read_after(0s);
  EXPECT_EQ(roster.cells().at(CellId("a")).highest_term, Term(9));
}

TEST_F(RosterTest, ANewcomerIsGivenACellOnceItIsSteady) {
  put_leader("c0", {"a", "b", "c"});
  keep_beating({"c0", "c1"}, 1s);
  EXPECT_EQ(roster.cell_to_give_up("c0"), std::nullopt);
  keep_beating({"c0", "c1"}, 5s);
  EXPECT_EQ(roster.cell_to_give_up("c0"), CellId("c"));
  put_leader("c1", {"c"});
  read_after(0s);
  EXPECT_EQ(roster.cell_to_give_up("c0"), std::nullopt);
}

TEST_F(RosterTest, AControllerThatLackedHostsLeadsOnlyIfNoOtherCan) {
  lack_hosts("c0", true);
  read_after(100ms);
  EXPECT_THAT(roster.cells_to_claim("c0"), ElementsAre(CellId("a")));
  lack_hosts("c1", false);
  read_after(100ms);
  EXPECT_THAT(roster.cells_to_claim("c0"), IsEmpty());
  EXPECT_THAT(roster.cells_to_claim("c1"), ElementsAre(CellId("a")));
}

}  // namespace
}  // namespace ferry::controller
