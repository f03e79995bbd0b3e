#include "programs/qemu/enrolled/enrolled_vm.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include "base/stopped_process.h"
#include "io/memory/control_block.h"
#include "io/memory/run_mark.h"
#include "programs/guest/server.h"
#include "programs/qemu/disks/drives.h"
#include "programs/qemu/enrolled/admission.h"
#include "programs/qemu/enrolled/monitor.h"
#include "programs/qemu/enrolled/ram_keeper.h"
#include "programs/qemu/handover/participants.h"
#include "programs/qemu/links/pending_reboot.h"
#include "programs/qemu/state/ending.h"
#include "programs/qemu/state/trailer.h"
#include "programs/qemu/writes/idle_domain.h"

namespace ferry::qemu::enrolled {
namespace {

constexpr Duration kTendInterval = 200ms;
constexpr Duration kIntervalBeforeCommit = 5ms;  // nothing tells of a signal to a frozen process
constexpr Duration kKeeperInterval = 1s;
constexpr int kTriesToFreeze = 20;
constexpr const char* kInterrupted =
    "its last handover was interrupted, and it has yet to run again";
constexpr const char* kReplaced = "its process was replaced after the move was offered";
constexpr const char* kShutDown = "the VM has shut down";
constexpr const char* kDisturbed = "the VM was reset, resumed or shut down as it stopped";

Result<int> state_of(const libvirt::Handle& domain) {
  int state = 0;
  const Result<> known = libvirt::check(::virDomainGetState(domain.get(), &state, nullptr, 0));
  if (!known) return fail(known.error());
  return state;
}

// Whether the job that is under way is a dump, or with those flags the last that was completed.
bool is_dump(const libvirt::Handle& domain, unsigned flags = 0) {
  return libvirt::job_operation(domain, flags) == VIR_DOMAIN_JOB_OPERATION_DUMP;
}

}  // namespace

EnrolledVm::EnrolledVm(const guest::Identity& identity, Domain& domain, Qmp& monitor,
                       memory::ForeignRam ram, Notes notes, guest::Record record)
    : domain_(domain),
      monitor_(monitor),
      qemu_(std::move(ram), monitor),
      log_(qemu_.pid(), identity.vm.value),
      notes_(notes),
      covers_(monitor, notes_.covers, [this] { return notes_.write(); }),
      loan_(domain.host(), identity.vm.value, monitor, notes_),
      tracking_(Tracking::Parts{.monitor = monitor,
                                .kind = notes_.log_kind,
                                .loan = loan_,
                                .covers = covers_,
                                .ask_libvirt = asker_of_idle_domain(domain.finder()),
                                .resume = [this] { return monitor_.order("cont"); },
                                .page_log_fd = guest::kPageLogFd,
                                .pages = identity.shape.pages}),
      silence_(domain.finder()),
      life_(monitor, notes_, identity.shape.pages,
            status_file_of(domain.host().libvirt, identity.vm.value)),
      record_(std::move(record), identity.shape.vcpus),
      clock_(domain.finder(), /*incoming=*/false),
      rounds_(parts_for_rounds()),
      handover_(participants()) {
  monitor_.set_on_event([this](const Json& event) {
    if (text_at(event, "/event") == kLastStatusEvent) {
      was_left_running_ = flag_at(event, "/data/return/running");
    }
    life_.on_event(event);
  });
  if (notes_.stage == Stage::kFree) keep_domain();
  if (!domain_.host().pools.empty()) {
    rounds_.start_afresh();
    // The planner learns of local disks only by the first look.
    if (watches_domain_) std::ignore = domain_.describe();
  }
  publish({});
}

Participants EnrolledVm::participants() {
  const auto xml_while_without_disks = [this]() -> std::optional<std::string> {
    if (may_lack_disks_) return read_noted_description();
    return std::nullopt;
  };
  return list_participants({
      .domain = domain_,
      .monitor = monitor_,
      .opened = opened_,
      .rounds = rounds_,
      .qemu = [this] { return qemu_.pid(); },
      .xml_while_without_disks = xml_while_without_disks,
      .explain = [](const std::string& error) { return error; },
      .if_resized = kChangedSinceOffer,
      .inherits_handover = notes_.stage != Stage::kFree,
  });
}

DiskRounds::Parts EnrolledVm::parts_for_rounds() {
  const auto qemu = [this] {
    using enum DiskRounds::Qemu;
    if (saved_state_) return life_.is_disturbed() ? kMustNotBeAsked : kHoldsVm;
    return notes_.stage == Stage::kFree ? kAnswers : kMustNotBeAsked;
  };
  return {.monitor = monitor_,
          .opened = opened_,
          .qemu = qemu,
          .local_files = [this] { return domain_.local_files(); },
          .folder = domain_.folder(),
          .control_block_fd = guest::kControlBlockFd};
}

Result<> EnrolledVm::enter(Stage stage) {
  notes_.stage = stage;
  return notes_.write();
}

void EnrolledVm::keep_domain() {
  if (!watches_domain_) domain_.follow_ended_process(read_noted_description());
  std::ignore = handover_.undo(Undo::kKeep);
  if (!std::exchange(watches_domain_, true)) domain_.begin_watching();
}

Result<> EnrolledVm::look() {
  silence_.on_question();
  Result<> movable = life_.look();
  // The covers' own files are no disks of the VM's.
  if (movable && !covers_.may_exist()) movable = note_opened_files();
  if (life_.has_answered() && notes_.log_kind == LogKind::kUnknown) {
    notes_.log_kind = ForeignQemu::log_kind(monitor_, qemu_.pid());
  }
  if (life_.has_answered()) silence_.on_answer();
  if (life_.runs()) {
    record_.on_run(unix_time());
    clock_.on_free_run();
  } else {
    record_.on_stop(unix_time());
    record_.on_suspended(unix_time());
    clock_.on_stop(now());
  }
  return movable;
}

// Only libvirt can undo a handover, even one that has not stopped the VM.
bool EnrolledVm::runs_in_handover() const {
  return notes_.stage == Stage::kGuarded ||
         (notes_.stage == Stage::kStopped && is_coming_back_ && was_left_running_);
}

// The agent is to decide whether a VM that may have been stopped goes on.
void EnrolledVm::publish(const Result<>& movable) {
  wire::GuestStatus status;
  life_.tell(status);
  if (notes_.stage == Stage::kStopped && !runs_in_handover()) status.set_run(status.STOPPED);
  status.set_foreign_ram(true);
  tracking_.tell(status);
  if (!movable) status.set_unmovable(movable.error());
  const MutexLock lock(mutex_);
  status_ = std::move(status);
}

bool EnrolledVm::has_shut_down() const {
  const MutexLock lock(mutex_);
  return status_.run() == wire::GuestStatus::SHUT_DOWN;
}

wire::GuestStatus EnrolledVm::status() const {
  MutexLock lock(mutex_);
  wire::GuestStatus status = status_;
  lock.unlock();
  silence_.tell(status);
  if (const std::string found = domain_.obstacles(); !found.empty()) status.set_unmovable(found);
  domain_.tell_needs(status);
  return status;
}

Result<> EnrolledVm::note_opened_files() {
  const std::string summary = drives::summary(monitor_, domain_.disk_watch().has_doubts());
  if (summary == drives_) return {};
  Result<OpenedFiles> opened = drives::opened_files(monitor_, opened_);
  if (!opened) return fail(opened.error());
  opened_ = std::move(*opened);
  domain_.disk_watch().set_opened(opened_);
  const Result<std::string> local = local_xml_of(domain_);
  Result<> fit =
      local ? check_plain_disks(domain_.host(), *local, notes_.owners_stay) : fail(local.error());
  if (fit) drives_ = summary;
  return fit;
}

Result<std::string> EnrolledVm::describe() {
  if (saved_state_ && offer_) return offer_->text;
  if (notes_.stage != Stage::kFree) return fail(kInterrupted);
  offer_.reset();
  Result<Blocks> blocks = fail("");
  const auto describe_ram = [&](Description& description) -> Result<> {
    blocks = find_blocks();
    if (!blocks) return fail(blocks.error());
    description.facts = SourceFacts::gather(monitor_).text();
    return {};
  };
  const Result<Description> description = handover_.offer({
      .look = [&](Description&) { return look_for_offer(); },
      .describe = describe_ram,
  });
  if (!description) return fail(description.error());
  offer_ = Offered{std::move(*blocks), description->text()};
  return offer_->text;
}

Result<> EnrolledVm::look_for_offer() {
  tracking_.begin_move();
  const Result<> tidied = tracking_.tidy();
  drives_.clear();
  clock_.read_soon();
  if (Result<> movable = look(); !movable) return movable;
  return covers_.may_exist() ? tidied : Result<>();
}

Result<Blocks> EnrolledVm::find_blocks() {
  const Result<std::string> local = local_xml_of(domain_);
  if (!local) return fail(local.error());
  Result<Blocks> blocks = Blocks::find(monitor_, qemu_.pid(), *local, Blocks::Check::kUnlisted);
  if (blocks && blocks->backends() != qemu_.ram().layout().parts) {
    return fail("its memory has changed since it was enrolled");
  }
  return blocks;
}

Result<Fd> EnrolledVm::stop(const wire::GuestCommand::Stop& /*command*/) {
  if (has_shut_down()) return fail(kShutDown);
  if (!saved_state_) {
    if (notes_.stage != Stage::kFree) return fail(kInterrupted);
    Result<Fd> state = hand_over(/*by_log=*/true);
    if (!state && state.error().starts_with(Tracking::kLogFailed) && notes_.stage == Stage::kFree) {
      state = hand_over(/*by_log=*/false);
    }
    publish({});
    if (!state) return state;
    saved_state_ = std::move(*state);
  }
  if (!qemu_.ram().is_held()) return fail("QEMU no longer holds the VM");
  return Fd(::fcntl(saved_state_.get(), F_DUPFD_CLOEXEC, 0));
}

Result<Fd> EnrolledVm::hand_over(bool by_log) {
  if (!offer_) return fail(kReplaced);
  is_coming_back_ = was_left_running_ = may_lack_disks_ = false;
  ram_keeper::start(ram_keeper_, domain_.host(), qemu_.pid());
  Saving saving;
  saving.by_log = by_log;
  const Result<Description> description = handover_.stop({
      .give_up = [&](Description& given_up) { return note_handover(given_up); },
      .lock = [&](Description& locked) { return lock(locked, saving); },
      .compare = [&](Description&) { return prepare_to_save(saving); },
      .save = [&](Description&) { return save(saving); },
      .hold = [&](Description&) { return hold(saving); },
  });
  Result<Fd> state =
      description ? make_state(*description, saving.devices) : fail(description.error());
  if (!state) {
    std::ignore = notes_.stage == Stage::kFree ? handover_.undo(Undo::kKeep) : give_back();
  }
  return state;
}

Result<int> EnrolledVm::libvirts_state() const {
  const Result<libvirt::Handle> domain = domain_.finder()();
  return domain ? state_of(*domain) : fail(domain.error());
}

Result<> EnrolledVm::check_state(std::string_view expected) {
  const Result<Json> status = monitor_.call("query-status");
  if (!status) return fail(status.error());
  return text_at(*status, "/status") == expected ? Result<>() : fail(kDisturbed);
}

// The domain is given up before this note, since only libvirt can undo what comes after it.
Result<> EnrolledVm::note_handover(const Description& description) {
  const Result<> noted = enter(Stage::kGuarded);
  return noted ? note_description(description.text()) : noted;
}

// By the rules of LibvirtView: libvirt refuses to suspend or resume a domain that sleeps, and its
// lock holds every other change back. What got in before either is found by the looks that follow.
Result<> EnrolledVm::lock(Description& description, Saving& saving) {
  if (Result<> told = qemu_.tell_libvirt({"SUSPEND"}); !told) return told;
  // Only now. A log that hurries floods that socket, and QEMU may then write half a message to it.
  saving.by_log = saving.by_log && tracking_.hurry();
  Result<Description> locked = domain_.lock();
  if (!locked) return fail(locked.error());
  description = std::move(*locked);
  if (Result<> movable = life_.look(); !movable) return movable;
  silence_.on_answer();
  return {};
}

Result<> EnrolledVm::prepare_to_save(Saving& saving) {
  if (libvirts_state() != VIR_DOMAIN_PMSUSPENDED) return fail(kChangedSinceOffer);
  Result<libvirt::Handle> domain = domain_.finder()();
  if (!domain) return fail(domain.error());
  saving.domain = std::move(*domain);
  Result<Fd> file = qemu_.prepare_to_save();
  if (!file) return fail(file.error());
  saving.file = std::move(*file);
  Result<std::vector<std::string>> disks = drives::writable_nodes(monitor_);
  if (!disks) return fail(disks.error());
  saving.disks = std::move(*disks);
  return {};
}

Result<> EnrolledVm::save(Saving& saving) {
  if (Result<> covered = covers_.put_on(saving.disks); !covered) return covered;
  if (Result<> noted = enter(Stage::kStopped); !noted) return noted;
  clock_.on_stop(now());
  Result<std::string> devices =
      saving.by_log ? stop_by_log() : stop_and_save(saving.file, saving.disks);
  if (!devices) return fail(devices.error());
  saving.devices = std::move(*devices);
  return {};
}

Result<> EnrolledVm::hold(const Saving& saving) {
  if (Result<> held = qemu_.hold(); !held) return held;
  if (Result<> same = check_state(saving.by_log ? "postmigrate" : "paused"); !same) return same;
  if (Result<> frozen = freeze(saving.domain); !frozen) return frozen;
  // Any resume before the hold has woken the domain in libvirt's eyes.
  std::ignore = monitor_.read_events();
  if (life_.is_disturbed() || state_of(saving.domain) != VIR_DOMAIN_PMSUSPENDED) {
    return fail(kDisturbed);
  }
  tracking_.collect_writes();
  return {};
}

Result<Fd> EnrolledVm::make_state(const Description& description, const std::string& devices) {
  const Result<std::string> stream = offer_.value().blocks.make_stream(
      select_one(parse_xml(description.live), "domain/os/type/@machine"), devices);
  if (!stream) return fail(stream.error());
  Fd state(::memfd_create("ferry-state", MFD_CLOEXEC));
  if (const Result<> written = write_stream(state, *stream); !written) return fail(written.error());
  Trailer trailer = handover_.trailer();
  *trailer.mutable_clock() = clock_.pack();
  trailer.set_reboots(notes_.reboots);
  if (const Result<> ended = append_trailer(state, trailer); !ended) return fail(ended.error());
  if (is_asked_to_end(qemu_.pid())) return fail(kDisturbed);
  return state;
}

// Both give the devices' state, and leave QEMU without its disks.
Result<std::string> EnrolledVm::stop_and_save(const Fd& file,
                                              const std::vector<std::string>& disks) {
  record_.on_stop(unix_time());
  if (const Result<> stopped = monitor_.order("stop"); !stopped) return fail(stopped.error());
  std::ignore = monitor_.read_events();
  was_left_running_ = false;
  if (const Result<> paused = check_state("paused"); !paused) return fail(paused.error());
  if (const Result<> flushed = drives::flush(monitor_, disks); !flushed) {
    return fail(flushed.error());
  }
  may_lack_disks_ = true;
  return qemu_.save_devices(file);
}

// QEMU's migration looks at the result of its own flush.
Result<std::string> EnrolledVm::stop_by_log() {
  may_lack_disks_ = true;
  const Time asked_at = now();
  Result<WriteLog::Ending> ending = tracking_.finish();
  record_.on_stop(unix_time() - (now() - (ending ? ending->stopped_at : asked_at)));
  if (!ending) return fail(ending.error());
  std::ignore = monitor_.read_events();
  was_left_running_ = false;
  return std::move(ending->devices);
}

// QEMU must owe libvirt no answer. It would give that to a libvirtd that had restarted meanwhile,
// which would take its monitor for broken, and end the VM.
Result<> EnrolledVm::freeze(const libvirt::Handle& domain) {
  for (int tries = 0; tries < kTriesToFreeze; ++tries) {
    if (Result<> frozen = qemu_.freeze(); !frozen) return frozen;
    virDomainControlInfo control{};
    if (::virDomainGetControlInfo(domain.get(), &control, 0) != 0) return libvirt::check(-1);
    if (control.state != VIR_DOMAIN_CONTROL_OCCUPIED) return {};
    qemu_.thaw();
    if (Result<> answered = monitor_.order("query-status"); !answered) return answered;
  }
  return fail("libvirt is busy with the domain");
}

Result<> EnrolledVm::run() {
  if (has_shut_down()) return fail(kShutDown);
  const Result<> back = give_back();
  publish(runs_in_handover() ? back : Result<>());
  if (!back && domain_.is_absent() && !qemu_.ram().is_gone()) return fail(kDropped);
  return back && life_.has_disk_error() ? fail("a disk has failed: use `virsh resume`") : back;
}

// Each step may be repeated, by this process or the next.
Result<> EnrolledVm::give_back() {
  if (notes_.stage == Stage::kFree) return {};
  if (Result<> fit = handover_.undo(Undo::kThaw); !fit && notes_.stage == Stage::kStopped) {
    return fit;
  }
  if (!memory::set_run_mark(guest::kImageFd)) return fail_with_errno("can't mark the image");
  is_coming_back_ = true;
  saved_state_ = Fd();
  qemu_.thaw();
  tracking_.end_log();
  if (Result<> over = notes_.has_loan ? WriteLog::await_end(monitor_) : Result<>(); !over) {
    return over;
  }
  if (Result<> released = qemu_.release(domain_.finder(), long_job_); !released) return released;
  const Result<int> shown = libvirts_state();
  if (!shown) return fail(shown.error());
  // Otherwise somebody else has had the last word, such as `virsh suspend`.
  if (*shown == VIR_DOMAIN_PMSUSPENDED) {
    if (Result<> woken = wake(); !woken) return woken;
  }
  if (Result<> bare = tracking_.may_lack_disks() ? Result<>() : covers_.take_off(); !bare) {
    return bare;
  }
  std::ignore = handover_.undo(Undo::kDisksBack);
  if (Result<> noted = enter(Stage::kFree); !noted) return noted;
  long_job_.reset();
  keep_domain();
  std::ignore = look();
  return {};
}

// libvirt does not resume a VM after a dump that began while it was shown asleep. It stays shown so
// until then, so nobody can have suspended it.
Result<> EnrolledVm::outlast_dump() {
  const Result<libvirt::Handle> domain = domain_.finder()();
  if (!domain) return fail(domain.error());
  if (is_dump(*domain)) return fail("libvirt is dumping it");
  const Result<Json> status = monitor_.call("query-status");
  if (!status) return fail(status.error());
  if (text_at(*status, "/status") != "postmigrate") return {};
  // Our lock looks like a real migration, after which the VM must not run here.
  keep_domain();
  virDomainJobInfo job{};
  if (::virDomainGetJobInfo(domain->get(), &job) != 0 || job.type != VIR_DOMAIN_JOB_NONE) {
    return fail("libvirt is busy with the domain");
  }
  constexpr unsigned kLast = VIR_DOMAIN_JOB_STATS_COMPLETED | VIR_DOMAIN_JOB_STATS_KEEP_COMPLETED;
  return is_dump(*domain, kLast) ? monitor_.order("cont") : Result<>();
}

Result<> EnrolledVm::wake() {
  if (notes_.stage == Stage::kGuarded) {
    if (Result<> over = outlast_dump(); !over) return over;
  }
  const Result<Json> status = monitor_.call("query-status");
  if (!status) return fail(status.error());
  const std::string state = text_at(*status, "/status");
  if (state == "running") return qemu_.tell_libvirt({"RESUME"});
  if (state == "suspended") return {};
  if (state == "shutdown") return qemu_.tell_libvirt({"RESUME", "SHUTDOWN", "STOP"});
  const bool is_as_we_stop_it =
      state == "paused" || state == "prelaunch" || (state == "postmigrate" && notes_.has_loan);
  if (notes_.stage != Stage::kStopped || !is_as_we_stop_it) {
    return qemu_.tell_libvirt({"RESUME", "STOP"});
  }
  if (Result<> fit = handover_.undo(Undo::kRun); !fit) return fit;
  // This takes the disks' locks back, so it fails while another host still has them.
  if (Result<> resumed = monitor_.order("cont"); !resumed) return resumed;
  record_.on_run(unix_time());
  // A destination that loaded the state has announced the VM to the switches.
  std::ignore =
      monitor_.call("announce-self", {{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}});
  return {};
}

Result<> EnrolledVm::track(const wire::GuestCommand::Track& command) {
  const auto check_fit = [this] {
    const Result<> up = drives::check_storage_answers(opened_);
    return up ? look() : up;
  };
  const auto find_places = [this]() -> Result<BlockPlaces> { return offer_->blocks.places(); };
  Result<> done;
  if (!command.on()) {
    tracking_.turn_off();
  } else if (notes_.stage != Stage::kFree) {
    done = fail(kInterrupted);
  } else {
    done = offer_ ? tracking_.obey(command, {check_fit, find_places}) : fail(kReplaced);
  }
  const MutexLock lock(mutex_);
  tracking_.tell(status_);
  return done;
}

Result<> EnrolledVm::release() {
  if (has_shut_down()) return fail(kShutDown);
  if (notes_.stage != Stage::kFree) return fail(kInterrupted);
  if (Result<> tidied = tracking_.tidy(); !tidied) return tidied;
  return domain_.release();
}

Result<Duration> EnrolledVm::tend() {
  if (has_shut_down()) return fail(kShutDown);
  const bool is_stopped = notes_.stage == Stage::kStopped;
  if (is_stopped && is_asked_to_end(qemu_.pid()) && withdraw_from_move()) {
    qemu_.thaw();  // as for `virsh destroy`. It is held, so it can only end
    pollfd ended{qemu_.ram().pidfd(), POLLIN};
    while (!qemu_.ram().is_gone()) ::poll(&ended, 1, -1);
  }
  std::ignore = monitor_.read_events();
  if (qemu_.ram().is_gone()) return fail(explain_end());
  record_.on_alive(unix_time());
  if (is_stopped && now() >= check_keeper_at_) {
    check_keeper_at_ = now() + kKeeperInterval;
    ram_keeper::start(ram_keeper_, domain_.host(), qemu_.pid());
  }
  if (saved_state_) {
    std::ignore = qemu_.freeze();  // in case somebody has sent QEMU a SIGCONT
    if (life_.is_disturbed()) memory::set_run_mark(guest::kImageFd);
  } else if (runs_in_handover()) {
    silence_.on_question();
    std::ignore = run();  // the agent asks that only of a VM that is stopped
  } else if (notes_.stage == Stage::kFree && (life_.is_look_due() || tracking_.is_tidying_due())) {
    tend_free_vm();
  }
  const bool may_stay = is_stopped && !runs_in_handover() &&
                        !memory::ControlBlock::may_have_left(guest::kControlBlockFd);
  return may_stay ? kIntervalBeforeCommit : kTendInterval;
}

void EnrolledVm::tend_free_vm() {
  // libvirt may have passed on an ended process's last command only now.
  if (qemu_.ram().is_held()) std::ignore = qemu_.release(domain_.finder(), long_job_);
  long_job_.reset();
  ram_keeper_.is_running();  // reaps it
  handover_.tend();
  silence_.on_question();
  if (tracking_.is_tidying_due()) std::ignore = tracking_.tidy();
  const Result<> movable = look();
  if ((!movable && life_.has_answered()) || is_without_agent()) tracking_.end_log();
  publish(movable);
}

// The VM is SHUT_DOWN only if its end was asked for.
std::string EnrolledVm::explain_end() {
  record_.on_stop(unix_time());
  saved_state_ = Fd();
  long_job_.reset();
  if (notes_.stage == Stage::kStopped && !withdraw_from_move()) return "QEMU ended";
  const Result<std::string> ending = life_.judge_end(domain_.finder(), log_.last_words());
  // This comes first, since the agent ends this process once it has heard.
  keep_domain();
  domain_.leave_defined();
  if (!ending) return ending.error();
  const MutexLock lock(mutex_);
  status_.set_run(wire::GuestStatus::SHUT_DOWN);
  status_.set_ending(*ending);
  return kShutDown;
}

}  // namespace ferry::qemu::enrolled
