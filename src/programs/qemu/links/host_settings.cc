#include "programs/qemu/links/host_settings.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>

namespace ferry::qemu {

void HostSettings::declare_options(CLI::App& app) {
  const auto absolute = [](const std::string& path) {
    return path.starts_with('/') ? "" : "the path must be absolute";
  };
  const auto one_word = [](const std::string& name) {
    return name.find_first_of(" \t;") == std::string::npos ? "" : "put only a comma between names";
  };
  // Lets the host run real VMs, so there is no gain to measure. Off, with no bridge allowed either,
  // because a definition comes from another host and could name any file or network. Set both on
  // every host that has VMs under libvirt. See journal/libvirt.md.
  app.add_option("--vm-folders", folders, "DIR,... under which real VMs may have their files")
      ->delimiter(',')
      ->check(absolute);
  app.add_option("--vm-bridges", bridges, "The bridges that real VMs may join")
      ->delimiter(',')
      ->check(one_word);
  // Admits more kinds of device; no gain was measured. Off because we have not moved a VM with
  // them. Name one once you have tried a move with it. See journal/libvirt.md.
  app.add_option("--vm-devices", devices, "More that they may have, such as disk:network")
      ->delimiter(',')
      ->check(one_word);
  // Admits hosts and VMs that lack a guard; there is no gain to measure. Off because such a QEMU
  // can stall its host's moves, and such a lease loses its version. Name one if you trust your VMs,
  // or if nothing but Ferry starts them. See journal/bugs/libvirt-missing-guards-fail-open.md.
  // With qemu-namespace, a domain's XML can have QEMU open any file. See journal/readiness.md.
  app.add_option("--vm-risks", risks, "What to accept: root-qemu, sanlock, qemu-namespace")
      ->delimiter(',')
      ->check(CLI::IsMember({kRootQemu, kSanlock, kQemuNamespace}));
  // Lets guests have local disks, which move with them. Off because only the site knows which
  // storage is local. See journal/local-disks.md.
  app.add_option("--pools", pools, "NAME=FOLDER,... for local disks")->delimiter(',');
  // The same for block devices, such as logical volumes. Off for the same reason, and because a
  // before-move command must make each on its destination. See journal/real-disks.md.
  app.add_option("--local-devices", local_devices, "DIR,... whose block devices are local disks")
      ->delimiter(',')
      ->check(absolute);
  app.add_option("--libvirt", libvirt, "The URI of this host's libvirt");
  app.add_option("--libvirt-definitions", libvirt_definitions, "Where it keeps each NAME.xml");
  // Lets VMs under KVM move in hybrid mode, and so stall less, on a host that has not been
  // qualified. The gain was measured only under emulation. Off because hybrid mode is right only if
  // the kernel sees every write. Turn it on if you qualify each kernel before it reaches this host,
  // and would rather not hand out the list. See journal/stock-hosts.md.
  app.add_option("--hybrid-under-kvm", hybrid_under_kvm, "true, to take this host as qualified");
}

std::vector<std::string> HostSettings::to_arguments() const {
  std::vector<std::string> arguments{"--libvirt=" + libvirt,
                                     "--libvirt-definitions=" + libvirt_definitions};
  for (const std::string& folder : folders) arguments.push_back("--vm-folders=" + folder);
  for (const std::string& bridge : bridges) arguments.push_back("--vm-bridges=" + bridge);
  for (const std::string& device : devices) arguments.push_back("--vm-devices=" + device);
  for (const std::string& risk : risks) arguments.push_back("--vm-risks=" + risk);
  for (const std::string& pool : pools) arguments.push_back("--pools=" + pool);
  for (const std::string& folder : local_devices) arguments.push_back("--local-devices=" + folder);
  if (hybrid_under_kvm) arguments.emplace_back("--hybrid-under-kvm=true");
  return arguments;
}

std::filesystem::path HostSettings::pin_of(const std::string& domain) const {
  return std::filesystem::path(libvirt_definitions) / (domain + ".xml.new");
}

bool HostSettings::can_pin() const { return ::access(libvirt_definitions.c_str(), W_OK) == 0; }

std::filesystem::path HostSettings::definition_of(const std::string& domain) const {
  return std::filesystem::path(libvirt_definitions) / (domain + ".xml");
}

std::filesystem::path HostSettings::aside_of(const std::string& domain) const {
  return definition_of(domain) += ".leaving";
}

void HostSettings::remove_pin(const std::string& domain) const {
  ::unlink(aside_of(domain).c_str());
  ::rmdir(pin_of(domain).c_str());
}

std::vector<std::string> HostSettings::pinned_domains() const {
  std::vector<std::string> domains;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(libvirt_definitions, error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string domain = entry->path().stem().stem();
    if (entry->path() == pin_of(domain)) domains.push_back(domain);
  }
  return domains;
}

void HostSettings::remove_all_pins() const {
  if (folders.empty()) return;
  for (const std::string& domain : pinned_domains()) remove_pin(domain);
}

}  // namespace ferry::qemu
