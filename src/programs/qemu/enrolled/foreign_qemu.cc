#include "programs/qemu/enrolled/foreign_qemu.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <sstream>

#include "base/files.h"
#include "base/units.h"
#include "io/memory/shared_file.h"
#include "programs/qemu/checks/backends.h"
#include "programs/qemu/enrolled/descriptors.h"
#include "programs/qemu/started/process.h"
#include "programs/qemu/state/blocks.h"

namespace ferry::qemu::enrolled {
namespace {

constexpr int kPatienceMs = 4000;
constexpr int kStateFdSet = 0xfe77;  // libvirt counts its own from zero
constexpr const char* kHoldFdName = "ferry-hold";

std::vector<std::string> arguments_of(pid_t pid) {
  std::istringstream all(read_file(fmt::format("/proc/{}/cmdline", pid)).value_or(""));
  std::vector<std::string> arguments;
  for (std::string each; std::getline(all, each, '\0');) arguments.push_back(each);
  return arguments;
}

bool leads_to_lock_manager(const Fd& socket) {
  const std::string peer = path_of(socket, ::getpeername).value_or("");
  return peer.ends_with("/virtlockd-sock") || peer.ends_with("/sanlock.sock");
}

// A backup that has waited may get in first, and our job would then wait 30 s for it. That backup
// will do instead, so this gives no handle.
Result<libvirt::Handle> begin_long_job(const std::function<Result<libvirt::Handle>()>& find_domain,
                                       const libvirt::Handle& watched) {
  auto begun = libvirt::in_background([find_domain]() -> Result<libvirt::Handle> {
    Result<libvirt::Handle> domain = find_domain();
    if (!domain) return domain;
    if (const Result<> job = libvirt::begin_migration(*domain); !job) return fail(job.error());
    return domain;
  });
  while (begun.wait_for(200ms) != std::future_status::ready) {
    if (libvirt::job_operation(watched) == VIR_DOMAIN_JOB_OPERATION_BACKUP)
      return libvirt::Handle();
  }
  return begun.get();
}

}  // namespace

Result<memory::ForeignLayout> ForeignQemu::enrol(Qmp& monitor, uint64_t pages,
                                                 const std::string& local_xml) {
  if (const Result<> qualified = check_version(monitor); !qualified) return fail(qualified.error());
  const Result<Json> vcpus = monitor.call("query-cpus-fast");
  if (!vcpus) return fail(vcpus.error());
  const auto pid = static_cast<pid_t>(number_in_status(number_at(*vcpus, "/0/thread-id"), "Tgid"));
  const Fd pidfd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  const uint64_t started = memory::start_time_of(pid);
  if (!pidfd || started == 0) return fail("can't find the domain's QEMU");
  if (find_descriptor(pid, pidfd.get(), leads_to_lock_manager) >= 0) {
    return fail("a lock manager has its leases: enrol it by `virsh migrate`");
  }
  if (const Result<> fit = check_node_sizes(arguments_of(pid)); !fit) return fail(fit.error());
  const Result<Blocks> blocks = Blocks::find(monitor, pid, local_xml, Blocks::Check::kAll);
  if (!blocks) return fail(blocks.error());
  uint64_t bytes = 0;
  for (const memory::ForeignLayout::Part& part : blocks->backends()) bytes += part.bytes;
  if (bytes != pages * kPageBytes) return fail("its RAM is not of the size that was enrolled");
  if (find_descriptor(pid, pidfd.get(), leads_to_libvirt) < 0) {
    return fail("can't reach QEMU's connection to libvirt");
  }

  std::array ends{-1, -1};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_with_errno("can't make a pipe");
  const Fd pipe(ends[0]);
  ::close(ends[1]);
  if (::fcntl(pipe.get(), F_SETPIPE_SZ, kPageBytes) < 0)
    return fail_with_errno("can't make a pipe");
  const uint64_t inode = memory::inode_of(pipe);
  if (const Result<> given = monitor.give_fd(fmt::format("ferry-pipe-{}", inode), pipe.get());
      !given) {
    return fail(given.error());
  }
  const std::string name = memory::describe(pipe.get());
  const int number = find_descriptor(
      pid, pidfd.get(), [&](const Fd& file) { return memory::describe(file.get()) == name; });
  if (number < 0) return fail("QEMU did not keep its pipe");
  return memory::ForeignLayout{static_cast<uint64_t>(pid), started, static_cast<uint64_t>(number),
                               inode, blocks->backends()};
}

LogKind ForeignQemu::log_kind(Qmp& monitor, pid_t pid) {
  const std::string arguments = fmt::format("{}", fmt::join(arguments_of(pid), " "));
  if (arguments.empty()) return LogKind::kUnknown;
  return find_log_kind(monitor, arguments).value_or(LogKind::kUnknown);
}

// In one write. QEMU sends every message in one write too, so the two don't mix. Our copy of the
// socket is closed at once, since libvirt learns of QEMU's end from its closing.
Result<> ForeignQemu::tell_libvirt(std::initializer_list<std::string_view> events) {
  std::string text;
  for (const std::string_view name : events) text += fmt::format("{{\"event\": \"{}\"}}\r\n", name);
  const auto takes_them = [&](const Fd& socket) {
    return leads_to_libvirt(socket) && ::send(socket.get(), text.data(), text.size(),
                                              MSG_NOSIGNAL | MSG_DONTWAIT) == std::ssize(text);
  };
  if (find_descriptor(pid(), ram_.pidfd(), takes_them) < 0) {
    return fail("libvirt is not connected to its QEMU");
  }
  return monitor_.order("query-status");
}

Result<Fd> ForeignQemu::prepare_to_save() {
  Fd file(::memfd_create("ferry-state", MFD_CLOEXEC));
  const Result<Fd> for_writing = memory::reopen(file.get(), O_WRONLY);
  if (!for_writing) return fail(for_writing.error());
  // QEMU closes the file of an earlier handover only while the VM runs.
  std::ignore = monitor_.call("remove-fd", {{"fdset-id", kStateFdSet}});
  const Result<Json> added =
      monitor_.exchange("add-fd", {{"fdset-id", kStateFdSet}}, for_writing->get());
  if (!added) return fail(added.error());
  const Result<Fd> pipe = memory::reopen(ram_.hold_pipe(), O_WRONLY);
  if (!pipe) return fail("QEMU has lost its pipe: " + pipe.error());
  if (const Result<> given = monitor_.give_fd(kHoldFdName, pipe->get()); !given) {
    return fail(given.error());
  }
  return file;
}

// Despite its name this command needs no Xen.
Result<std::string> ForeignQemu::save_devices(const Fd& file) {
  const Result<> saved =
      monitor_.order("xen-save-devices-state",
                     {{"filename", fmt::format("/dev/fdset/{}", kStateFdSet)}, {"live", true}});
  if (!saved) return fail("QEMU can't save the VM: " + saved.error());
  std::string devices(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0), 0);
  if (::pread(file.get(), devices.data(), devices.size(), 0) != std::ssize(devices)) {
    return fail_with_errno("can't read the VM's state");
  }
  return devices;
}

Result<> ForeignQemu::hold() {
  constexpr uint64_t kMoreThanFits = 4 * kPageBytes;
  const Result<> begun =
      monitor_.order("dump-guest-memory", {{"paging", false},
                                           {"protocol", fmt::format("fd:{}", kHoldFdName)},
                                           {"detach", true},
                                           {"begin", 0},
                                           {"length", kMoreThanFits}});
  if (!begun) return fail("QEMU can't hold the VM: " + begun.error());
  pollfd written{ram_.hold_pipe(), POLLIN};
  ::poll(&written, 1, kPatienceMs);
  return ram_.is_held() ? Result<>() : fail("QEMU does not hold the VM");
}

// libvirtd 9.0 crashes if it hears of a dump's end while it has no long job for the domain. The
// handover's lock is one, but a libvirtd that has restarted has lost that. The job must be
// ours, or a backup: only the hold has kept a save or a dump from a QEMU that lacks its disks.
Result<> ForeignQemu::release(const std::function<Result<libvirt::Handle>()>& find_domain,
                              libvirt::Handle& long_job) {
  const Result<Json> dump = monitor_.call("query-dump");
  if (!dump) return fail(dump.error());
  const bool is_under_way = text_at(*dump, "/status") == "active";
  if (is_under_way) {
    Result<libvirt::Handle> domain = find_domain();
    if (!domain) return fail(domain.error());
    virDomainJobInfo job{};
    if (::virDomainGetJobInfo(domain->get(), &job) != 0) return libvirt::check(-1);
    if (job.type == VIR_DOMAIN_JOB_NONE) {
      Result<libvirt::Handle> begun = begin_long_job(find_domain, *domain);
      if (!begun) return fail(begun.error());
      long_job = std::move(*begun);
    } else if (const int kind = libvirt::job_operation(*domain);
               kind != VIR_DOMAIN_JOB_OPERATION_MIGRATION_OUT &&
               kind != VIR_DOMAIN_JOB_OPERATION_BACKUP) {
      return fail("libvirt is busy with the domain");
    }
  }
  // QEMU sends its event before it closes the pipe.
  pollfd pipe{ram_.hold_pipe(), POLLIN};
  while (::poll(&pipe, 1, is_under_way ? kPatienceMs : 0) == 1 && (pipe.revents & POLLIN) != 0) {
    std::array<char, kPageBytes> bytes{};
    std::ignore = ::read(pipe.fd, bytes.data(), bytes.size());
  }
  if (!is_under_way) return {};
  return pipe.revents == POLLHUP ? monitor_.order("query-status") : fail("QEMU still holds the VM");
}

Result<> ForeignQemu::freeze() const { return freeze_process(ram_.pidfd(), pid()); }

void ForeignQemu::thaw() const { thaw_process(ram_.pidfd()); }

}  // namespace ferry::qemu::enrolled
