// A test fixture: three hosts that have libvirt, and a real VM called "web" on r0h0.
#pragma once

#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"
#include "wire/census.h"

namespace ferry::fleet::testing {

class RealVmsRig : public ::testing::Test {
 protected:
  static constexpr const char* kUuid = "5f1c0000-0000-4000-8000-000000000001";
  static constexpr uint32_t kMib = 512;

  void SetUp() override {
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.mutable_hypervisor()->set_qemu_version("7.2.19");
      host.self.mutable_census();
    }
    rig.run(1s);
    rig.create("web", "r0h0", kMib, R"(machine {} labels: "app=web")");
    define("r0h0", kUuid);
    rig.run(2s);
    // An agent lists no domain that has a guest.
    rig.after_step = [this] {
      for (auto& [name, host] : rig.hosts.hosts) {
        if (host.images.contains("web")) host.self.mutable_census()->clear_domains();
      }
    };
  }

  void define(const std::string& host, const std::string& uuid) {
    wire::Census::Identity& domain = *rig.hosts[host].self.mutable_census()->add_identities();
    domain.set_name("web");
    domain.set_uuid(uuid);
    domain.set_has_started(true);
  }

  // Its guest ends, and its host forgets the domain.
  void shut_down(const std::string& reason = "it was migrated away") {
    ModelHosts::Host& host = rig.hosts[rig.vm("web").host()];
    rig.hosts.kill_guest(host, "web");
    wire::Outcome& outcome = *host.self.mutable_outcomes()->rbegin();
    outcome.set_shut_down(true);
    outcome.set_reason(reason);
    host.self.mutable_census()->Clear();
    rig.run(3s);
  }

  wire::Census::Domain& start_outside_ferry(const std::string& host,
                                            const std::string& uuid = kUuid) {
    define(host, uuid);
    wire::VmSpec outline;
    outline.set_pages(kMib * kMiB / kPageBytes);
    outline.set_vcpus(1);
    outline.mutable_machine();
    wire::Census::Domain& domain = *rig.hosts[host].self.mutable_census()->add_domains();
    domain.set_name("web");
    domain.set_pages(outline.pages());
    domain.set_outline(outline.SerializeAsString());
    return domain;
  }

  Rig rig{1, 3, 2048};
};

}  // namespace ferry::fleet::testing
