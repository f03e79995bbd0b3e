#include "programs/qemu/started/vm.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <thread>
#include "base/check.h"
#include "base/clock.h"
#include "base/files.h"
#include "io/memory/control_block.h"
#include "io/memory/run_mark.h"
#include "programs/guest/server.h"
#include "programs/qemu/checks/host.h"
#include "programs/qemu/checks/nesting.h"
#include "programs/qemu/domain/own_ram.h"
#include "programs/qemu/handover/participants.h"
#include "programs/qemu/started/leases.h"

namespace ferry::qemu {
namespace {

constexpr const char* kNoLogWhileSuspended =
    "it is suspended, and QEMU's dirty log needs a VM that runs";
constexpr Duration kTimeToFailAgain = 100ms;
constexpr Duration kTimeToSettle = 3s;
constexpr int64_t kNoBandwidthLimit = int64_t{1} << 40;
constexpr int64_t kLongestDowntimeMs = 2'000'000;
constexpr int64_t kUsualDowntimeMs = 300;  // QEMU's default

}  // namespace

Vm::Vm(Dock& dock, Process& qemu, Survival& survival, Qmp monitor, Domain& domain,
       guest::Identity identity, guest::Record record)
    : dock_(dock),
      qemu_(qemu),
      survival_(survival),
      domain_(domain),
      identity_(std::move(identity)),
      qmp_(std::move(monitor)),
      libvirt_(qemu, qmp_, domain),
      record_(std::move(record), identity_.shape.vcpus),
      clock_(domain.finder(), identity_.incoming),
      rounds_(parts_for_rounds()),
      handover_(participants()) {
  set_up_monitor();
}

Participants Vm::participants() {
  const auto xml_while_without_disks = [this]() -> std::optional<std::string> {
    if (saved_state_ && taken_back_ != TakenBack::kAll) return saved_xml_;
    if (!saved_state_ && logged_->tracking().may_lack_disks()) return offered_xml_;
    return std::nullopt;
  };
  Participants all = list_participants({
      .domain = domain_,
      .monitor = qmp_,
      .opened = opened_,
      .rounds = rounds_,
      .qemu = [this] { return qemu_.pid(); },
      .xml_while_without_disks = xml_while_without_disks,
      .explain = [this](const std::string& /*error*/) { return qemu_.explain_end(); },
      .check_flash = [this] { return qemu_.check_flash(); },
  });
  const auto get_disks_ready = [this] {
    const Result<> taken = take_disks_back();
    return taken ? handover_.undo(Undo::kDisksBack) : taken;
  };
  const auto is_suspended = [this] { return status().suspended(); };
  all.push_back(std::make_unique<Leases>(libvirt_, is_suspended, get_disks_ready));
  return all;
}

void Vm::set_up_monitor() {
  qmp_.set_on_event([this](const Json& event) { on_event(event); });
  // A Load is in the blackout, and the arrival's job keeps libvirt's changes out of it.
  qmp_.set_hold_on_libvirt([this](bool on) {
    return (!on || shown_as(state_) != Status::LOADING) &&
           qemu_.ask(on ? Request::kHoldLibvirt : Request::kReleaseLibvirt);
  });
}

Result<> Vm::connect() {
  if (identity_.incoming) {
    if (const Result<> shown = libvirt_.show_waiting(); !shown) return shown;
  }
  if (Result<> attached = attach(); !attached) return attached;
  userfaultfd_ = Fd(::fcntl(ram_->userfaultfd(), F_DUPFD_CLOEXEC, 0));
  if (identity_.incoming) return prepare_to_load();
  take_as_it_is();
  // The planner learns of sanlock and of local disks only by the first look.
  if (is_under_sanlock_ || !domain_.host().pools.empty()) std::ignore = domain_.describe();
  return {};
}

Result<> Vm::attach() {
  if (const Result<> noted = note_opened_files(); !noted) return noted;
  is_qemu_10_ = number_at(qmp_.call("query-version").value_or(nullptr), "/qemu/major") >= 10;
  is_under_sanlock_ = qemu_.ask(Request::kFindSanlock);
  would_lose_lease_version_ = !domain_.host().accepts(HostSettings::kSanlock) && is_under_sanlock_;
  Result<Ram> ram = Ram::attach(qemu_, guest::kImageFd, guest::kPageLogFd, identity_.shape.pages);
  if (!ram) return fail(ram.error());
  ram_.emplace(std::move(*ram));
  if (const Result<> sealed = qemu_.seal_image(); !sealed) return sealed;
  ::fchmod(guest::kImageFd, 0600);
  qemu_.leave_spares(identity_.vm, qmp_.fd());
  const Result<std::string> arguments =
      read_file("/proc/" + std::to_string(qemu_.pid()) + "/cmdline");
  const bool nests = may_run_vms(qmp_, arguments.value_or(""));
  change_status([&](Status& status) {
    status.set_may_run_vms(nests);
    status.set_image_address(ram_->address());
    status.set_samples_on_request(true);
    status.set_sweeps(true);
  });
  logged_.emplace(qmp_, domain_, survival_,
                  LoggedWrites::Qemu{qemu_.pid(), arguments.value_or(""), ram_->address(),
                                     identity_.shape.pages});
  choose_tracker();
  return {};
}

void Vm::take_as_it_is() {
  may_lack_disks_ = text_at(qmp_.call("query-migrate").value_or(nullptr), "/status") == "completed";
  const bool running = flag_at(qmp_.call("query-status").value_or(nullptr), "/running");
  if (running) may_lack_disks_ = false;
  if (running) record_.on_run(unix_time());
  change_status([&](Status& status) { status.set_suspended(!running); });
  apply(Event::kRunEnded);
}

Result<> Vm::boot() {
  if (const Result<> allowed = check_files(); !allowed) return allowed;
  return qmp_.order("cont");
}

// Has QEMU's own migration save or load everything but RAM, in a single pass. This must last only
// for a handover: otherwise `virsh save` writes a file without the RAM, and then ends the VM.
Result<> Vm::leave_ram_out(bool on) {
  Result<> set = qmp_.set_migration_capability("x-ignore-shared", on);
  if (!set) return set;
  // libvirt sets the bandwidth for each job of its own, but not the downtime.
  const int64_t downtime_ms = on ? kLongestDowntimeMs : kUsualDowntimeMs;
  return qmp_.order("migrate-set-parameters",
                    {{"max-bandwidth", kNoBandwidthLimit}, {"downtime-limit", downtime_ms}});
}

// Promise 1, against `virsh resume`: from a Stop or a Load until the next Run, QEMU is frozen, so
// that libvirt's commands wait. QEMU sends RESUME before it lets a vCPU go, so the events that are
// read here show whether one got in first.
Result<> Vm::hold() {
  apply(Event::kFroze);
  if (const Result<> frozen = qemu_.freeze(); !frozen) return frozen;
  Result<> read = qmp_.read_events();
  record_.on_stop(unix_time());
  return read;
}

Result<> Vm::wait_for_migration() {
  const Result<> ended = qmp_.wait_until([this] {
    return migration_ == "completed" || migration_ == "failed" || migration_ == "cancelled";
  });
  if (ended && migration_ != "completed") return fail("its migration " + migration_);
  return ended;
}

Result<> Vm::run() {
  if (const Result<bool> due = admit(Command::kRun); !due) return fail(due.error());
  const State from = state_;
  const Status::Run before = shown_as(from);
  if (before == Status::STOPPED && saved_state_) {  // QEMU has yet to take its disks back
    if (const Result<> fit = handover_.undo(Undo::kThaw); !fit) return fit;
  }
  if (is_handed_over(state_) && !memory::set_run_mark(guest::kImageFd)) {
    return fail_with_errno("can't mark the image");
  }
  apply(Event::kThawed);
  if (is_frozen(from)) qemu_.thaw();
  if (before == Status::LOADED) ram_->allow_huge_mappings_if_whole();
  // A command of libvirt's may have waited. One that found the disks given up would end QEMU.
  if (is_handed_over(from)) std::ignore = qemu_.set_hearing(Request::kListenToUs);
  // libvirt must not find the log's settings, and is unlocked before the VM runs if it has leases.
  logged_->tracking().end_log();
  if (saved_state_) std::ignore = logged_->tracking().tidy_in_handover();
  const bool claims = libvirt_.has_released_leases();
  // A suspended VM is ours again, but stays as it is.
  Result<> resumed = status().suspended()        ? take_disks_back()
                     : before == Status::RUNNING ? Result<>()
                                                 : resume();
  // QEMU repeats a failed request at once, so it may have stopped again before it answered.
  const bool has_stopped_again = !status().suspended() && !disk_error_.empty();
  if (resumed && !has_stopped_again) apply(Event::kRunEnded);
  if (resumed) libvirt_.end_sleep(status().suspended());
  if (status().suspended()) record_.on_suspended(unix_time());
  libvirt_.on_run();
  if (resumed) std::ignore = logged_->tracking().tidy_in_handover();
  std::ignore = leave_ram_out(false);
  if (resumed) std::ignore = handover_.undo(Undo::kDisksBack);
  if (resumed || !saved_state_) libvirt_.unlock();
  std::ignore = handover_.undo(Undo::kKeep);
  if (resumed) begin_flush();
  if (resumed && (before == Status::STOPPED || claims)) {
    // A destination that loaded the state has announced the VM to the switches, so announce it
    // here.
    std::ignore =
        qmp_.call("announce-self", {{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}});
  }
  return resumed;
}

Result<> Vm::resume() {
  if (Result<> fit = handover_.undo(Undo::kRun); !fit) return fit;
  const bool after_disk_error = !std::exchange(disk_error_, "").empty();
  // This takes the disks' locks back, so it fails while another host still has them.
  if (const Result<Json> resumed = qmp_.call("cont"); !resumed) return fail(resumed.error());
  if (!after_disk_error) return {};
  // QEMU now repeats the request that failed. If we answered at once, the agent would hear that the
  // VM runs, though it stops again a moment later, and would never report it.
  std::this_thread::sleep_for(kTimeToFailAgain);
  if (const Result<> read = follow_events(); !read) return read;
  return disk_error_.empty() ? Result<>() : fail("a disk fails: " + disk_error_);
}

Result<> Vm::release() {
  if (state_ != State::kRunning || was_awaiting_pages_ || ram_->is_tracking()) {
    return fail("it is stopped, or its last move has yet to end");
  }
  if (saved_state_) return fail("a move of it failed while it was suspended: resume it first");
  if (Result<> tidied = logged_->tracking().tidy(); !tidied) return tidied;
  // Nobody would end what a move has left, such as QEMU's refusal to migrate.
  for (const Time give_up_at = now() + kTimeToSettle; !libvirt_.is_settled(); ping()) {
    if (now() > give_up_at) return fail("libvirt has yet to see the end of its last move");
    std::this_thread::sleep_for(50ms);
  }
  // Its snapshots name ferry-emulator, which would refuse a revert after libvirt had ended the VM.
  Keeper keeper;
  std::ignore = own_ram::allow(keeper, domain_.host(), identity_.vm.value);
  survival_.forbid();  // or a successor would take the VM back
  Result<> handed = domain_.release();
  handed ? qemu_.let_go() : own_ram::withdraw(identity_.vm.value);
  return handed;
}

Result<> Vm::halt() {
  if (!halted_.exchange(true)) await_last_flush();
  if (!qemu_.is_frozen() && !status().suspended()) libvirt_.show_asleep();
  Result<> frozen = qemu_.freeze();
  if (frozen) record_.on_stop(unix_time());
  return frozen;
}

void Vm::end_halt() {
  if (!halted_.exchange(false)) return;
  libvirt_.on_run();
  if (is_frozen(state_)) return;
  const bool runs = status().run() == Status::RUNNING && !status().suspended();
  if (runs) record_.on_run(unix_time());
  qemu_.thaw();
  if (runs) libvirt_.show_running();
}

wire::GuestStatus Vm::status() const {
  // While pages are missing, QEMU may be waiting for one, and its agent reports that as a stall.
  const bool hung = unanswered_since_.load() < now() - kHungAfter &&
                    !(was_awaiting_pages_ && ram_->is_registered());
  const State state = state_;  // first, so that the rest is no older
  MutexLock lock(mutex_);
  Status status = status_;
  lock.unlock();
  status.set_run(shown_as(state));
  if (state == State::kShutDown) status.set_ending(**ending_);  // which no longer changes
  status.set_hung(hung);
  if (status.suspended() && status.has_no_hybrid() && status.no_hybrid().empty()) {
    status.set_no_hybrid(kNoLogWhileSuspended);
  }
  status.set_powered_off(shut_down_at_.load() < now() - kTimeForLibvirtToEndIt);
  if (const std::string found = domain_.obstacles(); !found.empty()) status.set_unmovable(found);
  domain_.tell_needs(status);
  if (is_under_sanlock_ && status.has_machine()) status.mutable_machine()->add_needs(kSanlockRisk);
  // Once its move has ended, another move is the only way to save files that this disk did not
  // take.
  if (memory::ControlBlock::is_arriving(guest::kControlBlockFd)) domain_.flush().tell(status);
  return status;
}

void Vm::change_status(const std::function<void(Status&)>& change) {
  const MutexLock lock(mutex_);
  change(status_);
}

Result<bool> Vm::admit(Command command) const {
  using enum handover::Ruling;
  const handover::Ruling ruling = rule(state_, command);
  FERRY_CHECK(ruling != kWait);  // that happens in the Server's queue
  if (ruling == kRefuse) return fail(std::string(why_refused(state_)));
  return ruling == kPass;
}

}  // namespace ferry::qemu
