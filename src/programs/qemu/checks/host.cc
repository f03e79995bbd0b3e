#include "programs/qemu/checks/host.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <net/if.h>
#include <sys/syscall.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <set>

#include "io/memory/write_tracker.h"
#include "programs/qemu/checks/apparmor.h"
#include "programs/qemu/checks/hindrances.h"
#include "programs/qemu/checks/host_cpu.h"
#include "programs/qemu/checks/policy.h"
#include "programs/qemu/checks/qualification.h"
#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/libvirt.h"
#include "programs/qemu/state/blocks.h"
#include "programs/qemu/writes/migration_settings.h"
#include "wire/dirty_log.h"
#include "wire/machine.h"

namespace ferry::qemu {
namespace {

constexpr const char* kQualified = "/etc/ferry/qualified.txt";

// QEMU is another user's process. We must freeze it, and see what its vCPUs wait for.
Result<> check_capabilities() {
  __user_cap_header_struct self{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> held{};
  ::syscall(SYS_capget, &self, held.data());
  constexpr uint32_t kNeeded = CAP_TO_MASK(CAP_KILL) | CAP_TO_MASK(CAP_SYS_PTRACE);
  if ((held[0].effective & kNeeded) == kNeeded) return {};
  return fail("real VMs need CAP_KILL and CAP_SYS_PTRACE: see ferry-qemu(8)");
}

// `modes` is the <cpu> of libvirt's domain capabilities.
void list_cpu_features(const libvirt::Connection& connection, pugi::xml_node modes,
                       const std::set<std::string>& features, wire::Hypervisor& host) {
  if (features.empty()) return;
  host.mutable_cpu_features()->Assign(features.begin(), features.end());
  for (const std::string& model : select(modes, "mode/model[@usable='no']")) {
    std::set<std::string> lacking = features_of_model(connection.get(), model);
    std::erase_if(lacking, [&](const std::string& name) { return features.contains(name); });
    wire::Cpu& partial = *host.add_partial_cpus();
    partial.set_model(model);
    partial.set_without(fmt::format("{}", fmt::join(lacking, " ")));
  }
}

Result<> ask_libvirt(const HostSettings& settings, wire::Hypervisor& host) {
  const Result<libvirt::Connection> connection = libvirt::connect(settings.libvirt);
  if (!connection) return fail(connection.error());
  const Result<std::string> all = libvirt::take(::virConnectGetCapabilities(connection->get()));
  if (!all) return fail(all.error());
  if (Result<> allowed = AppArmor().check_rules(*all); !allowed) return allowed;
  const pugi::xml_document capabilities = parse_xml(*all);
  const pugi::xml_node pc = capabilities.select_node("//guest/arch[@name='x86_64']").node();
  host.set_kvm(!select(pc, "domain[@type='kvm']").empty());
  const Result<std::string> for_domains = libvirt::take(::virConnectGetDomainCapabilities(
      connection->get(), nullptr, "x86_64", nullptr, host.kvm() ? "kvm" : "qemu", 0));
  if (!for_domains) return fail(for_domains.error());

  const auto offer = [&](std::string_view kind, const std::vector<std::string>& names) {
    for (const std::string& name : names) host.add_offers(wire::feature(kind, name));
  };
  offer(wire::kDomainType, select(pc, "domain/@type"));
  offer(wire::kMachineType, select(pc, "machine"));
  const pugi::xml_document of_domains = parse_xml(*for_domains);
  const pugi::xml_node cpu = of_domains.first_child().child("cpu");
  offer(wire::kCpuModel, select(cpu, "mode/model[@usable='yes']"));
  const Result<HostCpu> own = HostCpu::ask(connection->get(), host.kvm() ? "kvm" : "qemu");
  if (!own) return fail(own.error());
  offer(wire::kProcessor, {own->processor});
  list_cpu_features(*connection, cpu, own->features, host);
  offer(wire::kTpm, select(of_domains, "*/devices/tpm/enum/value[.='emulator']"));
  std::vector<std::string> bridges = settings.bridges;
  std::erase_if(bridges, [](const auto& name) { return ::if_nametoindex(name.c_str()) == 0; });
  offer(wire::kBridge, bridges);
  offer(wire::kMemoryLayout, {wire::kInRegions});
  if (settings.accepts(HostSettings::kSanlock)) host.add_offers(kSanlockRisk);
  if (settings.accepts(HostSettings::kQemuNamespace)) offer(kRisk, {HostSettings::kQemuNamespace});
  host.add_offers(kCheckpointsFollow);
  host.add_offers(kCachedDisksMove);
  offer(wire::kDevice, settings.devices);
  for (const std::string& folder : settings.folders) {
    offer(wire::kFolder, {std::filesystem::path(folder) / ""});
  }

  unsigned long version = 0;
  ::virConnectGetVersion(connection->get(), &version);
  const auto major = static_cast<int64_t>(version / 1'000'000);
  const auto minor = static_cast<int64_t>(version / 1000 % 1000);
  host.set_qemu_version(fmt::format("{}.{}.{}", major, minor, version % 1000));
  if (is_qualified_version(major, minor) &&
      why_unusable(best_log_kind(major, host.kvm())).empty()) {
    host.add_offers(wire::kDirtyLog);
  }
  return {};
}

Result<> check_host(const HostSettings& settings, wire::Hypervisor& host) {
  if (const Result<Fd> device = open_fault_device(); !device) return fail(device.error());
  if (const Result<> allowed = check_capabilities(); !allowed) return allowed;
  if (Result<> asked = ask_libvirt(settings, host); !asked) return asked;
  if (settings.accepts(HostSettings::kRootQemu)) return {};
  const Result<uid_t> user = find_qemu_user(settings);
  if (!user) return fail(user.error());
  if (*user != 0 && *user != ::geteuid()) return {};
  return fail(
      "libvirt runs QEMU as root or as the agent's user, so one VM could stall this host's moves: "
      "change `user` in qemu.conf, or add root-qemu to vm-risks");
}

}  // namespace

wire::Hypervisor describe_host(const HostSettings& settings) {
  wire::Hypervisor host;
  if (const Result<> fit = check_host(settings, host); !fit) host.set_unavailable(fit.error());
  if (const Result<> able = check_tracking(settings, host.kvm()); !able) {
    host.set_no_hybrid(able.error());
  }
  return host;
}

Result<> check_tracking(const HostSettings& settings, bool kvm) {
  if (Result<> able = memory::WriteTracker::check_kernel(); !able) return able;
  if (!kvm || settings.hybrid_under_kvm || is_qualified(kQualified)) return {};
  return fail(
      "this hardware and kernel have not been qualified for hybrid mode: see ferry-qemu(8)");
}

Result<uid_t> find_qemu_user(const HostSettings& settings) {
  const Result<libvirt::Connection> connection = libvirt::connect(settings.libvirt);
  if (!connection) return fail(connection.error());
  const Result<std::string> all = libvirt::take(::virConnectGetCapabilities(connection->get()));
  if (!all) return fail(all.error());
  const std::string label = select_one(parse_xml(*all), "//secmodel[model='dac']/baselabel");
  if (!label.starts_with('+')) return fail("libvirt does not say which user runs QEMU");
  return static_cast<uid_t>(std::strtoul(label.c_str(), nullptr, 10));  // +USER:+GROUP
}

Result<Fd> open_fault_device() {
  Fd device(::open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
  if (device) return device;
  return fail(fmt::format(
      "real VMs need /dev/userfaultfd ({}): {}", std::strerror(errno),
      errno == ENOENT ? "that takes Linux 6.1" : "let the agent's user read and write it"));
}

}  // namespace ferry::qemu
