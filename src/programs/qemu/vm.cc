#include "programs/qemu/vm.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <cstring>

#include "base/clock.h"
#include "programs/guest/server.h"
#include "programs/qemu/files.h"
#include "programs/qemu/state.pb.h"

namespace ferry::qemu {
namespace {

using Status = wire::GuestStatus;

constexpr Duration kIdleInterval = 200ms;
constexpr Duration kPingInterval = 1s;
constexpr Duration kTimeToFailAgain = 100ms;
constexpr Duration kHungAfter = 2s;
constexpr Duration kBusyInterval = 20ms;
// One reboot causes several resets, because the firmware resets the machine too. Resets within this
// time count as one.
constexpr Duration kResetsOfOneReboot = 2s;
constexpr int64_t kNoBandwidthLimit = int64_t{1} << 40;
constexpr int64_t kLongestDowntimeMs = 2'000'000;

Result<> discard(const Result<Json>& answer) { return answer ? Result<>() : fail(answer.error()); }

std::filesystem::path console_record(const Vm::Files& files, const guest::Identity& identity) {
  if (files.record_dir.empty()) return {};
  return files.record_dir / fmt::format("{}.{}.{}.console", identity.vm.value,
                                        identity.generation.value, unix_time().count());
}

Result<> append_trailer(const Fd& state, const Trailer& trailer) {
  std::string bytes = trailer.SerializeAsString();
  const auto size = static_cast<uint32_t>(bytes.size());
  bytes.append(reinterpret_cast<const char*>(&size), sizeof size);
  const off_t end = ::lseek(state.get(), 0, SEEK_END);
  if (::pwrite(state.get(), bytes.data(), bytes.size(), end) != std::ssize(bytes)) {
    return fail_with_errno("can't write the VM's state");
  }
  return {};
}

// Leaves only QEMU's stream in `state`.
Result<Trailer> cut_trailer(std::string_view& state) {
  uint32_t size = 0;
  if (state.size() < sizeof size) return fail("the state is malformed");
  state.remove_suffix(sizeof size);
  // Safe: these are the bytes that remove_suffix() has just cut off.
  std::memcpy(&size, state.data() + state.size(), sizeof size);
  Trailer trailer;
  if (size >= state.size() ||
      !trailer.ParseFromArray(&state[state.size() - size], static_cast<int>(size))) {
    return fail("the state is malformed");
  }
  state.remove_suffix(size);
  return trailer;
}

}  // namespace

Vm::Vm(Launched launched, guest::Identity identity, guest::Record record, const Files& files)
    : launched_(std::move(launched)),
      identity_(std::move(identity)),
      recording_(!files.record_dir.empty()),
      qmp_(std::move(launched_.monitor)),
      console_(std::move(launched_.console), files.console, console_record(files, identity_)),
      record_(std::move(record), identity_.shape.vcpus) {
  qmp_.set_on_event([this](const Json& event) { on_event(event); });
}

Result<> Vm::connect(Origin origin) {
  if (!qmp_.call("qmp_capabilities")) return fail(child().end_and_explain());
  if (const Result<> set = qmp_.set_migration_capability("events", true); !set) return set;
  Result<Ram> ram =
      Ram::attach(launched_.child, guest::kImageFd, guest::kPageLogFd, identity_.shape.pages);
  if (!ram) return fail(ram.error());
  ram_.emplace(std::move(*ram));
  change_status([&](Status& status) {
    status.set_image_address(ram_->address());
    status.set_samples_on_request(true);
  });
  if (launched_.guest_agent) clock_.emplace(std::move(launched_.guest_agent));

  if (origin == Origin::kAdoption) return {};
  if (const Result<> prepared = prepare_for_moves(); !prepared) return prepared;
  if (origin == Origin::kIncoming) return prepare_to_load();
  set_run(Status::LOADED);
  return {};
}

Result<> Vm::adopt(const std::function<Result<>(Qmp&)>& receive) {
  if (const Result<> received = receive(qmp_); !received) return received;
  // The original is gone, so from here on nothing may end this process.
  if (const Result<> prepared = prepare_for_moves(); !prepared) {
    change_status([&](Status& status) { status.set_unmovable(prepared.error()); });
  }
  return {};
}

// Sets QEMU's own migration up to save everything but RAM, in a single pass.
Result<> Vm::prepare_for_moves() {
  note_blockers();
  Result<> set = qmp_.set_migration_capability("x-ignore-shared", true);
  if (!set) return set;
  set = discard(qmp_.call("migrate-set-parameters", {{"max-bandwidth", kNoBandwidthLimit},
                                                     {"downtime-limit", kLongestDowntimeMs}}));
  if (!set) return set;
  return discard(qmp_.call(
      "qom-set", {{"path", "/machine"}, {"property", "suppress-vmdesc"}, {"value", true}}));
}

void Vm::note_blockers() {
  const Json migration = qmp_.call("query-migrate").value_or(nullptr);
  const std::string reason = text_at(migration, "/blocked-reasons/0");
  change_status([&](Status& status) { status.set_unmovable(reason); });
}

// Does now whatever a Load needs that doesn't depend on the state, to keep it out of the blackout.
Result<> Vm::prepare_to_load() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't make a socket");
  }
  incoming_stream_ = Fd(ends[0]);
  if (const Result<> given = qmp_.give_fd("state", Fd(ends[1]).get()); !given) return given;
  was_awaiting_pages_ = true;
  if (recording_) {
    std::vector<pid_t> threads;
    const Json vcpus = qmp_.call("query-cpus-fast").value_or(nullptr);
    for (const Json& vcpu : items_at(vcpus, "")) {
      threads.push_back(static_cast<pid_t>(number_at(vcpu, "/thread-id")));
    }
    record_.start_sampling(child().pid(), threads);
  }
  return discard(qmp_.call("migrate-incoming", {{"uri", "fd:state"}}));
}

void Vm::on_event(const Json& event) {
  const std::string name = text_at(event, "/event");
  const Duration time = number_at(event, "/timestamp/seconds") * 1s +
                        number_at(event, "/timestamp/microseconds") * 1us;
  if (name == "MIGRATION") {
    migration_ = text_at(event, "/data/status");
  } else if (name == "RESUME") {
    record_.on_run(time);
    saved_state_ = Fd();
    set_run(Status::RUNNING);
    if (clock_) clock_->check_soon();
  } else if (name == "STOP") {
    for (FrameRelay& relay : relays_) relay.on_stopped(time);
    record_.on_stop(time);
    if (status().run() == Status::RUNNING) set_run(Status::STOPPED);
  } else if (name == "BLOCK_IO_ERROR") {
    disk_error_ = text_at(event, "/data/reason");
  } else if (name == "SHUTDOWN") {
    set_run(Status::SHUT_DOWN);
  } else if (name == "RESET") {
    ++resets_;
    if (time - rebooted_at_ < kResetsOfOneReboot) return;
    rebooted_at_ = time;
    change_status([](Status& status) { status.set_reboots(status.reboots() + 1); });
    if (clock_) clock_->check_soon();
  }
}

Result<Fd> Vm::stop() {
  if (const Result<> read = qmp_.read_events(); !read) return fail(read.error());
  const Run before = status().run();
  if (before == Status::SHUT_DOWN) return fail("the VM has shut down");
  if (before != Status::RUNNING && before != Status::STOPPED) return Fd();
  if (!saved_state_) {
    Result<Fd> state = save();
    if (!state) {
      if (before == Status::RUNNING) std::ignore = run();
      note_blockers();
      return state;
    }
    saved_state_ = std::move(*state);
  }
  return Fd(::fcntl(saved_state_.get(), F_DUPFD_CLOEXEC, 0));
}

// QEMU's migration stops the vCPUs itself, as late as it can, and not at all if it refuses. It then
// drains the disks, and gives up their locks.
Result<Fd> Vm::save() {
  // QEMU flushes the disks too, but only after it has stopped the VM. This leaves it less to write.
  for (const Launched::Disk& disk : launched_.disks) {
    if (disk.writable) ::fdatasync(disk.file.get());
  }
  Fd state(::memfd_create("ferry-state", MFD_CLOEXEC));
  if (!state) return fail_with_errno("can't make a file for the VM's state");
  if (const Result<> given = qmp_.give_fd("state", state.get()); !given) return fail(given.error());
  if (relays_.empty()) {
    for (const Tap& tap : launched_.taps) relays_.emplace_back(tap);
  }

  const uint64_t resets = resets_;
  migration_.clear();
  Result<> saved = launched_.must_stop_before_saving ? discard(qmp_.call("stop")) : Result<>();
  if (saved) saved = discard(qmp_.call("migrate", {{"uri", "fd:state"}}));
  if (saved) saved = wait_for_migration();
  // The answer comes after QEMU has acted on any reset or shutdown that a vCPU had just asked for.
  // Only a reset could still write memory, and then the save fails.
  const Result<Json> outcome = qmp_.call_and("query-migrate", [this] { ram_->collect_writes(); });
  if (saved) saved = discard(outcome);
  if (!saved) {
    const std::string detail = text_at(outcome.value_or(nullptr), "/error-desc");
    return fail("QEMU can't save the VM: " + (detail.empty() ? saved.error() : detail));
  }
  if (status().run() == Status::SHUT_DOWN) return fail("the VM has shut down");
  if (resets_ != resets) return fail("the VM rebooted while it was being saved");

  Trailer trailer;
  trailer.set_reboots(status().reboots());
  trailer.set_console_tail(console_.tail());
  if (const Result<> ended = append_trailer(state, trailer); !ended) return fail(ended.error());
  return state;
}

Result<> Vm::wait_for_migration() {
  const Result<> ended = qmp_.wait_until([this] {
    return migration_ == "completed" || migration_ == "failed" || migration_ == "cancelled";
  });
  if (ended && migration_ != "completed") return fail("its migration " + migration_);
  return ended;
}

Result<> Vm::run() {
  const Run before = status().run();
  if (before == Status::SHUT_DOWN) return fail("the VM has shut down");
  if (before == Status::STOPPED || before == Status::LOADED) {
    if (const Result<> resumed = resume(); !resumed) return resumed;
  } else if (before != Status::RUNNING) {
    return fail("the VM has no state to run from");
  }
  if (!relays_.empty()) {
    // If the destination loaded the state, it announced the VM to the switches, so announce it here
    // again.
    std::ignore =
        qmp_.call("announce-self", {{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}});
    relays_.clear();
  }
  return {};
}

Result<> Vm::resume() {
  const bool after_disk_error = !std::exchange(disk_error_, "").empty();
  // This takes the disks' locks back, so it fails while another host still has them.
  if (const Result<Json> resumed = qmp_.call("cont"); !resumed) return fail(resumed.error());
  if (!after_disk_error) return {};
  // QEMU now repeats the request that failed. If we answered at once, the agent would hear that the
  // VM runs, though it stops again a moment later, and would never report it.
  std::this_thread::sleep_for(kTimeToFailAgain);
  if (const Result<> read = qmp_.read_events(); !read) return read;
  return disk_error_.empty() ? Result<>() : fail("a disk fails: " + disk_error_);
}

Result<> Vm::load(std::string_view state) {
  if (status().run() == Status::EMPTY) {
    set_run(Status::LOADING);
    const Result<Trailer> trailer = cut_trailer(state);
    const Result<> loaded =
        trailer ? load_stream(state, trailer->console_tail()) : fail(trailer.error());
    if (loaded) {
      change_status([&](Status& status) { status.set_reboots(trailer->reboots()); });
    } else {
      load_failure_ = loaded.error();
    }
    set_run(loaded ? Status::LOADED : Status::UNLOADABLE);
  }
  return load_failure_.empty() ? Result<>() : fail(load_failure_);
}

// At the end of the stream QEMU takes the disks' locks, and announces the VM's MAC addresses, so
// that frames queue here until it runs. It only logs a lock that it can't get, so we look
// ourselves.
Result<> Vm::load_stream(std::string_view stream, const std::string& console_tail) {
  for (const Launched::Disk& disk : launched_.disks) {
    if (disk.writable && has_writer(disk.file))
      return fail(disk.path + " is being written by another VM");
  }
  const Fd socket = std::move(incoming_stream_);
  while (!stream.empty()) {
    const ssize_t sent = ::send(socket.get(), stream.data(), stream.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) break;
    stream.remove_prefix(std::max<ssize_t>(sent, 0));
  }
  ::shutdown(socket.get(), SHUT_WR);
  // QEMU loads during these steps. A bridge may have been removed or made anew since the offer.
  console_.continue_from(console_tail);
  for (const Tap& tap : launched_.taps) {
    if (const Result<> joined = tap.join_bridge(); !joined) return joined;
  }
  if (!wait_for_migration()) return fail(child().end_and_explain());
  for (const Launched::Disk& disk : launched_.disks) {
    if (disk.writable && !has_writer(disk.file)) return fail("QEMU can't take over " + disk.path);
  }
  return {};
}

Result<> Vm::halt() {
  halted_ = true;
  const Result<> frozen = child().freeze();
  if (frozen) record_.on_stop(unix_time());
  return frozen;
}

void Vm::end_halt() {
  if (!halted_.exchange(false)) return;
  if (status().run() == Status::RUNNING) record_.on_run(unix_time());
  child().thaw();
}

Result<> Vm::track(bool on) {
  Result<> done;
  if (on) {
    done = ram_->start_tracking();
    ram_->collect_writes();  // a repeated Track is a dirty sync
  } else {
    ram_->stop_tracking();
  }
  change_status([&](Status& status) { status.set_tracking(ram_->is_tracking()); });
  return done;
}

Result<Duration> Vm::tend() {
  if (const Result<> read = qmp_.read_events(); !read) return fail(read.error());
  record_.on_alive(unix_time());
  if (status().run() != Status::RUNNING) return kIdleInterval;
  if (now() >= ping_at_) ping();

  if (was_awaiting_pages_) {
    if (ram_->is_awaiting_pages()) return kBusyInterval;
    was_awaiting_pages_ = false;
    record_.stop_sampling();
    if (clock_) clock_->check_soon();
  }
  return ram_->sample_accesses() || ram_->restore_huge_mappings() ? kBusyInterval : kIdleInterval;
}

// Asks QEMU something trivial, since a hung QEMU sends no event that would reveal it.
void Vm::ping() {
  unanswered_since_ = now();
  std::ignore = qmp_.call("query-name");
  unanswered_since_ = Time::max();
  ping_at_ = now() + kPingInterval;
}

Status Vm::status() const {
  // While pages are missing, QEMU may be waiting for one, and its agent reports that as a stall.
  const bool hung = unanswered_since_.load() < now() - kHungAfter &&
                    !(was_awaiting_pages_ && ram_->is_registered());
  const MutexLock lock(mutex_);
  Status status = status_;
  status.set_hung(hung);
  return status;
}

void Vm::change_status(const std::function<void(Status&)>& change) {
  const MutexLock lock(mutex_);
  change(status_);
}

void Vm::set_run(Run run) {
  change_status([run](Status& status) { status.set_run(run); });
}

}  // namespace ferry::qemu
