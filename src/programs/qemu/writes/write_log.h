#pragma once

#include <future>
#include <memory>

#include "programs/qemu/writes/migration_settings.h"
#include "programs/qemu/writes/written_pages.h"

namespace ferry::qemu {

// QEMU's own dirty log, on which `virsh migrate` rests. QEMU runs a pre-copy to this process, which
// it can't complete while the VM runs, and each page in that stream counts as written. It needs
// only a monitor, so it serves any driver. For one thread at a time.
//
// Promise 2: QEMU clears a page's bit before it lists the page, and we set ours after that. So any
// write is either before a listing that take() has yet to give out, or has the page listed again.
// Once finish() has succeeded, nothing is left to list.
//
// If this process dies or freezes, QEMU's migration fails and the VM runs on. The caller reads
// QEMU's MigrationSettings first, and restores them once that migration is over.
class WriteLog {
 public:
  struct Ending {
    std::string devices;  // their state, in the form of xen-save-devices-state
    Time stopped_at;
    KeptBlocks kept;
  };

  static Result<std::unique_ptr<WriteLog>> start(Qmp& monitor, LogKind kind, BlockPlaces places,
                                                 KeepsBlock keeps = {});
  // Waits a few seconds for QEMU's migration, if any, to be over. It may be an earlier process's.
  static Result<> await_end(Qmp& monitor);

  WriteLog(Qmp& monitor, LogKind kind, BlockPlaces places, KeepsBlock keeps, Fd socket);
  WriteLog(const WriteLog&) = delete;
  ~WriteLog();

  // Why it lists no more, or nothing while it does.
  std::optional<std::string> trouble() const;
  bool has_listed_all() const { return pages_.has_listed_all(); }

  // True once QEMU has listed all but a few of the pages that were written before the first of
  // these calls. Its first pass over a large VM takes minutes, so each call waits only so long.
  // QEMU goes on hurrying until rest().
  Result<bool> catch_up(Duration patience);
  Result<> rest();
  // Moves the bits of the pages that have been listed.
  void take(migration::PageRange range, std::span<uint64_t> dirty) { pages_.take(range, dirty); }

  // Has QEMU stop the VM, list the last pages and give its disks up. Its state is then
  // `postmigrate`, from which it can run again, but not be saved again. If that takes longer than
  // `patience`, or fails, any page may have been written, and the VM may be in any state.
  Result<Ending> finish(Duration patience);
  // The VM's state shows whether QEMU had completed the log just before.
  Result<> cancel();

 private:
  struct Reading {
    Result<std::string> devices;
    Time ended_at;
  };
  // One catching up. Its counts are QEMU's own.
  struct Round {
    Time give_up_at;
    std::optional<int64_t> looks_before;  // how often QEMU had looked for written pages
    std::optional<int64_t> due_pages;   // will have been listed, with all that its next look found
    std::optional<int64_t> sent_pages;  // when it had listed those, or had few left
  };

  Reading read();
  bool is_over(Duration patience = 0s) const;
  Result<> follow(Round& round);
  Failure give_up(std::string why);

  Qmp& monitor_;
  const LogKind kind_;
  const Duration longest_round_;
  const Fd socket_;
  WrittenPages pages_;
  std::optional<Round> round_;
  std::optional<std::string> given_up_for_;
  std::shared_future<Reading> reading_;  // by a thread that never rests
};

}  // namespace ferry::qemu
