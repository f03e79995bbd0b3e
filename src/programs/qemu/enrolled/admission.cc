#include "programs/qemu/enrolled/admission.h"

#include "programs/qemu/checks/local_paths.h"
#include "programs/qemu/disks/host_cache.h"
#include "programs/qemu/domain/own_ram.h"
#include "programs/qemu/domain/release.h"
#include "programs/qemu/enrolled/disk_owners.h"
#include "programs/qemu/enrolled/foreign_qemu.h"
#include "programs/qemu/local/local_files.h"

namespace ferry::qemu::enrolled {
namespace {

Result<> check_policy(Domain& domain) {
  const Result<libvirt::Handle> found = domain.finder()();
  if (!found) return fail(found.error());
  const Result<Description> description = describe_candidate(domain.host(), *found);
  return description ? domain.check(*description) : fail(description.error());
}

// Any snapshot that it has may be from an earlier time under Ferry, and so name ferry-emulator.
void allow_reverts(const Domain& domain, const std::string& name) {
  const Result<libvirt::Handle> found = domain.finder()();
  const Result<std::string> live = found ? libvirt::live_xml(*found) : fail(found.error());
  if (live && !is_under_ferry(*live) && ::virDomainSnapshotNum(found->get(), 0) == 0) return;
  Keeper keeper;
  std::ignore = own_ram::allow(keeper, domain.host(), name);  // it may have one already
}

Result<> mark(const Domain& domain) {
  const Result<libvirt::Handle> found = domain.finder()();
  return found ? release::mark_as_enrolled(*found) : fail(found.error());
}

}  // namespace

Result<Description> describe_candidate(const HostSettings& host, const libvirt::Handle& domain) {
  // Otherwise a handover would keep the definition only in a process that may crash.
  if (!host.can_pin()) return fail("the agent can't write in " + host.libvirt_definitions);
  if (::virDomainIsActive(domain.get()) != 1) return fail("the domain is not running");
  const Result<std::string> live = libvirt::live_xml(domain);
  if (!live) return fail(live.error());
  if (!own_ram::is_used_by(host, *live)) return fail("the domain is another guest's");
  if (is_released(*live) && own_ram::is_in_an_image(host, *live)) {
    return fail("it was released from a QEMU that Ferry had started: migrate or restart it first");
  }
  // A libvirtd that starts in a handover finds no definition, and goes by the live domain.
  if (has_erasable_tpm(*live)) {
    return fail(
        "its TPM lacks persistent_state='yes', so a failed move could erase it: enrol it by `virsh "
        "migrate`");
  }
  const Result<std::string> local = libvirt::local_xml(domain);
  if (!local) return fail(local.error());
  const Result<std::string> definition =
      ::virDomainIsPersistent(domain.get()) == 0 ? std::string() : libvirt::defined_xml(domain);
  if (!definition) return fail(definition.error());
  return Description::parse(as_it_runs(*live, *local) + *definition);
}

Result<std::string> local_xml_of(const Domain& domain) {
  const Result<libvirt::Handle> found = domain.finder()();
  return found ? libvirt::local_xml(*found) : fail(found.error());
}

Result<> check_plain_disks(const HostSettings& host, const std::string& local_xml,
                           bool owners_stay) {
  const Result<std::string> located = with_volume_paths(host, local_xml);
  if (!located) return fail(located.error());
  if (has_unfit_cache(*located)) {
    return fail("a writable disk names no cache mode: enrol it by `virsh migrate`");
  }
  if (owners_stay) return {};
  // No other host uses a local disk. Whether those can move is told elsewhere.
  const Result<wire::LocalDisks> local = find_local_files(host, Description{.live = *located});
  return check_disk_owners(local ? without_files(*located, *local) : *located);
}

Result<Notes> admit(const HostSettings& host, const guest::Identity& identity, Domain& domain,
                    Qmp& monitor, bool owners_stay) {
  if (const std::optional<Notes> earlier = Notes::read()) return *earlier;
  if (const Result<> allowed = check_policy(domain); !allowed) return fail(allowed.error());
  const Result<std::string> local = local_xml_of(domain);
  if (!local) return fail(local.error());
  if (const Result<> fit = check_plain_disks(host, *local, owners_stay); !fit)
    return fail(fit.error());
  const Result<memory::ForeignLayout> layout =
      ForeignQemu::enrol(monitor, identity.shape.pages, *local);
  if (!layout) return fail(layout.error());
  if (const Result<> ours = mark(domain); !ours) return fail(ours.error());
  const Notes notes{.enrolled_at_ns = guest::unix_time_ns(),
                    .owners_stay = owners_stay,
                    .log_kind = ForeignQemu::log_kind(monitor, static_cast<pid_t>(layout->pid))};
  if (const Result<> written = notes.write(&*layout); !written) return fail(written.error());
  allow_reverts(domain, identity.vm.value);
  return notes;
}

}  // namespace ferry::qemu::enrolled
