#include "programs/qemu/state/ending.h"

#include <algorithm>
#include <future>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/files.h"
#include "io/memory/control_block.h"
#include "io/memory/run_mark.h"
#include "programs/guest/server.h"
#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kTimeToRevert = 60s;
constexpr Duration kTimeToRevertAfterKill = 10s;

// libvirt's reason why the domain is off. It has none for a domain that it has forgotten.
int ask_why_off(const std::function<Result<libvirt::Handle>()>& find_domain) {
  const Time give_up_at = now() + kPatience;
  std::packaged_task<int()> ask([find_domain, give_up_at]() -> int {
    for (; now() < give_up_at; std::this_thread::sleep_for(20ms)) {
      const Result<libvirt::Handle> domain = find_domain();
      int state = 0;
      int reason = 0;
      if (!domain || ::virDomainGetState(domain->get(), &state, &reason, 0) != 0) break;
      if (state == VIR_DOMAIN_SHUTOFF) return reason;
    }
    return VIR_DOMAIN_SHUTOFF_UNKNOWN;
  });
  std::future<int> answer = ask.get_future();
  std::thread(std::move(ask)).detach();  // libvirtd may hang
  if (answer.wait_until(give_up_at) != std::future_status::ready) return VIR_DOMAIN_SHUTOFF_UNKNOWN;
  return answer.get();
}

// QEMU says "terminating on signal 15 from pid 123 (PROGRAM)", but may not be allowed to see which
// program that is. A libvirtd may have ended since, or be too new to have connected to QEMU.
bool was_signalled_by_libvirt(const Ending& ending) {
  const pid_t sender = signaller_in(ending.last_words);
  if (sender == 0) return false;
  if (std::ranges::count(ending.libvirts_pids, sender) > 0) return true;
  return is_libvirts_daemon(sender);
}

}  // namespace

bool is_libvirts_daemon(pid_t pid) {
  const std::string name = read_file("/proc/" + std::to_string(pid) + "/comm").value_or("");
  return name == "libvirtd\n" || name == "virtqemud\n";
}

pid_t signaller_in(const std::string& last_words) {
  constexpr std::string_view kFrom = " from pid ";
  const size_t from = last_words.rfind(kFrom);
  return from == std::string::npos ? 0 : std::max(0, std::atoi(&last_words[from + kFrom.size()]));
}

Result<std::string> judge(const Ending& ending,
                          const std::function<Result<libvirt::Handle>()>& find_domain) {
  constexpr const char* kDestroyed = "libvirt ended it, as for `virsh destroy`";
  if (ending.cause.starts_with("guest-")) return "";
  if (ending.cause.starts_with("host-qmp-")) return kDestroyed;
  switch (ending.libvirts_reason ? *ending.libvirts_reason : ask_why_off(find_domain)) {
    case VIR_DOMAIN_SHUTOFF_DESTROYED:
      return kDestroyed;
    case VIR_DOMAIN_SHUTOFF_MIGRATED:
      return "libvirt migrated it to another host, without Ferry";
    case VIR_DOMAIN_SHUTOFF_SAVED:
      return "libvirt saved it to a file";
    case VIR_DOMAIN_SHUTOFF_FROM_SNAPSHOT:
      return "libvirt ended its QEMU for a snapshot or a revert. If it runs again, `ferry enrol` "
             "takes it back";
    case VIR_DOMAIN_SHUTOFF_SHUTDOWN:
      // A QEMU that a signal ends does not wait for libvirtd to come back and hear of it.
      if (ending.may_have_missed_events && ending.cause.empty()) return "";
      [[fallthrough]];
    default:
      if (!was_signalled_by_libvirt(ending)) return fail(ending.last_words);
      return ending.has_migrated ? "libvirt migrated it to another host, or saved it to a file"
                                 : kDestroyed;
  }
}

// libvirt answers nothing about the domain between the two QEMUs, so it is never seen to be off.
Successor find_successor(const Ending& ending,
                         const std::function<Result<libvirt::Handle>()>& find_domain,
                         const std::function<bool()>& has_caller) {
  if (ending.cause.starts_with("guest-")) return Successor::kNone;
  const auto ask = [find_domain] {
    const Result<libvirt::Handle> domain = find_domain();
    if (!domain || ::virDomainSnapshotNum(domain->get(), 0) <= 0) return Successor::kNone;
    const Result<std::string> live = libvirt::live_xml(*domain);
    if (!live || ::virDomainIsActive(domain->get()) != 1) return Successor::kNone;
    return is_under_ferry(*live) ? Successor::kCalls : Successor::kOutsideFerry;
  };
  // A QEMU that hung has no last words, as libvirt had to kill it. But that may be a death too,
  // whose report must not wait long for a libvirtd that hangs.
  const Time give_up_at =
      now() + (was_signalled_by_libvirt(ending) ? kTimeToRevert : kTimeToRevertAfterKill);
  while (now() < give_up_at) {
    std::future<Successor> answer = libvirt::in_background(ask);
    if (answer.wait_until(give_up_at) != std::future_status::ready) break;
    const Successor likely = answer.get();
    if (likely != Successor::kCalls || has_caller()) return likely;
  }
  return Successor::kNone;
}

// The second look decides. The first keeps the mark from a move that has committed.
bool withdraw_from_move() {
  const auto is_ours = [] { return !memory::ControlBlock::may_have_left(guest::kControlBlockFd); };
  return is_ours() && memory::set_end_mark(guest::kImageFd) && is_ours();
}

}  // namespace ferry::qemu
