#include "programs/qemu/host_settings.h"

#include <CLI/CLI.hpp>

namespace ferry::qemu {

void HostSettings::declare_options(CLI::App& app) {
  const auto absolute = [](const std::string& path) {
    return path.starts_with('/') ? "" : "the path must be absolute";
  };
  app.add_option("--vm-folders", folders, "DIR,... under which real VMs may have their files")
      ->delimiter(',')
      ->check(absolute);
  app.add_option("--vm-bridges", bridges, "The bridges that real VMs may join")->delimiter(',');
  app.add_option("--vm-user", user, "Whom QEMU runs as, if this program runs as root");
  app.add_option("--accelerator", accelerator, "auto uses KVM where it works")
      ->check(CLI::IsMember({"auto", "kvm", "tcg"}));
  app.add_option("--qemu", qemu, "QEMU's program")->check(absolute);
}

std::vector<std::string> HostSettings::to_arguments() const {
  std::vector<std::string> arguments{"--accelerator=" + accelerator, "--qemu=" + qemu};
  for (const std::string& folder : folders) arguments.push_back("--vm-folders=" + folder);
  for (const std::string& bridge : bridges) arguments.push_back("--vm-bridges=" + bridge);
  if (!user.empty()) arguments.push_back("--vm-user=" + user);
  return arguments;
}

}  // namespace ferry::qemu
