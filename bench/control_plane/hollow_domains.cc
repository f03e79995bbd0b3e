#include "hollow_domains.h"

#include <fmt/format.h>

#include "base/units.h"
#include "wire/dirty_log.h"
#include "wire/machine.h"

namespace ferry::bench {
namespace {

// About as many as libvirt lists for a server of today.
constexpr int kMachineTypes = 70;
constexpr int kCpuModels = 60;
constexpr int kCpuFeatures = 150;
constexpr int kFeaturesBeyondAModel = 40;
constexpr uint64_t kDomainPages = 128 * kGiB / kPageBytes;

std::string feature_name(int number) { return fmt::format("feature-{:03}", number); }

wire::Machine needs_of(uint64_t number) {
  wire::Machine machine;
  machine.add_needs(wire::feature(wire::kDomainType, "kvm"));
  machine.add_needs(
      wire::feature(wire::kMachineType, fmt::format("pc-{}", number % kMachineTypes)));
  machine.add_needs(wire::feature(wire::kBridge, number % 10 == 2 ? "rare" : "tenants"));
  machine.add_needs(wire::feature(wire::kFolder, "/shared/"));
  machine.mutable_cpu()->set_model(fmt::format("model-{}", number % kCpuModels));
  std::string& with = *machine.mutable_cpu()->mutable_with();
  for (int each = 0; each < kFeaturesBeyondAModel; ++each) {
    with += (with.empty() ? "" : " ") + feature_name(each);
  }
  return machine;
}

}  // namespace

void give_libvirt(wire::Report& host) {
  wire::Hypervisor& hypervisor = *host.mutable_hypervisor();
  hypervisor.set_qemu_version("10.0.2");
  hypervisor.set_kvm(true);
  hypervisor.add_offers(wire::kDirtyLog);
  hypervisor.add_offers(wire::feature(wire::kDomainType, "kvm"));
  hypervisor.add_offers(wire::feature(wire::kBridge, "tenants"));
  for (int each = 0; each < kMachineTypes; ++each) {
    hypervisor.add_offers(wire::feature(wire::kMachineType, fmt::format("pc-{}", each)));
  }
  for (int each = 0; each < kCpuModels; ++each) {
    hypervisor.add_offers(wire::feature(wire::kCpuModel, fmt::format("model-{}", each)));
  }
  for (int each = 0; each < kCpuFeatures; ++each) hypervisor.add_cpu_features(feature_name(each));
  for (const bool is_local : {false, true}) {
    wire::Census::Storage& storage = *host.mutable_census()->add_storage();
    storage.set_folder(is_local ? "/local/" : "/shared/");
    storage.set_id(std::hash<std::string>{}(is_local ? host.host() : ""));
    storage.set_is_local(is_local);
    hypervisor.add_offers(wire::feature(wire::kFolder, storage.folder()));
  }
}

void add_domain(wire::Report& host, uint64_t number) {
  wire::Census& census = *host.mutable_census();
  wire::VmSpec outline;
  outline.set_pages(kDomainPages);
  outline.set_vcpus(16);
  outline.mutable_machine();
  wire::Census::Domain& domain = *census.add_domains();
  domain.set_name(fmt::format("{}domain{}", host.cell(), number));
  domain.set_pages(outline.pages());
  domain.set_outline(outline.SerializeAsString());
  if (number % 10 == 0) {
    domain.mutable_inspection()->set_refusal("a writable disk is in the format QED");
  } else {
    *domain.mutable_inspection()->mutable_machine() = needs_of(number);
  }
  wire::Census::Identity& identity = *census.add_identities();
  identity.set_name(domain.name());
  identity.set_uuid(fmt::format("{:036}", std::hash<std::string>{}(domain.name())));
  identity.set_has_started(true);
  identity.add_storage(census.storage(number % 10 == 1 ? 1 : 0).id());
}

}  // namespace ferry::bench
