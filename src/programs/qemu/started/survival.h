#pragma once

#include <filesystem>

#include "programs/qemu/links/survivor.h"
#include "programs/qemu/started/process.h"
#include "programs/qemu/writes/migration_settings.h"

namespace ferry::qemu {

// Decides whether QEMU outlives this process. It does while the VM is whole and is this host's to
// run. The agent then starts another process, which needs only the notes and the library in QEMU.
//
// Promise 1: no Stop begins before forbid(). So a QEMU that has lost its process has answered no
// Stop since it last ran, and no other host can have its VM.
//
// The file is there whenever QEMU could survive, so no agent reports the death of a VM that runs.
class Survival {
 public:
  // A later version may read them, so add only at the end, and let that one accept a shorter file.
  struct Notes {
    Survivor qemu;
    uint64_t record_ns = 0;  // the date of the guest's record
    uint64_t covers = 0;     // see disk_covers.h
    uint32_t reboots = 0;
    bool has_arrived = false;  // by a move, as the guest's record must go on saying
    bool has_loan = false;     // QEMU may have the settings of a log, in place of its own
    MigrationSettings own_settings;
  };

  // The notes name a QEMU only if they are an earlier process's.
  Survival(const Process& qemu, const std::filesystem::path& folder, const Notes& notes)
      : qemu_(qemu),
        file_(folder / kSurvivorFile),
        notes_(notes),
        is_allowed_(notes.qemu.pid != 0) {}

  Notes& notes() { return notes_; }
  // Call it before QEMU is changed as the notes now say. If they can't be written, it forbids.
  void save();
  void allow();
  void forbid();

 private:
  bool write() const;

  const Process& qemu_;
  const std::filesystem::path file_;
  Notes notes_;
  bool is_allowed_;
};

}  // namespace ferry::qemu
