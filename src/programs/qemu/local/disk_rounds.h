#pragma once

#include <optional>

#include "programs/qemu/local/file_bitmaps.h"
#include "programs/qemu/local/round_lists.h"
#include "programs/qemu/local/write_throttle.h"

namespace ferry::qemu {

// A source VM's part in copying its local disks: it answers ListDisks and LimitWrites. The agent
// reads the files itself. For the driver's thread.
//
// Promise 6: QEMU is frozen for as long as its VM is held. So the last writes are found just before
// that, once QEMU has given its disks up, and has written all that it had cached.
class DiskRounds {
 public:
  enum class Qemu {
    kAnswers,
    kHoldsVm,  // it has obeyed a Stop, and the VM has not run since
    kMustNotBeAsked,
  };
  // The driver's. All of it must outlive this.
  struct Parts {
    Qmp& monitor;
    const OpenedFiles& opened;
    std::function<Qemu()> qemu;
    std::function<wire::LocalDisks()> local_files;  // that the VM has now
    std::filesystem::path folder;                   // the guest's
    int control_block_fd = -1;
  };

  explicit DiskRounds(Parts parts);

  // For a QEMU that an earlier process has had, or that has replaced ours. Nothing in it is
  // tracked, and tend() removes whatever it has of Ferry's.
  void start_afresh();

  Result<wire::GuestStatus::DiskList> list(const wire::GuestCommand::ListDisks& command);
  Result<> limit_writes(uint64_t bytes_per_s);
  // Several times a second. It lifts a limit that has lapsed, and forgets a move that is over.
  void tend();

  // The two steps of a stop: while libvirt is locked, and once QEMU has given its disks up.
  Result<> check_before_stop();
  Result<> find_last_writes();

 private:
  struct Move {
    std::string id;
    wire::LocalDisks disks;
    RoundLists rounds;
  };

  wire::MigrationSpec latest_move() const;
  bool is_offered(const std::string& id) const;
  Result<> check_offer(const wire::MigrationSpec& spec) const;
  Result<> begin(const wire::MigrationSpec& spec);
  void end();
  Result<> set_throttle();

  const Parts parts_;
  FileBitmaps bitmaps_;
  std::optional<Move> move_;

  write_throttle::Limit wanted_;
  // What QEMU has, if that is known.
  std::optional<write_throttle::Limit> throttle_ = write_throttle::Limit();
  int throttled_drives_ = 0;
  Time lapses_at_;  // the limit on bytes
  Time tidy_at_;
};

}  // namespace ferry::qemu
