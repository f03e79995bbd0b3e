#include "programs/qemu/state/savable.h"

#include "programs/qemu/disks/drives.h"
#include "wire/regions.h"

namespace ferry::qemu {

Result<> check_savable(Qmp& qemu, const std::string& state, uint64_t pages) {
  const Result<Json> migration = qemu.call("query-migrate");
  if (!migration) return fail(migration.error());
  if (const std::string reason = text_at(*migration, "/blocked-reasons/0"); !reason.empty()) {
    return fail("QEMU can't save the VM: " + reason);
  }
  const Result<Json> backends = qemu.call("query-memdev");
  if (!backends) return fail(backends.error());
  uint64_t bytes = 0;
  for (const Json& backend : items_at(*backends, "")) {
    bytes += wire::padded_bytes(number_at(backend, "/size"));
  }
  if (bytes != pages * kPageBytes) return fail(kHasOtherDimms);
  // A job runs on while QEMU has given its disk up, and then skips what it should have copied.
  if (drives::has_block_job(qemu)) return fail(drives::kHasBlockJob);
  // QEMU would save it as if it were awake, or merely paused.
  return state == "suspended" ? fail("it is asleep: wake it with `virsh dompmwakeup`") : Result<>();
}

}  // namespace ferry::qemu
