// Jobs under random cuts, deaths, new leaders and old or empty stores and disks.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

class Storm {
 public:
  explicit Storm(uint64_t seed)
      : rig_(3, 3, 4096, {.power_probe = seed % 2 == 0}, seed),
        request_(seed % 3 == 0 ? "hosts: 'r0'"
                               : "kind: rolling hosts: 'all' max_hosts_down: 2 max_failed_hosts: "
                                 "-1 patch_level: 'new'") {
    for (const auto& [name, host] : rig_.hosts.hosts) {
      names_.push_back(name);
      for (uint32_t mib : {256, 512}) rig_.create(fmt::format("{}-{}", name, mib), name, mib);
    }
    rig_.after_step = [this] { check(); };
  }

  void run() {
    for (int round = 0; round < 40 && !::testing::Test::HasFailure(); ++round) {
      resubmit();
      strike();
      rig_.run(Rig::kStep * (rig_.random() % 30));
    }
    for (auto& [name, host] : rig_.hosts.hosts) heal(host);
    rig_.run(10s);
    resubmit();
    const api::Job job = rig_.finish();
    // A guest that an earlier job lost may have left its image on one of this job's hosts.
    const bool keeps_an_image = std::ranges::any_of(keepers_, [&](const std::string& host) {
      return job.reason().find(host + " keeps the image") != std::string::npos;
    });
    EXPECT_EQ(job.state(),
              job.vms().lost() > 0 || keeps_an_image ? api::Job::failed : api::Job::completed)
        << job.DebugString();
    EXPECT_EQ(job.vms().waiting() + job.vms().sick() + job.failures_size(), 0) << job.DebugString();
    rig_.run(70s);

    for (const api::Vm& vm : rig_.cell->vms()) {
      EXPECT_EQ(vm.state(), rig_.hosts.survives(vm.id()) ? api::Vm::running : api::Vm::lost)
          << vm.DebugString();
    }
    EXPECT_TRUE(rig_.cell->migrations({.active = true}).empty());
    for (const auto& [name, host] : rig_.hosts.hosts) {
      const wire::Report report = rig_.hosts.report(host);
      EXPECT_EQ(report.migrations_size() + report.outcomes_size(), 0) << report.DebugString();
    }
  }

 private:
  void check() {
    for (; checked_events_ < rig_.events.size(); ++checked_events_) {
      const api::Event& event = rig_.events[checked_events_];
      if (event.kind() != "vm" || event.state() != "lost") continue;
      EXPECT_FALSE(rig_.hosts.survives(event.vm())) << event.message();
    }
    for (const auto& [name, host] : rig_.hosts.hosts) {
      for (const auto& [vm, image] : host.images) {
        if (image.guest.state() > wire::GuestReport::RUNNING && !rig_.hosts.survives(vm)) {
          keepers_.insert(name);
        }
      }
    }
    for (const auto& [vm, count] : rig_.hosts.creations) {
      ASSERT_EQ(count, 1) << vm;
      ASSERT_LE(rig_.hosts.running_copies(vm), 1) << vm;
    }
  }

  void resubmit() {
    if (!rig_.cell->job(JobId("job"))) rig_.submit(request_);
  }

  void heal(ModelHosts::Host& host) {
    host.cut = false;
    if (std::erase(switched_off_, &host) > 0) rig_.hosts.power_on(host);
  }

  void strike() {
    ModelHosts::Host& host = rig_.hosts[names_[rig_.random() % names_.size()]];
    const uint64_t draw = rig_.random() % 40;
    if (draw < 6) {
      host.cut = true;
    } else if (draw < 22) {
      for (auto& [name, any] : rig_.hosts.hosts) heal(any);
    } else if (draw < 24 && host.powered && !host.self.safe_to_reboot() && !host.draining) {
      rig_.hosts.power_off(host);
      switched_off_.push_back(&host);
    } else if (draw < 26 && !host.images.empty()) {
      rig_.hosts.kill_guest(host, host.images.begin()->first);
    } else if (draw < 29) {
      host.self.clear_outcomes();
    } else if (draw < 32) {
      backup_ = rig_.store;
    } else {
      rig_.depose();
      rig_.run(Rig::kStep * (rig_.random() % 40));
      if (draw < 35) rig_.store = backup_;
      rig_.elect();
    }
  }

  Rig rig_;
  const std::string request_;
  std::vector<std::string> names_;
  std::vector<ModelHosts::Host*> switched_off_;
  std::set<std::string> keepers_;  // the hosts that have had the image of a lost guest
  Store backup_;
  size_t checked_events_ = 0;
};

TEST(Cell, NeverLosesFalselyCopiesOrStrandsAGuest) {
  const char* wanted = std::getenv("FERRY_SEEDS");
  const uint64_t seeds = wanted ? std::stoull(wanted) : 60;
  for (uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Storm(seed).run();
  }
}

}  // namespace
}  // namespace ferry::fleet::testing
