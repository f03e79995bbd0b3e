#include "core/host/testing/rig.h"

namespace ferry::host {
namespace {

class HostCensus : public Rig {
 protected:
  HostCensus() {
    start_agent();
    ticks(2);
  }

  bool may_have_other_vms() const override { return true; }
  void list_domains(const std::function<void(const wire::Census&)>& on_answer) override {
    ++questions;
    after(delay, [on_answer, listed = libvirt] { on_answer(listed); });
  }

  void ticks(int count) {
    for (; count > 0; --count) {
      host->tick();
      run_for(kTickInterval);
    }
  }

  wire::Census::Domain& start_domain(const std::string& name, uint64_t pages = kGuestPages) {
    wire::Census::Domain& domain = *libvirt.add_domains();
    domain.set_name(name);
    domain.set_pages(pages);
    return domain;
  }

  void become_safe() {
    set_service(wire::Orders::DRAINING);
    ticks(5);
    ASSERT_TRUE(host->report().safe_to_reboot());
  }

  wire::Census libvirt;
  Duration delay = 1ms;
  int questions = 0;
};

TEST_F(HostCensus, ADomainThatStartedSinceTheLastLookKeepsTheHostFromSayingSafe) {
  start_domain("legacy");
  set_service(wire::Orders::DRAINING);
  EXPECT_FALSE(host->report().safe_to_reboot());
  ticks(10);
  EXPECT_FALSE(host->report().stays_closed());
  ASSERT_EQ(host->report().census().domains_size(), 1);
  libvirt.Clear();
  ticks(5);
  EXPECT_TRUE(host->report().safe_to_reboot());
}

TEST_F(HostCensus, AReportTellsWhichStorageTheHostHas) {
  libvirt.add_storage()->set_folder("/nfs/");
  ticks(40);
  ASSERT_EQ(host->report().census().storage_size(), 1);
  EXPECT_EQ(host->report().census().storage(0).folder(), "/nfs/");
}

TEST_F(HostCensus, AnOvercommittedHostLaunchesTheGuestOfADomainThatItRuns) {
  wire::Hypervisor hypervisor;
  hypervisor.set_qemu_version("7.2.19");
  host->set_hypervisor(hypervisor);
  for (const char* name : {"a", "b", "c"}) start_domain(name);
  ticks(10);
  held = 3 * kGuestPages;
  wire::Orders orders;
  wire::VmSpec& spec = *orders.add_create()->mutable_spec() = spec_of("c");
  spec.mutable_machine();
  host->obey(orders);
  EXPECT_EQ(host->report().outcomes_size(), 0);
  EXPECT_EQ(std::ranges::count(actions, std::string("attach")), 1);
}

TEST_F(HostCensus, AFailedProbeLeavesWhatWasKnownOfTheHypervisor) {
  wire::Hypervisor known;
  known.set_qemu_version("7.2.19");
  known.set_no_hybrid("its kernel misses writes");
  known.add_cpu_features("avx2");
  host->set_hypervisor(known);
  wire::Hypervisor failed;
  failed.set_unavailable("libvirt does not answer");
  host->set_hypervisor(failed);
  failed.MergeFrom(known);
  EXPECT_EQ(host->report().hypervisor().DebugString(), failed.DebugString());
  host->set_hypervisor(known);
  EXPECT_EQ(host->report().hypervisor().DebugString(), known.DebugString());
}

TEST_F(HostCensus, DomainsThatAreEnrolledTogetherCountOnce) {
  wire::Hypervisor hypervisor;
  hypervisor.set_qemu_version("7.2.19");
  host->set_hypervisor(hypervisor);
  wire::Orders orders;
  for (const char* name : {"first", "second"}) {
    start_domain(name);
    (*orders.add_create()->mutable_spec() = spec_of(name)).mutable_machine();
  }
  ticks(5);
  host->obey(orders);
  EXPECT_EQ(host->report().guests_size(), 2);
}

TEST_F(HostCensus, ASafeHostAsksLibvirtBeforeItEchoesOrders) {
  become_safe();
  start_domain("legacy");
  wire::Orders orders;
  orders.set_term(1);
  orders.set_sequence(7);
  orders.set_incarnation(host->report().incarnation());
  host->on_leaders_orders(orders);
  EXPECT_EQ(host->report().orders_sequence(), 0);
  run_for(10ms);
  EXPECT_EQ(host->report().orders_sequence(), 7);
  EXPECT_FALSE(host->report().safe_to_reboot());
  EXPECT_TRUE(host->report().census().withholds_safe());
}

TEST_F(HostCensus, OrdersThatAskForACensusAreEchoedWithANewOne) {
  start_domain("legacy");
  ticks(5);
  libvirt.Clear();
  wire::Orders orders;
  orders.set_term(1);
  orders.set_sequence(7);
  orders.set_incarnation(host->report().incarnation());
  orders.set_take_census(true);
  host->on_leaders_orders(orders);
  EXPECT_EQ(host->report().orders_sequence(), 0);
  run_for(10ms);
  EXPECT_EQ(host->report().orders_sequence(), 7);
  EXPECT_TRUE(host->report().census().domains().empty());
}

TEST_F(HostCensus, AHungLibvirtIsAskedOnceAndItsLateAnswerIsNotBelieved) {
  become_safe();
  delay = 10s;
  questions = 0;
  std::optional<bool> answer;
  host->when_current([&] { answer = host->report().safe_to_reboot(); });
  ticks(40);
  EXPECT_EQ(answer, false);
  EXPECT_EQ(questions, 1);
  start_domain("legacy");
  ticks(12);
  EXPECT_EQ(questions, 2);
  EXPECT_FALSE(host->report().safe_to_reboot());
}

TEST_F(HostCensus, AnAnswerThatGrewOldWhileTheAgentWasFrozenIsNotBelieved) {
  become_safe();
  delay = 10s;
  std::optional<bool> answer;
  host->when_current([&] { answer = host->report().safe_to_reboot(); });
  start_domain("legacy");
  run_for(11s);
  EXPECT_EQ(answer, false);
}

TEST_F(HostCensus, ANewAgentIsNotSafeUntilLibvirtHasAnsweredIt) {
  become_safe();
  start_agent();
  EXPECT_FALSE(host->report().safe_to_reboot());
  ticks(1);
  EXPECT_TRUE(host->report().safe_to_reboot());
}

TEST_F(HostCensus, AnUnknownDomainTakesRoomEvenWhileLibvirtIsDown) {
  start_domain("legacy", 2 * kGuestPages);
  ticks(5);
  libvirt.Clear();
  libvirt.set_doubt("libvirt: no such socket");
  ticks(5);
  wire::Orders orders;
  *orders.add_create()->mutable_spec() = spec_of("vm");
  host->obey(orders);
  EXPECT_EQ(host->report().guests_size(), 0);
}

TEST_F(HostCensus, AModelGuestDoesNotStandForADomainOfItsName) {
  create("vm");
  start_domain("vm");
  ticks(3);
  EXPECT_EQ(host->report().census().domains_size(), 1);
}

TEST_F(HostCensus, ADomainOfFerrysThatLingersIsAwaitedAndNotCalledUnknown) {
  start_domain("web").set_under_ferry(true);
  set_service(wire::Orders::DRAINING);
  ticks(5);
  EXPECT_EQ(host->report().census().domains_size(), 0);
  EXPECT_FALSE(host->report().safe_to_reboot());
}

}  // namespace
}  // namespace ferry::host
