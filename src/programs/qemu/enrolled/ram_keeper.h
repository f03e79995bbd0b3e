#pragma once

#include "programs/qemu/links/keeper.h"

// An enrolled VM's RAM ends with its QEMU, and a destination needs it until the last page has left.
// A thread that is traced stops as it exits, even if it was killed, and its process keeps its
// memory and its files meanwhile. So a keeper traces QEMU's first thread for the whole handover.
namespace ferry::qemu::enrolled::ram_keeper {

constexpr const char* kKeepersCommand = "keep-ram";

// From before the stop. It does nothing while QEMU is traced, by a keeper or a debugger.
void start(Keeper& keeper, const HostSettings& host, pid_t qemu);
// The keeper's whole work. It ends with the move.
void serve(pid_t qemu);

}  // namespace ferry::qemu::enrolled::ram_keeper
