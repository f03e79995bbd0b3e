#pragma once

#include "programs/qemu/domain/domain.h"
#include "programs/qemu/enrolled/foreign_qemu.h"
#include "programs/qemu/enrolled/life.h"
#include "programs/qemu/enrolled/qemu_log.h"
#include "programs/qemu/enrolled/settings_loan.h"
#include "programs/qemu/enrolled/silence.h"
#include "programs/qemu/handover/handover.h"
#include "programs/qemu/links/driver.h"
#include "programs/qemu/local/disk_rounds.h"
#include "programs/qemu/state/blocks.h"
#include "programs/qemu/state/clock_keeper.h"
#include "programs/qemu/state/run_record.h"
#include "programs/qemu/writes/tracking.h"

namespace ferry::qemu::enrolled {

// A VM that was enrolled as it ran, until it has left the QEMU that plain libvirt started. It is
// only ever the source of a move. Its stages are in notes.h.
//
// The VM outlives this process, so a new one takes up the stage that the last one noted. It never
// runs a VM that it found stopped before it is told to, since the move may have been committed.
class EnrolledVm final : public Driver {
 public:
  EnrolledVm(const guest::Identity& identity, Domain& domain, Qmp& monitor, memory::ForeignRam ram,
             Notes notes, guest::Record record);

  Result<std::string> describe() override;
  Result<Fd> stop(const wire::GuestCommand::Stop& command) override;
  Result<> run() override;
  Result<> track(const wire::GuestCommand::Track& command) override;
  Result<> release() override;
  DiskRounds& disk_rounds() override { return rounds_; }
  Result<Duration> tend() override;
  int monitor_fd() const override { return monitor_.fd(); }
  wire::GuestStatus status() const override;

  // These are for a destination.
  void note_clock_lead(Duration /*lead*/) override {}
  Result<> load(std::string_view /*state*/) override { return {}; }
  Result<> sample() override { return fail("its accesses can't be sampled"); }
  Result<> halt() override { return fail("it has all of its pages"); }
  void end_halt() override {}
  bool is_halted() const override { return false; }
  int userfaultfd() const override { return -1; }

 private:
  struct Offered {
    Blocks blocks;
    std::string text;
  };
  // What the steps of one stop pass on to each other.
  struct Saving {
    bool by_log = false;
    libvirt::Handle domain;
    Fd file;
    std::vector<std::string> disks;  // their writable nodes
    std::string devices;
  };

  Participants participants();
  DiskRounds::Parts parts_for_rounds();
  Result<> enter(Stage stage);
  Result<> look();
  bool runs_in_handover() const;
  void publish(const Result<>& movable);
  Result<> note_opened_files();
  Result<int> libvirts_state() const;
  Result<> check_state(std::string_view expected);
  Result<> look_for_offer();
  Result<Blocks> find_blocks();
  Result<Fd> hand_over(bool by_log);
  Result<> note_handover(const Description& description);
  Result<> lock(Description& description, Saving& saving);
  Result<> prepare_to_save(Saving& saving);
  Result<> save(Saving& saving);
  Result<> hold(const Saving& saving);
  Result<Fd> make_state(const Description& description, const std::string& devices);
  Result<std::string> stop_and_save(const Fd& file, const std::vector<std::string>& disks);
  Result<std::string> stop_by_log();
  Result<> freeze(const libvirt::Handle& domain);
  Result<> give_back();
  Result<> outlast_dump();
  Result<> wake();
  void keep_domain();
  void tend_free_vm();
  bool has_shut_down() const;
  std::string explain_end();

  Domain& domain_;
  Qmp& monitor_;
  ForeignQemu qemu_;
  QemuLog log_;
  Notes notes_;
  DiskCovers covers_;
  SettingsLoan loan_;
  Tracking tracking_;
  Silence silence_;
  Life life_;
  RunRecord record_;
  ClockKeeper clock_;
  Keeper ram_keeper_;
  Time check_keeper_at_;
  bool watches_domain_ = false;    // not in a handover that an earlier process began
  bool is_coming_back_ = false;    // this process has begun to undo the handover
  bool was_left_running_ = false;  // by a libvirtd that ended in the handover
  bool may_lack_disks_ = true;     // QEMU, in the handover, which an earlier process may have begun
  OpenedFiles opened_;
  DiskRounds rounds_;
  Handover handover_;
  std::string drives_;  // their summary when opened_ was made
  std::optional<Offered> offer_;
  Fd saved_state_;            // the last Stop's answer, until the VM runs again
  libvirt::Handle long_job_;  // in place of a lock that was lost, until QEMU has its disks back

  mutable Mutex mutex_;
  wire::GuestStatus status_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::qemu::enrolled
