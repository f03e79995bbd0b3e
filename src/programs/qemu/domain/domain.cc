#include "programs/qemu/domain/domain.h"

#include <fmt/format.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <future>
#include <set>
#include <thread>

#include "base/clock.h"
#include "programs/qemu/checks/console.h"
#include "programs/qemu/checks/cpu_check.h"
#include "programs/qemu/checks/hindrances.h"
#include "programs/qemu/checks/host.h"
#include "programs/qemu/checks/local_paths.h"
#include "programs/qemu/checks/policy.h"
#include "programs/qemu/disks/host_cache.h"
#include "programs/qemu/domain/checkpoints.h"
#include "programs/qemu/domain/departed_tpms.h"
#include "programs/qemu/domain/leftovers.h"
#include "programs/qemu/domain/own_ram.h"
#include "programs/qemu/domain/release.h"
#include "programs/qemu/local/local_files.h"
#include "wire/machine.h"

namespace ferry::qemu {
namespace {

constexpr Duration kIntervalWhenFit = 10s;
constexpr Duration kIntervalWhenUnfit = 1s;
constexpr Duration kTimeToEndArrival = 3s;

// libvirt empties these files when it starts a domain, and the source's copy still writes to them.
std::string keeping_its_logs(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  for (const pugi::xpath_node& each : document.select_nodes(
           "domain/devices/*[@type='file']/source[@path] | domain/devices/*/log[@file]")) {
    each.node().remove_attribute("append");
    each.node().append_attribute("append") = "on";
  }
  return to_text(document);
}

std::string join(const std::vector<std::string>& reasons) {
  return fmt::format("{}", fmt::join(reasons, "; "));
}

std::string bridges_of(const Description& description) {
  const std::vector<std::string> all = select(
      parse_xml(description.text()), "domain/devices/interface[@type='bridge']/source/@bridge");
  const std::set<std::string> names(all.begin(), all.end());
  return fmt::format("{}", fmt::join(names, " "));
}

template <typename Call>
auto within_patience(Call call) -> decltype(call()) {
  auto answer = libvirt::in_background(std::move(call));
  if (answer.wait_for(Domain::kPatience) != std::future_status::ready) {
    return fail(libvirt::kDoesNotAnswer);
  }
  return answer.get();
}

// Not the reverse of has_job(): the call fails for a domain that is off.
bool is_at_rest(const libvirt::Handle& domain) {
  virDomainJobInfo job{};
  return ::virDomainGetJobInfo(domain.get(), &job) == 0 && job.type == VIR_DOMAIN_JOB_NONE;
}

bool has_a_qemu_of_its_own(const HostSettings& host, const libvirt::Handle& domain) {
  const Result<std::string> live = libvirt::live_xml(domain);
  return live && own_ram::is_used_by(host, *live);
}

bool is_in_state(const libvirt::Handle& domain, virDomainState wanted) {
  int state = 0;
  return ::virDomainGetState(domain.get(), &state, nullptr, 0) == 0 && state == wanted;
}

Result<> poll_for_state(const libvirt::Handle& domain, virDomainState wanted) {
  const Time give_up_at = now() + Domain::kPatience;
  for (int state = VIR_DOMAIN_NOSTATE; state != wanted;) {
    const int returned = ::virDomainGetState(domain.get(), &state, nullptr, 0);
    if (returned < 0) return libvirt::check(returned);
    if (now() > give_up_at) return fail(libvirt::kDoesNotAnswer);
  }
  return {};
}

}  // namespace

Domain::Domain(HostSettings host, guest::Identity identity, std::filesystem::path definitions,
               std::filesystem::path folder)
    : host_(std::move(host)),
      identity_(std::move(identity)),
      definitions_(std::move(definitions)),
      folder_(std::move(folder)),
      guard_(host_, identity_.vm.value, folder_),
      arrival_(host_.libvirt, identity_.vm.value) {}

Result<> Domain::check(const Description& description) {
  kvm_ = select_one(parse_xml(description.live), "domain/@type") == "kvm";
  if (Result<> all = identity_.incoming ? libvirt::check_migration_calls() : Result<>(); !all) {
    return all;
  }
  const Result<std::string> located = with_volume_paths(host_, description.live);
  if (!located) return fail(located.error());
  Description here = description;
  here.live = *located;
  std::vector<std::string> reasons = find_obstacles(here.with_real_cpu(), host_);
  if (identity_.incoming) {
    if (here.live != description.live) reasons.emplace_back("a volume has another path here");
    std::ranges::copy(find_taken_sockets(here.live), std::back_inserter(reasons));
  }
  // Under another name, it could replace the definition of any domain of this host.
  const auto is_named = [&](const std::string& xml) {
    return select(parse_xml(xml), "domain/name") == std::vector{identity_.vm.value};
  };
  if (!is_named(description.live) ||
      !(description.definition.empty() || is_named(description.definition))) {
    reasons.push_back(fmt::format("the domain's <name> is not '{}'", identity_.vm.value));
  }
  if (!reasons.empty()) return fail(join(reasons));
  if (!identity_.incoming) return check_none_stale(host_, here.live);

  offered_digest_ = description.digest();
  source_facts_ = SourceFacts::parse(description.facts);
  offered_outside_ = description.outside;
  files_to_forget_ = qemu::files_to_forget(description);
  Result<Disks> disks = Disks::open(description.live);
  if (!disks) return fail(disks.error());
  disks_ = std::move(*disks);
  reasons = find_strangers(description);
  for (const std::string& bridge :
       select(parse_xml(description.live), "domain/devices/interface/source/@bridge")) {
    bridges_[bridge] = ::if_nametoindex(bridge.c_str());
  }
  if (Result<> local = check_tpm_state_is_local(description.live); !local) return local;
  if (const Result<> up = check_bridges(); !up) reasons.push_back(up.error());
  return reasons.empty() ? Result<>() : fail(join(reasons));
}

Result<> Domain::await_local_files(const Description& description) {
  Result<wire::LocalDisks> local = read_arriving_files(folder_);
  if (!local) return fail(local.error());
  arrived_files_ = std::move(*local);
  if (!wire::has_files(arrived_files_)) return {};
  const Description rest = without_files(description, arrived_files_);
  std::vector<std::string> reasons = find_obstacles(rest.with_real_cpu(), host_);
  if (reasons.empty()) reasons = find_strangers(description);
  if (!reasons.empty()) return fail(join(reasons));
  await_arriving_files(folder_);
  return {};
}

// This host's agent has made the local disks, so only the others must be the source's own files.
std::vector<std::string> Domain::find_strangers(const Description& description) const {
  const Generation sources(identity_.generation.value - 1);
  if (!wire::has_files(arrived_files_)) {
    return disks_.find_strangers(description, identity_.vm, sources);
  }
  const Description shared = without_files(description, arrived_files_);
  const Result<Disks> disks = Disks::open(shared.live);
  if (!disks) return {disks.error()};
  return disks->find_strangers(shared, identity_.vm, sources);
}

// A bridge that was made anew since libvirt started QEMU no longer has the VM's port.
Result<> Domain::check_bridges() const {
  const Fd control(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  for (const auto& [name, index] : bridges_) {
    ifreq bridge{};
    if (::if_indextoname(index, bridge.ifr_name) == nullptr ||
        ::ioctl(control.get(), SIOCGIFFLAGS, &bridge) != 0 || (bridge.ifr_flags & IFF_UP) == 0) {
      return fail(fmt::format("the bridge '{}' is down or gone", name));
    }
  }
  return {};
}

Result<> Domain::check_tracking() const { return qemu::check_tracking(host_, kvm_); }

bool Domain::allows_file(const std::string& path) const {
  return qemu::allows_file(host_, identity_.vm.value, path);
}

bool Domain::was_offered_with(const char* flag) const {
  return parse_xml(offered_outside_).child("libvirt").attribute(flag).as_bool();
}

Result<> Domain::note_lock_manager(bool has_one) {
  has_lock_manager_ = has_one;
  if (has_one || !was_offered_with("lock-manager")) return {};
  return fail("this host's libvirt has no lock manager, so the VM would lose its leases");
}

Result<> Domain::start(const Description& description) {
  const Result<libvirt::Connection> connection = libvirt::connect(host_.libvirt);
  if (!connection) return fail(connection.error());
  const Result<Fd> turn = Leftovers::take_turn(identity_.vm.value);
  if (!turn) return fail(turn.error());
  if (Result<> free = make_way(*connection, description); !free) return free;
  erase_departed_tpm(host_, departed_tpm_of(folder_, identity_.vm.value));
  std::string live = description.with_real_cpu().live;
  if (identity_.incoming) live = without_host_cache(with_local_consoles(live, host_.address));
  if (identity_.incoming && has_host_cpu(live)) {
    const Result<HostCpu> cpu = HostCpu::ask_for(connection->get(), live);
    if (!cpu) return fail(cpu.error());
    const Result<std::string> narrowed =
        cpu->narrow(live, select_one(parse_xml(description.outside), "libvirt/@cpu-features"));
    if (!narrowed) return fail(narrowed.error());
    live = *narrowed;
  }
  const std::string xml =
      under_ferry(identity_.incoming ? without_full_check(keeping_its_logs(live)) : live);
  guard_.lift();  // in case an earlier copy has left one
  // Nothing is left of an earlier copy, so a definition that appears later is the newest.
  has_taken_definition_ = identity_.incoming;
  const Result<libvirt::Handle> domain =
      identity_.incoming
          ? arrival_.begin(uuid_of(xml), xml)
          : libvirt::take(::virDomainCreateXML(connection->get(), xml.c_str(), VIR_DOMAIN_NONE));
  if (!domain) return fail(domain.error());
  if (identity_.incoming) {
    const Result<std::string> got = libvirt::local_xml(*domain);
    if (!got) return fail(got.error());
    if (Result<> same = check_same_cpu(live, *got); !same) return same;
    if (Result<> sound = flush_.expect(*got); !sound) return sound;
    // A card on one of libvirt's networks is what this host's network makes of it.
    const pugi::xml_document started = parse_xml(*got);
    has_macvtap_ = bool(started.select_node("domain/devices/interface[@type='direct']"));
    has_bridge_entry_ =
        bool(started.select_node("domain/devices/interface/source[@macTableManager='libvirt']"));
  }
  const Result<std::string> definition =
      identity_.incoming ? with_local_consoles(description.definition, host_.address)
                         : libvirt::live_xml(*domain);
  if (!definition) return fail(definition.error());
  undefined_ = identity_.incoming ? *definition : first_definition(*definition, description.live);
  owes_autostart_ = !undefined_.empty() && was_offered_with("autostart");
  if (identity_.incoming) owed_checkpoints_ = description.checkpoints();
  live_at_definition_ = identity_.incoming ? description.live : *definition;
  return identity_.incoming ? prepare_for_early_end(*domain, xml, *turn) : Result<>();
}

void Domain::begin_watching() {
  std::thread([this] { watch(); }).detach();
}

Result<Description> Domain::offer(pid_t qemu, const OpenedFiles& opened) {
  if (const Result<> all = libvirt::check_migration_calls(); !all) return fail(all.error());
  Result<Description> description = describe();
  if (!description) return description;
  Result<Disks> disks = Disks::open_to_offer(description->live, opened);
  if (!disks) return fail(disks.error());
  Result<> marked = disks->mark(identity_.vm, identity_.generation, qemu);
  if (!marked) return fail(marked.error());
  disks_ = std::move(*disks);
  if (disks_.recall_delegations()) marked = disks_.mark(identity_.vm, identity_.generation, qemu);
  if (!marked) return fail(marked.error());
  offered_digest_ = description->digest();
  offered_hosts_part_ = description->digest_of_hosts_part();
  offered_outside_ = description->outside;
  return description;
}

Result<Description> Domain::give_up() { return describe_for_handover(/*is_locked=*/false); }

Result<Description> Domain::lock() { return describe_for_handover(/*is_locked=*/true); }

Result<Description> Domain::describe_for_handover(bool is_locked) {
  {
    const MutexLock lock(mutex_);
    ours_ = false;
    may_owe_definition_ = true;
    is_locked_ = is_locked;
  }
  Result<Description> found = describe();
  if (found && (found->digest_of_hosts_part() != offered_hosts_part_ ||
                found->outside != offered_outside_)) {
    return fail(kChangedSinceOffer);
  }
  return found;
}

Result<> Domain::await_state(virDomainState state) const {
  return within_patience([find = finder(), state]() -> Result<> {
    const Result<libvirt::Handle> domain = find();
    return domain ? poll_for_state(*domain, state) : fail(domain.error());
  });
}

Result<> Domain::suspend() const {
  return within_patience([find = finder()]() -> Result<> {
    const Result<libvirt::Handle> domain = find();
    return domain ? libvirt::check(::virDomainSuspend(domain->get())) : fail(domain.error());
  });
}

Result<> Domain::resume_paused() const {
  return within_patience([find = finder()]() -> Result<> {
    const Result<libvirt::Handle> domain = find();
    return domain ? libvirt::check(::virDomainResume(domain->get())) : fail(domain.error());
  });
}

// virDomainResume() needs a domain that is paused before its job begins. But libvirt also resumes
// a running one after a dump that was to end in a reset, even if it could not stop that domain. It
// resets only after a dump that worked, and neither this path nor this format can.
std::string Domain::resume(const std::function<void()>& wake) const {
  Result<libvirt::Handle> found = within_patience(finder());
  if (!found) return found.error();
  wake();
  const Result<> dumped = within_patience([domain = std::move(*found)]() -> Result<> {
    if (const Result<> runs = poll_for_state(domain, VIR_DOMAIN_RUNNING); !runs) return runs;
    return libvirt::check(::virDomainCoreDumpWithFormat(
        domain.get(), "/dev/null/ferry", VIR_DOMAIN_CORE_DUMP_FORMAT_KDUMP_ZLIB, VIR_DUMP_RESET));
  });
  return dumped ? "" : dumped.error();
}

void Domain::begin_query() const {
  libvirt::in_background([find = finder()] {
    const Result<libvirt::Handle> domain = find();
    virDomainDiskError error{};
    if (domain && ::virDomainGetDiskErrors(domain->get(), &error, 1, 0) > 0) std::free(error.disk);
  });
}

void Domain::keep() {
  const MutexLock lock(mutex_);
  is_locked_ = false;
  if (std::exchange(ours_, true)) return;
  ++asked_;
  changed_.notify_all();
}

void Domain::leave_defined() {
  has_ended_ = true;
  keep();
  const auto may_owe = [this] {
    const MutexLock lock(mutex_);
    return may_owe_definition_;
  };
  for (const Time give_up_at = now() + kPatience; may_owe() && now() < give_up_at;) {
    std::ignore = describe();
    std::this_thread::sleep_for(50ms);
  }
}

// A look that came later would put ferry-emulator back into the definition.
Result<> Domain::release() {
  // A VM that can't move may still be released.
  if (const Result<Description> seen = describe();
      !seen && seen.error() == libvirt::kDoesNotAnswer) {
    return fail(seen.error());
  }
  const MutexLock looking(looking_);
  {
    const MutexLock lock(mutex_);
    if (!ours_ || may_owe_definition_) return fail("libvirt has yet to get its definition");
  }
  const Result<libvirt::Handle> domain = finder()();
  if (!domain) return fail(domain.error());
  Result<> done = release::hand_to_libvirt(*domain);
  is_released_ = done.has_value();
  if (!done) {
    const MutexLock lock(mutex_);
    ++asked_;  // so that the definition is mended at once
    changed_.notify_all();
  }
  return done;
}

std::function<Result<libvirt::Handle>()> Domain::finder() const {
  return [uri = host_.libvirt, name = identity_.vm.value] { return libvirt::find(uri, name); };
}

bool Domain::is_absent() const {
  return libvirt::is_absent(libvirt::look_up(host_.libvirt, identity_.vm.value));
}

std::string Domain::obstacles() const {
  const MutexLock lock(mutex_);
  return obstacles_;
}

wire::LocalDisks Domain::local_files() const {
  const MutexLock lock(mutex_);
  return needs_.disks();
}

bool Domain::is_settled() const {
  const MutexLock lock(mutex_);
  return ours_ && !may_owe_definition_;
}

void Domain::tell_needs(wire::GuestStatus& status) const {
  const MutexLock lock(mutex_);
  status.MergeFrom(needs_);
}

Result<Description> Domain::describe() {
  MutexLock lock(mutex_);
  ++asked_;
  changed_.notify_all();
  const bool answered = changed_.wait_for(lock, kPatience, [this] {
    mutex_.assert_held();
    return answered_ == asked_;
  });
  return answered ? answer_ : fail(libvirt::kDoesNotAnswer);
}

void Domain::watch() {
  while (true) {
    MutexLock before(mutex_);
    const uint64_t asked = asked_;
    const bool ours = ours_;
    const bool is_locked = is_locked_;
    before.unlock();
    MutexLock looking(looking_);
    if (is_released_) return;
    Result<Description> found = look(ours, is_locked);
    looking.unlock();
    if (found) latest_digest_ = found->digest();

    MutexLock lock(mutex_);
    answer_ = std::move(found);
    answered_ = asked;
    if (ours && ours_) {
      may_owe_definition_ = !undefined_.empty() || owes_autostart_ || may_lack_disks_ || aside_ ||
                            !owed_checkpoints_.empty();
    }
    changed_.notify_all();
    const bool is_calm = answer_ && !disk_watch_.has_doubts() && !awaited_ && !is_locked &&
                         !(ours && !owed_checkpoints_.empty());
    changed_.wait_for(lock, is_calm ? kIntervalWhenFit : kIntervalWhenUnfit, [this] {
      mutex_.assert_held();
      return answered_ != asked_;
    });
  }
}

// Every change waits for the arrival's job, but a define does not. So a change that waits, such as
// a snapshot, finds the domain defined, and libvirt applies it to the definition too.
//
// Autostart can't be turned on within the job, and libvirt would confirm a `--disable` until then.
// So such a domain is defined afterwards, and follow_disks() makes up for that.
Result<> Domain::end_arrival() {
  if (!arrival_.is_ending() && !owes_autostart_) {
    const libvirt::Lookup found = libvirt::look_up(host_.libvirt, identity_.vm.value);
    if (!found) return fail(found.error());
    // A new libvirtd has that job back only once it has finished asking QEMU. A question about jobs
    // that came before would wait 30 s for it, and only this thread can end it.
    virDomainControlInfo monitor{};
    if (*found && !has_ended_ && ::virDomainGetControlInfo((*found)->get(), &monitor, 0) == 0 &&
        monitor.state != VIR_DOMAIN_CONTROL_OK) {
      return fail("libvirt is busy with the domain");
    }
    if (*found) std::ignore = settle_definition(**found, /*ours=*/true);  // look() tries again
  }
  arrival_.end();
  // That takes a moment, unless QEMU waits for a page or libvirtd is down.
  for (const Time give_up_at = now() + kTimeToEndArrival;
       !arrival_.has_ended() && !has_ended_ && now() < give_up_at;) {
    std::this_thread::sleep_for(1ms);
  }
  return {};
}

Result<Description> Domain::look(bool ours, bool is_locked) {
  if (ours) guard_.lift();
  if (ours && identity_.incoming && !arrival_.has_ended()) {
    if (const Result<> ending = end_arrival(); !ending) return fail(ending.error());
  }
  libvirt::Lookup found = libvirt::look_up(host_.libvirt, identity_.vm.value);
  if (libvirt::is_absent(found) && ours && !awaited_) act_as_forgotten();
  const Result<libvirt::Handle> domain = libvirt::needed(std::move(found));
  // During a job, such as a migration in either direction, the VM may be about to run elsewhere.
  const Time asked = now();
  const bool rests = awaited_ && domain && is_at_rest(*domain);
  if (rests) seen_at_rest_ = asked;
  runs_outside_ferry_ = rests && has_a_qemu_of_its_own(host_, *domain);
  seen_asleep_ = ours && domain && is_in_state(*domain, VIR_DOMAIN_PMSUSPENDED);
  if (ours && domain && awaits_idle_run() && is_in_state(*domain, VIR_DOMAIN_RUNNING) &&
      is_at_rest(*domain)) {
    idle_run_seen_at_ = asked;
  }
  if (!domain) return fail(domain.error());
  if (!ours && was_ours_) {
    // This waits for a snapshot that is under way, which could not write its definition past a pin.
    if (!is_locked && libvirt::has_job(*domain)) return fail(kHasJob);
    const Result<> pinned = guard_.pin(*domain, tpm_);
    if (!pinned) return fail(pinned.error());
    was_pinned_ = true;
  }
  if (const Result<> locked = is_locked ? guard_.lock() : Result<>(); !locked) {
    return fail(locked.error());
  }
  const Result<std::string> definition = settle_definition(*domain, ours);
  if (!definition) return fail(definition.error());
  const Result<std::string> live = libvirt::live_xml(*domain);
  if (!live) return fail(live.error());
  tpm_ = tpm_folder_of(*live).empty() ? "" : uuid_of(*live);
  if (ours) arrivals_keeper_.dismiss();
  if (is_locked && guard_.can_set_definition_aside()) {
    if (Result<> set = set_aside(*domain, *definition, *live); !set) return fail(set.error());
  }
  const Result<std::string> local = libvirt::local_xml(*domain);
  if (!local) return fail(local.error());
  const Result<std::string> located = with_volume_paths(host_, as_it_runs(*live, *local));
  const std::string running = located ? *located : as_it_runs(*live, *local);
  Result<Description> description = Description::parse(running + *definition);
  if (!description) return description;
  const Result<bool> autostart = libvirt::has_autostart(*domain);
  if (!autostart) return fail(autostart.error());
  if (!host_cpu_ && has_host_cpu(running)) {
    Result<HostCpu> cpu = HostCpu::ask_for(::virDomainGetConnect(domain->get()), running);
    if (!cpu) return fail(cpu.error());
    host_cpu_ = std::move(*cpu);
  }
  const Result<std::string> kept = settle_checkpoints(*domain, ours);
  if (!kept) return fail(kept.error());
  description->outside =
      fmt::format(R"(<libvirt autostart="{}" lock-manager="{}" cpu-features="{}"{})",
                  *autostart || owes_autostart_, has_lock_manager(),
                  host_cpu_ ? host_cpu_->listed_features() : "",
                  kept->empty() ? "/>" : ">" + *kept + "</libvirt>");

  std::vector<std::string> reasons = find_obstacles(*description, host_);
  if (!located) reasons.push_back(located.error());
  const Result<std::vector<std::string>> hindrances = find_hindrances(*domain, running);
  if (!hindrances) return fail(hindrances.error());
  std::ranges::copy(*hindrances, std::back_inserter(reasons));
  const Result<wire::LocalDisks> own = find_local_files(host_, *description);
  if (!own) reasons.push_back(own.error());
  const Result<std::string> devices =
      identify_block_devices(own ? without_files(description->live, *own) : description->live);
  if (!devices) reasons.push_back(devices.error());
  description->devices = devices.value_or("");
  if (ours && reasons.empty() && (!awaited_ || !own_ram::is_used_by(host_, running))) {
    const std::string objection = disk_watch_.look(running, now());
    if (!objection.empty()) reasons.push_back(objection);
  }
  wire::GuestStatus needs;
  needs.set_bridges(bridges_of(*description));
  *needs.mutable_machine() = needs_of(*description, host_cpu_ ? &*host_cpu_ : nullptr);
  if (own && wire::has_files(*own)) *needs.mutable_disks() = *own;
  {
    const MutexLock lock(mutex_);
    obstacles_ = join(reasons);
    needs_ = std::move(needs);
  }
  if (!reasons.empty()) return fail(join(reasons));
  // libvirt's lock on a domain does not cover Ferry, so we keep out of the way of its jobs.
  const bool is_waiting_copy = identity_.incoming && !was_ours_;
  if (!is_locked && !is_waiting_copy && libvirt::has_job(*domain)) return fail(kHasJob);
  return description;
}

}  // namespace ferry::qemu
