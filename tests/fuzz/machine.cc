// A domain's XML, from an API client or another host. An outline that is accepted must fit in a
// migration's record, and a host's policy must have judged the very XML that libvirt is given.
#include "wire/machine.h"

#include "core/migration/record.h"
#include "input.h"
#include "programs/qemu/checks/policy.h"
#include "programs/qemu/links/domain_xml.h"

namespace ferry::fuzz {
namespace {

void check_paths(const std::string& xml) {
  for (const std::string& path :
       qemu::select(qemu::parse_xml(xml), "domain/os/kernel | domain/devices/*/source/@file")) {
    const std::string resolved = std::filesystem::path(path).lexically_normal();
    FERRY_CHECK(
        path.empty() || resolved.starts_with("/usr/") || resolved == "/dev/random" ||
        resolved == "/dev/urandom" ||
        (resolved.starts_with("/var/lib/libvirt/qemu/nvram/") && resolved.ends_with("_VARS.fd")));
  }
}

}  // namespace

void fuzz(Input& input) {
  std::string xml = R"(<domain type='kvm'><name>web</name><memory unit='M'>64</memory>
      <os><kernel>/usr/linux</kernel></os><devices><disk type='file'><source file='/usr/disk'/></disk>
      <interface type='bridge'><source bridge='br0'/></interface></devices></domain>)";
  for (int changes = 0; changes < 16 && !input.done(); ++changes) {
    const size_t at = input.ConsumeIntegralInRange<size_t>(0, xml.size());
    const size_t length = input.ConsumeIntegralInRange<size_t>(0, 16);
    xml.replace(at, length, input.ConsumeRandomLengthString(64));
  }

  if (Result<wire::VmSpec> spec = wire::outline_domain(xml)) {
    spec->set_vm("web");
    FERRY_CHECK(spec->ByteSizeLong() <= migration::kMaxSpecBytes);
  }
  const Result<qemu::Description> description = qemu::Description::parse(xml);
  if (!description) return;
  const std::string given = qemu::under_ferry(description->live);
  if (qemu::find_obstacles(given, {.folders = {"/usr"}, .bridges = {"br0"}}).empty())
    check_paths(given);
}

}  // namespace ferry::fuzz
