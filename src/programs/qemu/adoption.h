#pragma once

// Takes over the VM of a stock QEMU on this host, by QEMU's own migration.

#include <filesystem>

#include "programs/qemu/qmp.h"
#include "wire/control.pb.h"

namespace ferry::qemu {

// The QEMU that runs the VM now.
class Original {
 public:
  // `socket` is a QMP socket that it listens on.
  static Result<Original> connect(const std::filesystem::path& socket);

  // Its memory, vCPUs and machine, or the first thing that a description can't express.
  Result<wire::VmSpec> describe();

  // `ours` waits for a migration. On success it runs the VM, and the original has ended. On failure
  // it has never run, `end_ours` has been called, and the original runs on as before.
  Result<> hand_over(Qmp& ours, const wire::VmSpec& spec, Duration patience,
                     const std::function<void()>& end_ours);

 private:
  Original(Qmp qmp, pid_t pid) : qmp_(std::move(qmp)), pid_(pid) {}

  Json ask(std::string_view command, boost::json::object arguments = {});
  std::string absolute(const std::string& path) const;
  Result<> describe_devices(wire::Machine& machine);
  Result<> describe_disk(const std::string& device, wire::Machine::Disk& disk);
  Result<> describe_nic(const std::string& device, wire::Machine::Nic& nic);

  Result<> check_same_machine(Qmp& ours, const wire::VmSpec& spec);
  Result<> migrate(Qmp& ours, Duration patience);
  void take_back();

  Qmp qmp_;
  pid_t pid_;
};

}  // namespace ferry::qemu
