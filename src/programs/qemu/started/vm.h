#pragma once

#include "base/mutex.h"
#include "core/handover/copy.h"
#include "programs/qemu/domain/domain.h"
#include "programs/qemu/handover/handover.h"
#include "programs/qemu/links/driver.h"
#include "programs/qemu/links/qmp.h"
#include "programs/qemu/local/disk_rounds.h"
#include "programs/qemu/started/dock.h"
#include "programs/qemu/started/libvirt_view.h"
#include "programs/qemu/started/logged_writes.h"
#include "programs/qemu/started/ram.h"
#include "programs/qemu/state/clock_keeper.h"
#include "programs/qemu/state/ending.h"
#include "programs/qemu/state/run_record.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

constexpr const char* kUnderSanlock =
    "sanlock has its leases, whose versions would not follow it: add sanlock to vm-risks on both "
    "hosts";

// One copy of a real VM: it carries out the commands of guest.proto by driving QEMU's monitor.
//
// A command may take as long as QEMU is blocked on a page. So one thread makes all the calls, and
// others use only those marked thread-safe, which never wait for QEMU.
class Vm final : public Driver {
 public:
  // The monitor has been greeted.
  Vm(Dock& dock, Process& qemu, Survival& survival, Qmp monitor, Domain& domain,
     guest::Identity identity, guest::Record record);

  // Must be called first. A VM that is not incoming has its state, and may be running already.
  Result<> connect();
  // In its place, for a QEMU that has outlived an earlier process.
  Result<> take_over();
  // Runs a domain that was started paused.
  Result<> boot();

  Result<std::string> describe() override;
  // Stops the VM, and returns a file that holds only its saved state.
  Result<Fd> stop(const wire::GuestCommand::Stop& command) override;
  Result<> run() override;
  void note_clock_lead(Duration lead) override { clock_.note_lead(lead); }
  Result<> load(std::string_view state) override;
  Result<> track(const wire::GuestCommand::Track& command) override;
  Result<> sample() override;
  DiskRounds& disk_rounds() override { return rounds_; }
  Result<> release() override;

  // Between commands: handles QEMU's events and does what is due. Returns when to call it again,
  // unless monitor_fd() becomes readable first. Fails once QEMU has ended.
  Result<Duration> tend() override;
  int monitor_fd() const override { return ending_ ? -1 : qmp_.fd(); }

  // Thread-safe, once connected.
  // QEMU's monitor may be blocked on a page, so halt() freezes the whole process. No command can
  // finish until end_halt().
  Result<> halt() override;
  void end_halt() override;
  bool is_halted() const override { return halted_; }
  wire::GuestStatus status() const override;
  int userfaultfd() const override { return userfaultfd_.get(); }

 private:
  using Command = handover::Command;
  using Event = handover::Event;
  using Request = preload::Request;
  using State = handover::State;
  using Status = wire::GuestStatus;

  // The only place in which the state changes.
  void apply(Event event) { state_ = handover::after(state_, event); }
  // Whether there is anything to do for that command. Fails if the state refuses it.
  Result<bool> admit(Command command) const;
  bool is_shutting_down() const { return shut_down_at_.load() != Time::max(); }

  void change_status(const std::function<void(wire::GuestStatus&)>& change);
  Participants participants();
  void set_up_monitor();
  Result<> attach();
  void take_as_it_is();
  Result<> leave_ram_out(bool on);
  Result<> hold();
  Result<> wait_for_migration();
  Result<> resume();

  // vm_disks.cc
  DiskRounds::Parts parts_for_rounds();
  bool has_writable_flash();
  Result<> note_opened_files();
  Result<> check_files();
  Result<> take_disks_back();
  Result<> give_disks_up();
  void await_last_flush();  // thread-safe
  void flush_if_wanted();

  // vm_source.cc
  std::string find_blocker();
  Result<> check_blockers();
  Result<> hand_over();
  Result<> hold_saved(uint64_t resets_before);
  Result<> prepare_to_save(bool& by_log);
  Result<> save(const Description& description, bool by_log);
  Result<> save_by_migration(const Description& description, const Fd& state);
  Result<> save_by_log(const Description& description, const Fd& state);

  // vm_writes.cc
  Result<> check_kernel_tracks() const;
  void choose_tracker();
  void tell_of_tracking();
  Result<> track_by_kernel(const wire::GuestCommand::Track& command);
  Result<> track_by_log(const wire::GuestCommand::Track& command);
  bool is_executing() const;
  void tend_log();

  // vm_destination.cc
  Result<> prepare_to_load();
  void begin_flush();
  Result<> load_state(std::string_view state);

  // vm_revert.cc
  bool follow_revert(Ending& ending);
  Result<> take_new_qemu();
  bool was_reverted_in_move() const;

  // vm_survival.cc
  void tend_survival();

  // vm_watch.cc
  void forget_run();
  void on_event(const Json& event);
  Result<> follow_events();
  Result<Duration> conclude();
  void ping();

  Dock& dock_;
  Process& qemu_;
  Survival& survival_;
  Domain& domain_;
  const guest::Identity identity_;
  std::atomic<State> state_ = identity_.incoming ? State::kEmpty : State::kRunning;
  Qmp qmp_;
  LibvirtView libvirt_;
  RunRecord record_;
  ClockKeeper clock_;
  SourceFacts facts_;        // at the last offer
  std::string offered_xml_;  // at the last offer
  std::optional<Ram> ram_;
  std::optional<LoggedWrites> logged_;
  Fd userfaultfd_;  // of the QEMU in which the VM arrived. Each new agent asks for it
  std::optional<std::string> move_before_revert_;
  OpenedFiles opened_;
  DiskRounds rounds_;
  Handover handover_;
  std::string drives_;                     // what they had when ping() last looked
  std::vector<int64_t> saved_disk_sizes_;  // those that saved_state_ is for
  uint64_t saved_digest_ = 0;              // likewise, of the domain
  std::string saved_xml_;                  // likewise

  Fd incoming_stream_;     // QEMU waits at its other end, until the state has been loaded
  Fd saved_state_;         // the last Stop's answer, until the VM runs again
  std::string migration_;  // the status of QEMU's own migration, by its last event
  std::string load_failure_;
  std::string shutdown_cause_;  // as QEMU gave it
  std::vector<pid_t> libvirts_pids_;
  std::optional<Result<std::string>> ending_;  // from judge()
  std::string disk_error_;                     // why QEMU has stopped the VM by itself
  std::string latest_disk_error_;              // stays when the VM runs again
  enum class TakenBack { kNone, kSome, kAll } taken_back_{};  // of its disks, since it was saved
  // It has not run since a migration that was not ours, such as a dump or an enrolment.
  bool may_lack_disks_ = false;
  // QEMU 10.0 and later take a VM's disks only when told to, and should save only to a socket.
  bool is_qemu_10_ = false;
  std::atomic<bool> is_under_sanlock_ = false;
  bool would_lose_lease_version_ = false;
  bool has_panicked_ = false;  // and has not run or been reset since
  uint64_t resets_ = 0;
  Duration rebooted_at_{};  // Unix time
  Time powers_off_by_;      // if it heeds its power button
  Time ping_at_;
  Time choose_at_;                                    // its tracker
  std::atomic<Time> unanswered_since_ = Time::max();  // of a ping
  std::atomic<Time> shut_down_at_ = Time::max();      // until libvirt ends or resets QEMU
  std::atomic<bool> was_awaiting_pages_ = false;
  std::atomic<bool> halted_ = false;
  std::atomic<bool> wants_flush_ = false;

  mutable Mutex mutex_;
  wire::GuestStatus status_ FERRY_GUARDED_BY(mutex_);  // but for what status() adds
};

}  // namespace ferry::qemu
