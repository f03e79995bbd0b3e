#include "programs/qemu/host.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdio>
#include <cstring>

#include "base/files.h"
#include "io/memory/write_tracker.h"
#include "programs/qemu/child.h"
#include "programs/qemu/tap.h"

namespace ferry::qemu {
namespace {

constexpr Duration kPatience = 30s;

// Some nested hosts have a /dev/kvm with no hardware behind it, which can't boot a stock kernel.
bool kvm_works() {
  const std::string cpus = read_file("/proc/cpuinfo").value_or("");
  return (cpus.find(" vmx") != std::string::npos || cpus.find(" svm") != std::string::npos) &&
         Fd(::open("/dev/kvm", O_RDWR | O_CLOEXEC));
}

// Only a versioned PC is the same hardware under every later QEMU.
void list_machine_types(const Json& machines, wire::Hypervisor& host) {
  std::vector<std::pair<std::array<unsigned, 3>, std::string>> types;
  for (const Json& machine : items_at(machines, "")) {
    const std::string name = text_at(machine, "/name");
    if (!name.starts_with("pc-q35-") && !name.starts_with("pc-i440fx-")) continue;
    std::array<unsigned, 3> version{};
    std::sscanf(&name[name.rfind('-')], "-%4u.%4u.%4u", version.data(), &version[1], &version[2]);
    types.emplace_back(version, name);
  }
  std::ranges::sort(types, std::greater());
  for (auto& [version, name] : types) host.add_machine_types(std::move(name));
}

void list_cpu_models(const Json& models, wire::Hypervisor& host) {
  for (const Json& model : items_at(models, "")) {
    if (flag_at(model, "/migration-safe") && items_at(model, "/unavailable-features").empty()) {
      host.add_cpu_models(text_at(model, "/name"));
    }
  }
}

Result<> ask_qemu(const HostSettings& settings, wire::Hypervisor& host) {
  Child::Plan plan(settings);
  Result<Fd> monitor = plan.add_monitor();
  if (!monitor) return fail(monitor.error());
  plan.add({"-machine", "none", "-accel", host.accelerator() == wire::KVM ? "kvm" : "tcg"});
  const Result<Child> child = Child::spawn(std::move(plan), false);
  if (!child) return fail(child.error());

  Qmp qmp(std::move(*monitor), kPatience);
  if (!qmp.call("qmp_capabilities")) return fail(child->end_and_explain());
  host.set_qemu_version(ask_version(qmp));
  list_machine_types(qmp.call("query-machines").value_or(nullptr), host);
  list_cpu_models(qmp.call("query-cpu-definitions").value_or(nullptr), host);
  if (host.cpu_models().empty()) return fail(child->end_and_explain());
  return {};
}

Result<> check_host(const HostSettings& settings, wire::Hypervisor& host) {
  if (const Result<Fd> device = open_fault_device(); !device) return fail(device.error());
  if (!settings.bridges.empty()) {
    if (const Result<> allowed = Tap::check_rights(); !allowed) return allowed;
  }
  return ask_qemu(settings, host);
}

}  // namespace

wire::Hypervisor describe_settings(const HostSettings& settings) {
  wire::Hypervisor host;
  const bool kvm = settings.accelerator == "auto" ? kvm_works() : settings.accelerator == "kvm";
  host.set_accelerator(kvm ? wire::KVM : wire::TCG);
  host.mutable_folders()->Add(settings.folders.begin(), settings.folders.end());
  for (const std::string& bridge : settings.bridges) {
    if (Tap::bridge_exists(bridge)) host.add_bridges(bridge);
  }
  return host;
}

wire::Hypervisor describe_host(const HostSettings& settings) {
  wire::Hypervisor host = describe_settings(settings);
  if (const Result<> fit = check_host(settings, host); !fit) host.set_unavailable(fit.error());
  if (const Result<> able = memory::WriteTracker::check_kernel(); !able) {
    host.set_no_hybrid(able.error());
  }
  return host;
}

Result<Fd> open_fault_device() {
  Fd device(::open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
  if (device) return device;
  return fail(fmt::format(
      "real VMs need /dev/userfaultfd ({}): {}", std::strerror(errno),
      errno == ENOENT ? "that takes Linux 6.1" : "let the agent's user read and write it"));
}

std::string ask_version(Qmp& qmp) {
  const Json version = qmp.call("query-version").value_or(nullptr);
  return fmt::format("{}.{}.{}", number_at(version, "/qemu/major"),
                     number_at(version, "/qemu/minor"), number_at(version, "/qemu/micro"));
}

}  // namespace ferry::qemu
