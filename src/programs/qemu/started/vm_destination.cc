// A Vm that arrives: its Load, and what can be done before that.
#include <sys/socket.h>
#include "programs/qemu/disks/drives.h"
#include "programs/qemu/started/vm.h"
#include "programs/qemu/state/trailer.h"

namespace ferry::qemu {

// Does now whatever a Load needs that doesn't depend on the state, to keep it out of the blackout.
Result<> Vm::prepare_to_load() {
  if (would_lose_lease_version_) return fail(kUnderSanlock);
  if (const Result<> allowed = check_files(); !allowed) return allowed;
  if (Result<> fits = domain_.source_facts().check_against(SourceFacts::gather(qmp_)); !fits) {
    return fits;
  }
  if (Result<> noted = handover_.finish(Finish::kPrepare); !noted) return noted;
  if (const Result<> set = leave_ram_out(true); !set) return set;
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't make a socket");
  }
  incoming_stream_ = Fd(ends[0]);
  if (const Result<> given = qmp_.give_fd("state", Fd(ends[1]).get()); !given) return given;
  was_awaiting_pages_ = true;
  std::vector<pid_t> threads;
  const Json vcpus = qmp_.call("query-cpus-fast").value_or(nullptr);
  for (const Json& vcpu : items_at(vcpus, "")) {
    threads.push_back(static_cast<pid_t>(number_at(vcpu, "/thread-id")));
  }
  record_.start_sampling(qemu_.pid(), threads, ram_->userfaultfd());
  return qmp_.order("migrate-incoming", {{"uri", "fd:state"}});
}

Result<> Vm::load(std::string_view state) {
  if (admit(Command::kLoad).value_or(false)) {
    apply(Event::kLoadBegan);
    const Result<> loaded = load_state(state);
    if (!loaded) load_failure_ = loaded.error();
    apply(loaded ? Event::kLoadEnded : Event::kLoadFailed);
  }
  return load_failure_.empty() ? Result<>() : fail(load_failure_);
}

// At the end of the stream QEMU takes the disks' locks, and announces the VM's MAC addresses, so
// that frames queue here until it runs. It only logs a lock that it can't get, or an image that
// it can't read, so we look ourselves.
Result<> Vm::load_state(std::string_view stream) {
  std::string expanded;
  const Result<Trailer> trailer = cut_trailer(stream, expanded);
  if (!trailer) return fail(trailer.error());
  if (Result<> same = handover_.finish(Finish::kCompare, *trailer); !same) return same;
  if (Result<> free = handover_.finish(Finish::kLoad, *trailer); !free) return free;
  // If a `cont` has got past the library, QEMU would run the VM as soon as it had loaded. This
  // takes that back.
  if (!qmp_.call("stop")) return fail(qemu_.explain_end());
  if (const Result<> taken = libvirt_.take_over(trailer->suspended()); !taken) return taken;
  const Fd socket = std::move(incoming_stream_);
  while (!stream.empty()) {
    const ssize_t sent = ::send(socket.get(), stream.data(), stream.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) break;
    stream.remove_prefix(std::max<ssize_t>(sent, 0));
  }
  ::shutdown(socket.get(), SHUT_WR);
  has_panicked_ = trailer->panicked();
  if (trailer->has_clock()) clock_.unpack(trailer->clock(), domain_.source_facts().gathered_at);
  change_status([&](Status& status) {
    status.set_reboots(trailer->reboots());
    status.set_suspended(trailer->suspended());
  });
  if (!wait_for_migration()) return fail(qemu_.explain_end());
  if (is_qemu_10_) {
    const Result<Json> taken = qmp_.call("blockdev-set-active", {{"active", true}});
    if (!taken) return fail("QEMU can't take over its disks: " + taken.error());
  }
  if (Result<> whole = drives::check_none_dropped(qmp_); !whole) return whole;
  if (const Result<> heard = qemu_.set_hearing(Request::kListen); !heard) return heard;
  if (const Result<> held = hold(); !held) return held;
  return handover_.finish(Finish::kLoaded, *trailer);
}

void Vm::begin_flush() { std::ignore = handover_.finish(Finish::kRunning); }

}  // namespace ferry::qemu
