// A real VM's description, from an API client, and what a host says that it offers. A description
// that is accepted must fit in a migration's record, and must name no file outside the host's
// folders.
#include "wire/machine.h"

#include <google/protobuf/text_format.h>

#include "core/fleet/compatibility.h"
#include "core/migration/orders.h"
#include "input.h"

namespace ferry::fuzz {
namespace {

template <typename Message>
Message parse(const char* text) {
  Message message;
  FERRY_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

void check_path(const std::string& path) {
  const std::string resolved = std::filesystem::path(path).lexically_normal();
  FERRY_CHECK(path.empty() || (resolved.starts_with("/vms/") && path.find('\0') == path.npos));
}

}  // namespace

void fuzz(Input& input) {
  auto spec = parse<wire::VmSpec>(R"(vm: "web" pages: 65536 vcpus: 2 machine {
      kernel: "/vms/linux" initrd: "/vms/initrd" disks {path: "/vms/disk"} nics {bridge: "br0"}})");
  auto host = parse<wire::Hypervisor>(R"(qemu_version: "7.2.22" accelerator: TCG
      machine_types: "pc-q35-7.2" cpu_models: "qemu64" folders: "/vms" bridges: "br0")");
  const bool host_is_true = input.ConsumeBool();
  for (int changes = 0; changes < 16 && !input.done(); ++changes) {
    host_is_true || input.ConsumeBool() ? input.mutate(*spec.mutable_machine())
                                        : input.mutate(host);
  }

  const Result<wire::VmSpec> pinned = wire::pin_machine(spec, host);
  if (!pinned || !host_is_true) return;
  FERRY_CHECK(wire::can_run(host, *pinned));
  FERRY_CHECK(fleet::is_pinned_from(pinned->machine(), spec.machine()));
  // Its first host checks it and pins it again.
  FERRY_CHECK(migration::check_spec(*pinned));
  FERRY_CHECK(wire::pin_machine(*pinned, host).value().SerializeAsString() ==
              pinned->SerializeAsString());
  check_path(pinned->machine().kernel());
  check_path(pinned->machine().initrd());
  for (const wire::Machine::Disk& disk : pinned->machine().disks()) check_path(disk.path());
}

}  // namespace ferry::fuzz
