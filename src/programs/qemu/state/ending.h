#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "programs/qemu/links/libvirt.h"

namespace ferry::qemu {

// What is known of a QEMU that has ended after a SHUTDOWN event, or while it was frozen.
struct Ending {
  std::string cause;       // the reason of the first such event
  std::string last_words;  // from Process::explain_end()
  bool has_migrated;       // it had finished a migration of libvirt's, to a host or to a file
  std::vector<pid_t> libvirts_pids;    // of the last few that have connected to it
  std::optional<int> libvirts_reason;  // why the domain is off, if libvirt has told already
  bool may_have_missed_events = false;
};

// The process whose signal ended QEMU, by its last words, or 0.
pid_t signaller_in(const std::string& last_words);
bool is_libvirts_daemon(pid_t pid);

// An end is a shutdown only if the guest or libvirt asked for it. Gives GuestStatus.ending if so,
// and otherwise fails with the cause of the VM's death. It may wait a few seconds for libvirt.
Result<std::string> judge(const Ending& ending,
                          const std::function<Result<libvirt::Handle>()>& find_domain);

// Whether libvirt has started another QEMU in that one's place, as it does to revert to a snapshot.
// `has_caller` waits a moment for a ferry-emulator.
enum class Successor { kNone, kCalls, kOutsideFerry };
Successor find_successor(const Ending& ending,
                         const std::function<Result<libvirt::Handle>()>& find_domain,
                         const std::function<bool()>& has_caller);

// For a source that has answered a Stop, and whose QEMU is ending. True if no other host will start
// the VM from that Stop, whatever the agent is doing. The caller must then refuse every later one.
bool withdraw_from_move();

}  // namespace ferry::qemu
