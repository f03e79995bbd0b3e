#include "programs/qemu/started/libvirt_view.h"

#include <boost/json/serialize.hpp>
#include <thread>

namespace ferry::qemu {
namespace {

using Ask = preload::Request;

constexpr Duration kTimeToClaim = 4s;
constexpr Duration kTimeToBeginJob = 2s;
constexpr Duration kIntervalOfLateClaims = 5s;

// libvirt passes between `paused` and `pmsuspended` only by way of `running`.
constexpr std::string_view kToRunning = "{\"event\": \"RESUME\"}\r\n";
constexpr std::string_view kToPaused = "{\"event\": \"RESUME\"}\r\n{\"event\": \"STOP\"}\r\n";
constexpr std::string_view kToAsleep = "{\"event\": \"RESUME\"}\r\n{\"event\": \"SUSPEND\"}\r\n";

auto fail_to_claim(const std::string& why) {
  return fail("the VM can't have its leases and network cards: " + why);
}

std::string event_line(std::string_view name, boost::json::object data) {
  return boost::json::serialize(boost::json::object{{"event", name}, {"data", std::move(data)}}) +
         "\r\n";
}

}  // namespace

void LibvirtView::show_asleep() {
  doubt();
  qemu_.ask(Ask::kSayAsleep);
}

void LibvirtView::show_running() { qemu_.ask(Ask::kSayResumed); }

// For a domain that is shown asleep. libvirt hears no RESUME from QEMU if the VM never stopped, if
// it is suspended, or if libvirtd was down.
void LibvirtView::show_as_it_is(bool is_suspended) {
  if (flag_at(qmp_.call("query-status").value_or(nullptr), "/running")) return show_running();
  if (is_suspended) qemu_.ask(Ask::kSayStopped, kToRunning);
}

// A libvirtd that starts ends or restarts a VM that has powered off, unless it has that as asleep.
void LibvirtView::end_stale_sleep(bool is_suspended) {
  if (text_at(qmp_.call("query-status").value_or(nullptr), "/status") != "shutdown") {
    return show_as_it_is(is_suspended);
  }
  show_running();
  qemu_.ask(Ask::kSayStopped, event_line("SHUTDOWN", {{"guest", true}}));
}

// For a VM that is to run again while libvirt has it as stopped. A dump or a save that begins
// meanwhile notes that state, and waits for QEMU. It would then stop the VM that runs by now, and
// leave it paused. So QEMU refuses such a job, until libvirt has the VM as running, with no job.
void LibvirtView::doubt() {
  doubts_ = true;
  qemu_.ask(Ask::kDoubt);
}

void LibvirtView::on_run() {
  if (doubts_) domain_.await_idle_run();
}

// If its migration began while the domain was running, libvirt would undo a suspend at its end. So
// the sleep comes first. The lock then has to wait for any command that is under way.
Result<> LibvirtView::lock(const std::function<bool()>& is_suspended) {
  shut_libvirt_out();
  const bool was_suspended = is_suspended();
  sleeps_for_handover_ = !was_suspended;
  if (sleeps_for_handover_) show_asleep();
  qemu_.ask(Ask::kListen);
  if (const Result<Description> same = domain_.lock(); !same) return fail(same.error());
  shut_libvirt_out();
  if (is_suspended() != was_suspended) return fail(kChangedSinceOffer);
  // For release_leases(). It begins now, so that the stopped VM need not wait for it.
  if (!was_suspended && domain_.has_lock_manager()) domain_.begin_query();
  return {};
}

void LibvirtView::shut_libvirt_out() {
  qemu_.ask(Ask::kListenToUs);
  // QEMU serves its monitors in turn, so a command that it has already read ends before these do.
  for (int turn = 0; turn < 2; ++turn) std::ignore = qmp_.call("query-status");
}

void LibvirtView::unlock() {
  qemu_.ask(Ask::kListen);
  qemu_.ask(Ask::kGreet);
  domain_.keep();
}

// libvirt releases them when a running domain pauses. The lock lets a suspend through, so that
// pause must fall within another job. The destination can ask for them only once, so this waits.
Result<> LibvirtView::release_leases() {
  if (!domain_.has_lock_manager()) return {};
  constexpr const char* kKeepsThem = "libvirt does not answer, so the VM keeps its leases";
  if (!ask_until_done(Ask::kFindJob, kTimeToBeginJob)) return fail(kKeepsThem);
  has_released_leases_ = true;
  qemu_.ask(Ask::kSay, kToPaused);
  const Result<> released = domain_.await_state(VIR_DOMAIN_PAUSED);
  if (!qemu_.ask(Ask::kSayInJob, kToAsleep)) qemu_.ask(Ask::kSay, kToAsleep);
  return released ? Result<>() : fail(kKeepsThem);
}

bool LibvirtView::ask_until_done(Ask::Kind kind, Duration patience) const {
  for (const Time give_up_at = now() + patience; !qemu_.ask(kind);) {
    if (now() > give_up_at) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

Result<> LibvirtView::take_leases_back() {
  unlock();
  std::ignore = domain_.describe();  // which waits until the lock is free
  Result<> claimed = claim();
  if (claimed) has_released_leases_ = false;
  return claimed;
}

// Leaves the domain shown as asleep. Meanwhile it is `running`, and QEMU refuses a `stop`.
Result<> LibvirtView::claim() {
  bool has_begun = false;
  const std::string why_not =
      domain_.resume([&] { has_begun = qemu_.ask(Ask::kFakeCont, kToRunning); });
  if (qemu_.ask(Ask::kEndFakeCont) && has_begun) return {};
  qemu_.ask(Ask::kSayAsleep, kToRunning);
  return fail_to_claim(why_not);
}

Result<> LibvirtView::show_waiting() {
  is_arriving_ = sleeps_for_handover_ = devices_are_untold_ = true;
  // libvirt turns this on for its own migrations, but a Load must take the disks over.
  if (const Result<> set = qmp_.set_migration_capability("late-block-activate", false); !set) {
    return set;
  }
  if (domain_.claims_at_load()) {
    qemu_.ask(Ask::kSayAsleep, kToRunning);
    if (needs_leases()) domain_.arrival().attend([this] { return qemu_.ask(Ask::kFindAttention); });
  } else if (Result<> done = resume_in_job(ArrivalJob::Leases::kNeeded, Time::max()); !done) {
    return done;
  }
  std::ignore = domain_.await_state(VIR_DOMAIN_PMSUSPENDED);
  return {};
}

// A source of version 0.3 keeps them until its copy ends.
bool LibvirtView::needs_leases() const {
  return domain_.source_releases_leases() || !domain_.has_lock_manager();
}

Result<> LibvirtView::resume_in_job(ArrivalJob::Leases leases, Time give_up_at) {
  qemu_.ask(Ask::kFakePostcopy);
  Result<> resumed = domain_.arrival().resume(leases, give_up_at);
  if (resumed) qemu_.ask(Ask::kSayAsleep);
  return resumed;
}

Result<> LibvirtView::take_over(bool is_suspended) {
  if (!is_suspended) doubt();
  if (!domain_.claims_at_load()) return {};
  if (domain_.arrival().was_interrupted()) {
    // The new libvirtd's own job holds changes back until the Run, and it can't claim within that.
    if (!ask_until_done(Ask::kBeSpared, kTimeToClaim))
      return fail_to_claim(libvirt::kDoesNotAnswer);
    qemu_.ask(Ask::kSayAsleep);
    has_released_leases_ = !is_suspended;
    return {};
  }
  const auto leases = needs_leases() ? ArrivalJob::Leases::kNeeded : ArrivalJob::Leases::kIfFree;
  if (const Result<> resumed = resume_in_job(leases, now() + kTimeToClaim); !resumed) {
    return fail_to_claim(resumed.error());
  }
  if (!qemu_.ask(Ask::kEndFakeCont)) claim_at_ = now();
  owes_suspend_ = is_suspended && domain_.has_bridge_entry();
  return {};
}

// libvirt has resumed even a suspended VM. To show that as paused releases its leases, but only
// libvirt's own suspend removes a bridge's entry, and `virsh resume` fails while that is there.
void LibvirtView::finish_arrival(bool is_suspended) {
  qemu_.ask(Ask::kEndFakePostcopy);
  if (owes_suspend_ && is_suspended) {
    show_running();
    owes_suspend_ = !domain_.await_state(VIR_DOMAIN_RUNNING) || !domain_.suspend();
    show_as_it_is(is_suspended);
  }
  is_arriving_ = owes_suspend_ && is_suspended;
}

void LibvirtView::end_sleep(bool is_suspended) {
  if (std::exchange(sleeps_for_handover_, false)) show_as_it_is(is_suspended);
}

void LibvirtView::tend(bool is_suspended, bool has_all_pages) {
  if (is_arriving_ && domain_.arrival().has_ended()) finish_arrival(is_suspended);
  if (std::exchange(devices_are_untold_, false)) tell_of_devices();
  if (doubts_ && (is_suspended || !domain_.awaits_idle_run())) {
    doubts_ = false;
    qemu_.ask(Ask::kTrust);
  }
  if (domain_.take_seen_asleep()) end_stale_sleep(is_suspended);
  if (is_suspended) claim_at_ = Time::max();  // `virsh resume` will take them
  if (has_all_pages && now() >= claim_at_) {
    claim_at_ = claim() ? Time::max() : now() + kIntervalOfLateClaims;
    show_as_it_is(is_suspended);
  }
}

bool LibvirtView::is_settled() const {
  return !sleeps_for_handover_ && !is_arriving_ && !devices_are_untold_ && !doubts_ &&
         claim_at_ == Time::max();
}

// The events by which libvirt follows what a guest does with its devices. A Load causes none.
std::vector<std::string> LibvirtView::describe_devices() {
  std::vector<std::string> events;
  const Json drives = qmp_.call("query-block").value_or(nullptr);
  for (const Json& drive : items_at(drives, "")) {
    if (!json_at(drive, "/tray_open").is_bool()) continue;
    events.push_back(
        event_line("DEVICE_TRAY_MOVED", {{"device", text_at(drive, "/device")},
                                         {"id", text_at(drive, "/qdev")},
                                         {"tray-open", flag_at(drive, "/tray_open")}}));
  }
  if (const Result<Json> balloon = qmp_.call("query-balloon")) {
    events.push_back(event_line("BALLOON_CHANGE", {{"actual", number_at(*balloon, "/actual")}}));
  }
  if (!domain_.claims_at_load()) return events;
  // libvirt copies a card's addresses and filters to its macvtap, if the domain says so.
  const Json cards = qmp_.call("query-rx-filter").value_or(nullptr);
  for (const Json& card : items_at(cards, "")) {
    events.push_back(event_line("NIC_RX_FILTER_CHANGED", {{"name", text_at(card, "/name")}}));
  }
  return events;
}

// The VM runs, so one of QEMU's own events may overtake ours. The next look shows that.
void LibvirtView::tell_of_devices() {
  const std::vector<std::string> events = describe_devices();
  for (const std::string& event : events) qemu_.ask(Ask::kSay, event);
  devices_are_untold_ = describe_devices() != events;
}

}  // namespace ferry::qemu
