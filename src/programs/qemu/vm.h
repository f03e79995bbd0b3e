#pragma once

#include <list>

#include "base/mutex.h"
#include "programs/qemu/clock_keeper.h"
#include "programs/qemu/console.h"
#include "programs/qemu/launch.h"
#include "programs/qemu/qmp.h"
#include "programs/qemu/ram.h"
#include "programs/qemu/run_record.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

// One copy of a real VM: it carries out the commands of guest.proto by driving QEMU's monitor.
//
// A command may take as long as QEMU is blocked on a page. So one thread makes all the calls, and
// others use only those marked thread-safe, which never wait for QEMU.
class Vm {
 public:
  struct Files {
    std::filesystem::path console;
    std::filesystem::path record_dir;  // may be empty
  };

  Vm(Launched launched, guest::Identity identity, guest::Record record, const Files& files);

  // Must be called first. Then run() boots the VM, or load() or adopt() gives it a running VM's
  // state.
  Result<> connect(Origin origin);
  Result<> adopt(const std::function<Result<>(Qmp& ours)>& receive);

  // Stops the VM, and returns a file that holds only its saved state.
  Result<Fd> stop();
  Result<> run();
  Result<> load(std::string_view state);
  Result<> track(bool on);
  Result<> sample() { return ram_->start_sampling(); }

  // Between commands: handles QEMU's events and does what is due. Returns when to call it again,
  // unless monitor_fd() becomes readable first.
  Result<Duration> tend();
  int monitor_fd() const { return qmp_.fd(); }

  // Thread-safe, once connected.
  // QEMU's monitor may be blocked on a page, so halt() freezes the whole process. No command can
  // finish until end_halt().
  Result<> halt();
  void end_halt();
  bool is_halted() const { return halted_; }
  wire::GuestStatus status() const;
  int userfaultfd() const { return ram_->userfaultfd(); }
  const Child& child() const { return launched_.child; }
  Console& console() { return console_; }

 private:
  using Run = wire::GuestStatus::Run;

  void on_event(const Json& event);
  void change_status(const std::function<void(wire::GuestStatus&)>& change);
  void set_run(Run run);
  Result<> prepare_for_moves();
  Result<> prepare_to_load();
  void note_blockers();
  Result<Fd> save();
  Result<> load_stream(std::string_view stream, const std::string& console_tail);
  Result<> wait_for_migration();
  Result<> resume();
  void ping();

  Launched launched_;
  const guest::Identity identity_;
  const bool recording_;
  Qmp qmp_;
  Console console_;
  RunRecord record_;
  std::optional<Ram> ram_;
  std::optional<ClockKeeper> clock_;
  std::list<FrameRelay> relays_;  // from just before a Stop until the VM runs here again

  Fd incoming_stream_;     // QEMU waits at its other end, until the state has been loaded
  Fd saved_state_;         // the last Stop's answer, until the VM runs again
  std::string migration_;  // the status of QEMU's own migration, by its last event
  std::string load_failure_;
  std::string disk_error_;  // why QEMU last stopped the VM by itself
  uint64_t resets_ = 0;
  Duration rebooted_at_{};  // Unix time
  Time ping_at_;
  std::atomic<Time> unanswered_since_ = Time::max();  // of a ping
  std::atomic<bool> was_awaiting_pages_ = false;
  std::atomic<bool> halted_ = false;

  mutable Mutex mutex_;
  wire::GuestStatus status_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::qemu
