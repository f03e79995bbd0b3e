#include "programs/qemu/enrolled/settings_loan.h"

#include <fcntl.h>
#include <libvirt/libvirt-qemu.h>
#include <sys/file.h>

#include "io/memory/shared_file.h"
#include "programs/guest/server.h"
#include "programs/qemu/links/libvirt.h"

namespace ferry::qemu::enrolled {
namespace {

constexpr Duration kBetweenTries = 100ms;

// At the end of a job, libvirt puts back the settings that it found at its start.
Result<> restore(const HostSettings& host, const std::string& name, const MigrationSettings& own) {
  const Result<libvirt::Handle> domain = libvirt::find(host.libvirt, name);
  if (!domain) return fail(domain.error());
  if (libvirt::has_job(*domain)) return fail("libvirt is busy with the domain");
  Qmp monitor(Fd(), [&](const std::string& request, int /*fd*/) {
    char* answer = nullptr;
    ::virDomainQemuMonitorCommand(domain->get(), request.c_str(), &answer, 0);
    return libvirt::take(answer);
  });
  return own.restore(monitor);
}

}  // namespace

Result<> SettingsLoan::lock() {
  if (lock_) return {};
  Result<Fd> image = memory::reopen(guest::kImageFd, O_RDONLY);
  if (!image) return fail(image.error());
  if (::flock(image->get(), LOCK_EX | LOCK_NB) != 0) {
    return fail("an earlier process is still putting QEMU's settings back");
  }
  lock_ = std::move(*image);
  return {};
}

Result<> SettingsLoan::take_out() {
  Result<> done = repay();
  if (done) done = lock();
  if (!done) return done;
  const Result<MigrationSettings> own = MigrationSettings::read(monitor_);
  if (!own) return fail(own.error());
  notes_.own_settings = *own;
  notes_.has_loan = true;
  done = notes_.write();
  if (done) done = keeper_.start({kKeepersCommand, domain_}, host_);
  return done ? keeper_.share(lock_) : done;
}

Result<> SettingsLoan::repay() {
  if (!notes_.has_loan) return {};
  Result<> done = lock();
  if (done) done = notes_.own_settings.restore(monitor_);
  if (!done) return done;
  notes_.has_loan = false;
  keeper_.dismiss();
  lock_ = Fd();
  return notes_.write();
}

// In a handover QEMU may be frozen, and only a ferry-qemu can run the VM again.
void SettingsLoan::serve(const HostSettings& host, const std::string& domain) {
  ::close(Keeper::kControlBlockFd);
  const Fd image = Keeper::take_shared();
  Keeper::await_end_of_ferry_qemu();
  for (;; std::this_thread::sleep_for(kBetweenTries)) {
    const std::optional<Notes> notes = Notes::read(image.get());
    if (!notes || !notes->has_loan || notes->stage != Stage::kFree) return;
    const Result<memory::ForeignRam> qemu = memory::ForeignRam::open(image.get());
    if (!qemu || qemu->is_gone() || restore(host, domain, notes->own_settings)) return;
  }
}

}  // namespace ferry::qemu::enrolled
