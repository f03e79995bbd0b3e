#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace ferry::qemu {

// What a host's operator allows real VMs. The agent takes these options, and passes them on to
// ferry-qemu. docs/reference/agent.md explains each.
struct HostSettings {
  std::vector<std::string> folders;  // with none, the host runs no real VM
  std::vector<std::string> bridges;
  std::vector<std::string> devices;
  std::vector<std::string> risks;  // of these, which the operator accepts:
  static constexpr const char* kRootQemu = "root-qemu";
  static constexpr const char* kSanlock = "sanlock";
  static constexpr const char* kQemuNamespace = "qemu-namespace";
  std::vector<std::string> pools;  // each NAME=FOLDER, as the agent has checked. Models' too
  std::vector<std::string> local_devices;
  std::string libvirt = "qemu:///system";
  std::string libvirt_definitions = "/etc/libvirt/qemu";
  bool hybrid_under_kvm = false;
  std::string address;  // no option of the agent's, which passes on that of --listen

  void declare_options(CLI::App& app);
  std::vector<std::string> to_arguments() const;
  bool accepts(const char* risk) const { return std::ranges::count(risks, risk) > 0; }

  // See ChangeGuard.
  std::filesystem::path pin_of(const std::string& domain) const;
  bool can_pin() const;
  std::filesystem::path definition_of(const std::string& domain) const;
  std::filesystem::path aside_of(const std::string& domain) const;
  // With the definition that was set aside under it, if that is still there.
  void remove_pin(const std::string& domain) const;
  std::vector<std::string> pinned_domains() const;
  // For a host that has no guest, as after a power cut.
  void remove_all_pins() const;
};

}  // namespace ferry::qemu
