// What an operator was told is done outlasts the leader, and is not undone by a late request.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

class Confirmed : public ::testing::Test {
 protected:
  Confirmed() {
    rig.reboots_safe_hosts = false;
    rig.create("vm", "r0h0", 1024);
  }

  // The fence of a request that is sent now.
  std::string fence() {
    rig.step();
    const std::string text = fmt::format(" fence {{ request: {} sent_after_ns: {} }}", ++requests,
                                         rig.now.time_since_epoch() / 1ns);
    rig.step();
    return text;
  }

  static bool is_overtaken(const api::Reply& reply) {
    return reply.has_error() && reply.error().code() == api::Reply::Error::unavailable;
  }

  void empty_the_host(const std::string& request = "hosts: 'r0h0'") {
    rig.submit(request);
    ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h0").safe_to_reboot(); }));
    rig.run(1s);
  }

  // The host hears nothing of it before two leaders have come and gone.
  void ask_while_away(const std::string& command) {
    host.cut = true;
    rig.run(4s);
    ASSERT_FALSE(rig.command(command).has_error());
    for (int term = 0; term < 2; ++term) {
      rig.elect();
      rig.run(3s);
    }
    host.cut = false;
    rig.run(5s);
  }

  Rig rig{1, 3, 2048};
  ModelHosts::Host& host = rig.hosts["r0h0"];
  int requests = 0;
};

TEST_F(Confirmed, ALateUncordonUndoesNoCordon) {
  const std::string late = fence();
  rig.command("cordon_host { host: 'r0h0' }" + fence());
  EXPECT_TRUE(is_overtaken(rig.command("uncordon_host: 'r0h0'" + late)));
  EXPECT_EQ(rig.host("r0h0").state(), api::cordoned);
  EXPECT_TRUE(rig.command("uncordon_host: 'r0h1'" + late).has_host());
  EXPECT_EQ(rig.command("uncordon_host: 'r0h0'" + fence()).host().state(), api::in_service);
}

TEST_F(Confirmed, ARefusalKeepsOutOnlyEarlierCopiesOfItsRequest) {
  const auto of = [](std::string fence, const std::string& digest) {
    return fence.insert(fence.rfind('}'), " digest: '" + digest + "'");
  };
  const std::string late = fence(), cordon = "cordon_host { host: 'r0h0' }";
  EXPECT_FALSE(rig.command("note_refusal: true" + of(fence(), "a")).has_error());
  EXPECT_TRUE(is_overtaken(rig.command(cordon + of(late, "a"))));
  EXPECT_TRUE(rig.command(cordon + of(late, "b")).has_host());
  EXPECT_TRUE(rig.command(cordon + of(fence(), "a")).has_host());
}

TEST_F(Confirmed, ALateUncordonUndoesNoEvacuation) {
  const std::string late = fence();
  rig.command("submit_job { id: 'job' request { hosts: 'r0h0' } }" + fence());
  rig.finish();
  EXPECT_TRUE(is_overtaken(rig.command("uncordon_host: 'r0h0'" + late)));
}

TEST_F(Confirmed, ANewLeaderRefusesWhatWasSentBeforeItsTerm) {
  const std::string late = fence();
  rig.elect();
  EXPECT_TRUE(is_overtaken(rig.command("uncordon_host: 'r0h0'" + late)));
}

TEST_F(Confirmed, ALateResumeOrChangeUndoesNoPause) {
  rig.submit("hosts: 'r0h0' not_before: 1e12");
  const std::string late = fence();
  rig.command("pause_job: 'job'" + fence());
  EXPECT_TRUE(is_overtaken(rig.command("resume_job: 'job'" + late)));
  EXPECT_TRUE(is_overtaken(rig.command("change_job { job: 'job' }" + late)));
  EXPECT_EQ(rig.job().state(), api::Job::paused);
}

TEST_F(Confirmed, ALateCreationBringsNoDeletedGuestBack) {
  const std::string late = fence();
  rig.command(fmt::format("delete_vm: '{}'", rig.vm("vm").uid()) + fence());
  rig.run(2s);
  EXPECT_TRUE(is_overtaken(rig.command("create_vm { id: 'vm' memory_mib: 1 }" + late)));
  EXPECT_TRUE(rig.cell->vms().empty());
}

TEST_F(Confirmed, ALateJobUndoesNoUncordon) {
  const std::string late = fence();
  rig.command("uncordon_host: 'r0h0'" + fence());
  EXPECT_TRUE(is_overtaken(rig.command("submit_job { id: 'job' request { hosts: 'r0' } }" + late)));
  EXPECT_TRUE(rig.cell->jobs().empty());
}

TEST_F(Confirmed, ADeletionOutlastsItsLeader) {
  ask_while_away("delete_vm: 'vm'");
  EXPECT_TRUE(rig.cell->vms().empty());
  EXPECT_TRUE(host.images.empty());
}

TEST_F(Confirmed, AnUncordonOutlastsItsLeader) {
  empty_the_host();
  ask_while_away("uncordon_host: 'r0h0'");
  EXPECT_FALSE(host.self.cordoned());
  EXPECT_FALSE(rig.store.at("host/r0h0").host().has_reopening());
}

TEST_F(Confirmed, AnUncordonInAnOldStoreOpensNoHostThatWasCalledSafeSince) {
  for (const bool has_another_term : {false, true}) {
    rig.command("cordon_host { host: 'r0h0' }");
    rig.run(1s);
    rig.command("uncordon_host: 'r0h0'");
    const Store old = rig.store;
    ASSERT_TRUE(old.at("host/r0h0").host().has_reopening());
    rig.run(1s);
    if (has_another_term) rig.elect();
    rig.command("cordon_host { host: 'r0h0' }");
    ASSERT_TRUE(rig.run_until([&] { return !host.images.empty() || host.self.safe_to_reboot(); }));
    if (!host.images.empty()) empty_the_host();
    rig.store = old;
    rig.elect();
    rig.run(5s);
    EXPECT_TRUE(host.self.safe_to_reboot());
  }
}

TEST_F(Confirmed, NorDoesOneThatWasGivenWhileTheHostWasOff) {
  rig.command("cordon_host { host: 'r0h1' }");
  ModelHosts::Host& other = rig.hosts["r0h1"];
  rig.hosts.power_off(other);
  rig.run(4s);
  rig.command("uncordon_host: 'r0h1'");
  const Store old = rig.store;
  rig.hosts.power_on(other);
  rig.run(3s);
  rig.submit("hosts: 'r0h1'");
  ASSERT_TRUE(rig.run_until([&] { return other.self.safe_to_reboot(); }));
  rig.store = old;
  rig.elect();
  rig.run(5s);
  EXPECT_TRUE(other.self.safe_to_reboot());
}

TEST_F(Confirmed, NorAfterThatHostsAgentHasRestartedOrItHasRebooted) {
  empty_the_host();
  for (const bool reboots : {false, true}) {
    rig.command("uncordon_host: 'r0h0'");
    const Store old = rig.store;
    rig.run(1s);
    rig.command("cordon_host { host: 'r0h0' }");
    ASSERT_TRUE(rig.run_until([&] { return host.self.safe_to_reboot(); }));
    rig.depose();
    host.self.set_orders_sequence(0);
    if (reboots) {
      rig.hosts.power_off(host);
      rig.hosts.power_on(host);
    }
    rig.store = old;
    rig.elect();
    rig.run(5s);
    EXPECT_TRUE(host.self.stays_closed());
  }
}

TEST_F(Confirmed, PatchedOutlastsItsLeader) {
  empty_the_host("kind: rolling hosts: 'r0h0'");
  ask_while_away("host_patched: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(Confirmed, AnUncordonOutlastsItsLeaderAndARebootOfItsHost) {
  empty_the_host();
  rig.hosts.power_off(host);
  rig.command("uncordon_host: 'r0h0'");
  rig.elect();
  rig.hosts.power_on(host);
  rig.run(10s);
  EXPECT_FALSE(host.self.cordoned());
}

TEST_F(Confirmed, AnOldUncordonOpensNoHostThatHasForgottenWhatClosedIt) {
  empty_the_host();
  rig.command("uncordon_host: 'r0h0'");
  const Store old = rig.store;
  rig.run(1s);
  rig.command("cordon_host { host: 'r0h0' }");
  ASSERT_TRUE(rig.run_until([&] { return host.self.safe_to_reboot(); }));
  rig.depose();
  host.self.clear_closed_by_term();
  rig.store = old;
  rig.elect();
  rig.run(5s);
  EXPECT_TRUE(host.self.stays_closed());
}

TEST_F(Confirmed, AVerificationAndItsResultOutlastTheirLeader) {
  host.cut = true;
  ASSERT_TRUE(rig.command("verify_vm: 'vm'").has_vm());
  rig.elect();
  rig.run(3s);
  host.cut = false;
  rig.run(2s);
  EXPECT_EQ(rig.vm("vm").verification().result(), api::Verification::verified);
  host.cut = true;
  rig.elect();
  EXPECT_EQ(rig.vm("vm").verification().result(), api::Verification::verified);
}

// The after-move command is noted from the move's view, as the event of its end is stored.
TEST_F(Confirmed, AMoveIsKeptUntilItsEndIsStored) {
  Rig small{1, 6, 2048, {.ended_migrations_kept = 1}};
  for (const std::string name : {"r0h0", "r0h1", "r0h2"}) small.create("on-" + name, name, 2048);
  small.submit("hosts: ['r0h0', 'r0h1', 'r0h2']");
  small.hosts.pages_per_step = 0;
  small.run(3s);
  ASSERT_EQ(small.cell->migrations({.states = {"postcopy"}}).size(), 3u);
  small.store_answers = false;
  api::Command cordon;  // its write holds up the next
  cordon.mutable_cordon_host()->set_host("r0h0");
  small.cell->handle_command(CommandId(2), cordon, small.now);
  small.step();
  small.hosts.pages_per_step = 1 << 20;
  small.run(2s);
  EXPECT_EQ(small.cell->migrations({.states = {"completed"}}).size(), 3u);
  small.store_answers = true;
  small.run(2s);
  EXPECT_EQ(small.cell->migrations().size(), 1u);
}

TEST_F(Confirmed, AnAbortOutlastsItsLeader) {
  rig.submit("hosts: 'r0h0'");
  ASSERT_TRUE(rig.run_until([&] { return host.images.at("vm").outbound.has_value(); }));
  const std::string id = rig.cell->migrations()[0].id();
  for (auto& [name, one] : rig.hosts.hosts) one.cut = true;
  ASSERT_FALSE(rig.command(fmt::format("abort_migration: '{}'", id)).has_error());
  rig.elect();
  host.cut = false;
  rig.run(2s);  // too soon for it to be given up for its destination's silence
  EXPECT_EQ(rig.cell->migration(MigrationId(id))->state(), api::Migration::aborted);
}

}  // namespace
}  // namespace ferry::fleet::testing
