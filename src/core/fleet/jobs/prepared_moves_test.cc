// A move that was prepared ahead outlasts its leader, and `aborted` stays final.
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

class PreparedMoves : public ::testing::Test {
 protected:
  void SetUp() override {
    rig.create("vm", "r0h0", 1024);
    rig.create("other", "r0h0", 512);
    rig.hosts.pages_per_step = 512;
    rig.submit("hosts: 'r0h0'");
    rig.run(2s);
    for (const auto& [name, image] : rig.hosts["r0h0"].images) {
      if (image.outbound && !image.allowed && image.outbound->ready())
        spec = image.outbound->spec();
    }
    ASSERT_NE(spec.id(), "");
  }

  api::Migration::State state() const {
    return rig.cell->migration(MigrationId(spec.id())).value().state();
  }
  void cut(bool source, bool destination) {
    rig.hosts[spec.source()].cut = source;
    rig.hosts[spec.destination()].cut = destination;
  }

  // Gives it up while those hosts are cut off, and then loses every write since. Returns what the
  // first leader showed.
  api::Migration::State abort_and_forget(bool cuts_source, bool cuts_destination) {
    const Store old = rig.store;
    cut(cuts_source, cuts_destination);
    rig.command("abort_migration: '" + spec.id() + "'");
    rig.run(20s);
    const api::Migration::State shown = state();
    rig.store = old;
    rig.elect();
    cut(false, false);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
    return shown;
  }

  bool has_moved_its_guest() {
    const auto& images = rig.hosts[spec.destination()].images;
    return std::ranges::any_of(
        images, [&](const auto& entry) { return entry.second.guest.arrived_by() == spec.id(); });
  }

  Rig rig{1, 3, 2048};
  wire::MigrationSpec spec;
};

TEST_F(PreparedMoves, OneOutlastsTwoElections) {
  rig.elect();
  rig.run(1s);
  rig.elect();
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(state(), api::Migration::completed);
  EXPECT_EQ(rig.cell->migrations().size(), 2U);
}

TEST_F(PreparedMoves, OneIsNotCalledAbortedWhileBothOfItsHostsAreSilent) {
  EXPECT_EQ(abort_and_forget(true, true), api::Migration::preparing);
}

TEST_F(PreparedMoves, ItsDestinationsWordEndsItForGood) {
  EXPECT_EQ(abort_and_forget(true, false), api::Migration::aborted);
  EXPECT_FALSE(has_moved_its_guest());
}

TEST_F(PreparedMoves, ItsSourcesWordEndsItForGood) {
  EXPECT_EQ(abort_and_forget(false, true), api::Migration::aborted);
  EXPECT_FALSE(has_moved_its_guest());
}

TEST_F(PreparedMoves, OneThatWasGivenUpInACutIsNotReleasedByTheNextLeader) {
  cut(true, true);
  rig.command("abort_migration: '" + spec.id() + "'");
  rig.elect();
  cut(false, false);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(state(), api::Migration::aborted);
}

TEST_F(PreparedMoves, OneIsNotReleasedUnderACeilingThatWasLoweredBeforeItsHostsWereHeard) {
  cut(true, true);
  rig.elect();
  rig.command("change_job { job: 'job' change { max_in_flight: 1 } max_in_flight: 1 }");
  cut(false, false);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(state(), api::Migration::aborted);
}

}  // namespace
}  // namespace ferry::fleet::testing
