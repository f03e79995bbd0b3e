#include "programs/qemu/checks/hindrances.h"

#include <sys/statfs.h>

#include <algorithm>
#include <iterator>

#include "programs/qemu/checks/local_paths.h"
#include "programs/qemu/checks/policy.h"
#include "programs/qemu/disks/host_cache.h"

namespace ferry::qemu {

Result<std::vector<std::string>> find_hindrances(const libvirt::Handle& domain,
                                                 const std::string& running) {
  std::vector<std::string> reasons;
  // under_ferry() would hide it, but a disk that is plugged in later gets QEMU's default.
  if (is_under_ferry(running) && has_unfit_cache(running) &&
      !has_unfit_cache(under_ferry(running))) {
    reasons.emplace_back("a writable disk was plugged in without the cache mode 'none'");
  }
  for (const std::string& file : cached_files_of(running)) {
    struct statfs system{};
    if (::statfs(file.c_str(), &system) != 0) continue;  // no flush of it would pass
    if (may_share_cached_files(system.f_type) || is_local(file)) continue;
    reasons.push_back(file + " is cached, on a kind of storage that needs the cache mode 'none'");
  }
  if (has_erasable_tpm(running)) {
    reasons.emplace_back("its TPM lacks persistent_state='yes', so a failed move could erase it");
  }
  if (const Result<> own = check_tpm_state_is_local(running); !own) reasons.push_back(own.error());
  const int snapshots = ::virDomainSnapshotNum(domain.get(), 0);
  if (const Result<> known = libvirt::check(snapshots); !known) return fail(known.error());
  if (snapshots > 0) reasons.emplace_back("libvirt keeps snapshots of it, which can't follow it");
  std::ranges::copy(find_shared_sockets(running), std::back_inserter(reasons));
  return reasons;
}

wire::Machine needs_of(const Description& description, const HostCpu* host_cpu) {
  wire::Machine machine = wire::outline_running(parse_xml(description.text()));
  if (host_cpu != nullptr) host_cpu->add_needs(machine);
  if (!description.checkpoints().empty()) machine.add_needs(kCheckpointsFollow);
  if (names_host_cache(description.live)) machine.add_needs(kCachedDisksMove);
  add_policy_needs(description.live, machine);
  add_policy_needs(description.definition, machine);
  return machine;
}

}  // namespace ferry::qemu
