#pragma once

#include "programs/qemu/disks/disks.h"
#include "programs/qemu/links/qmp.h"

// What QEMU's monitor says of a VM's drives.
namespace ferry::qemu::drives {

constexpr const char* kHasBlockJob = "a block job is at work on one of its disks";

bool has_block_job(Qmp& qemu);
// The only place that asks for this list. QEMU 7.2 crashes if it meets a job that is changing the
// nodes, so this fails with kHasBlockJob while there is one, and lets libvirt begin none meanwhile.
Result<Json> list_nodes(Qmp& qemu);
// The node that each drive writes to. A snapshot or a hot-plug changes these.
Result<std::vector<std::string>> top_nodes(Qmp& qemu);
// Those of them that the VM may write.
Result<std::vector<std::string>> writable_nodes(Qmp& qemu);
// Fails unless the storage has taken all that was written to these nodes. QEMU's own migration
// looks at the result of its flush, but `stop` and `xen-save-devices-state` do not.
Result<> flush(Qmp& qemu, const std::vector<std::string>& nodes);
// QEMU reopens each image as it takes it over, or back. If one read fails then, it drops that image
// for good, and may only log that. This fails if it has.
Result<> check_none_dropped(Qmp& qemu);
// Apart from `cont`, only exporting a disk has QEMU take it back. `exports` may do that, and nobody
// can read them.
Result<> with_exports(Qmp& qemu, const std::function<Result<>()>& exports);
// For a QEMU that is taking its disks back. Once it has dropped one, `cont` succeeds with the later
// disks left out, and a write to one ends QEMU. So this then fails, unless only read-only disks are
// gone, and it has had QEMU take back each of the others.
Result<> check_fit_to_run(Qmp& qemu, const std::string& domain_xml);
// Must pass just before QEMU takes back disks that it has given up. It would drop an image that it
// can't read.
Result<> check_fit_to_take_back(Qmp& qemu, const std::string& domain_xml);
// The XML has no sizes, and a destination's SCSI disk keeps the one that it had at QEMU's start.
std::vector<int64_t> sizes(Qmp& qemu);
// It differs whenever a drive has other files, or if it is `of_all_nodes`, whenever QEMU has. Only
// this and has_block_job() are fit to be asked often: for the others QEMU waits for the storage,
// and the whole VM stands still meanwhile.
std::string summary(Qmp& qemu, bool of_all_nodes);
// Looks at those files as QEMU would, so that it is not asked while their storage hangs. It waits a
// few seconds at most.
Result<> check_storage_answers(const OpenedFiles& opened);
// QEMU gives only the path by which it opened each file, and paths can trade places later. So a
// node that is in `known` keeps what its path led to then. It fails as list_nodes() does.
Result<OpenedFiles> opened_files(Qmp& qemu, const OpenedFiles& known);

}  // namespace ferry::qemu::drives
