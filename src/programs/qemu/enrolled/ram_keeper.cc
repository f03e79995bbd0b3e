#include "programs/qemu/enrolled/ram_keeper.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/clock.h"
#include "io/memory/control_block.h"
#include "programs/qemu/enrolled/descriptors.h"

namespace ferry::qemu::enrolled::ram_keeper {
namespace {

using migration::SourcePhase;

constexpr Duration kTimeToStart = 1s;
constexpr timespec kLookInterval{.tv_sec = 0, .tv_nsec = 10'000'000};

// It behaves as if nobody traced it.
void let_go_on(pid_t thread, int status) {
  const intptr_t signal = WSTOPSIG(status);
  if (status >> 16 != PTRACE_EVENT_STOP) {
    ::ptrace(PTRACE_CONT, thread, nullptr, signal);
  } else {
    ::ptrace(signal == SIGTRAP ? PTRACE_CONT : PTRACE_LISTEN, thread, nullptr, nullptr);
  }
}

}  // namespace

void start(Keeper& keeper, const HostSettings& host, pid_t qemu) {
  if (keeper.is_running() || number_in_status(qemu, "TracerPid") != 0 ||
      !keeper.start({kKeepersCommand, std::to_string(qemu)}, host))
    return;
  for (const Time give_up_at = now() + kTimeToStart;
       number_in_status(qemu, "TracerPid") == 0 && keeper.is_running() && now() < give_up_at;) {
    std::this_thread::sleep_for(1ms);
  }
}

void serve(pid_t qemu) {
  sigset_t child;
  ::sigemptyset(&child);
  ::sigaddset(&child, SIGCHLD);
  ::pthread_sigmask(SIG_BLOCK, &child, nullptr);
  const bool had_name = Keeper::has_named_block();
  if (::ptrace(PTRACE_SEIZE, qemu, nullptr, intptr_t{PTRACE_O_TRACEEXIT}) != 0) return;
  for (bool is_exiting = false;; ::sigtimedwait(&child, nullptr, &kLookInterval)) {
    for (int status = 0; ::waitpid(qemu, &status, WNOHANG | __WALL) > 0;) {
      if (!WIFSTOPPED(status)) return;
      is_exiting = status >> 16 == PTRACE_EVENT_EXIT;
      if (!is_exiting) let_go_on(qemu, status);
    }
    const auto phase = memory::ControlBlock::read_source_phase(Keeper::kControlBlockFd);
    const bool may_commit = phase == SourcePhase::kOffered && !is_exiting;
    const bool may_reopen = phase == SourcePhase::kKept && had_name;
    if (phase != SourcePhase::kCommitted && !may_commit && !may_reopen) return;
    if (had_name && !Keeper::has_named_block()) return;
  }
}

}  // namespace ferry::qemu::enrolled::ram_keeper
