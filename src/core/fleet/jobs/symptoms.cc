#include "core/fleet/jobs/symptoms.h"

#include <fmt/format.h>

#include "core/fleet/jobs/rack_outages.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

using Findings = Attempt::Findings;

// A patch may reserve a little more of a host's memory, but must leave this share.
constexpr double kMemoryKept = 0.9;
// A guest that was kept waiting by its move, or by a stall of its whole host, answers this soon.
constexpr Duration kTimeToAnswer = 2s;

Findings& edit_findings(Model& model, const Host& host) {
  return model.edit(host).attempt.findings;
}

const Vm* find_sick_guest(const Job& job, const Host& host) {
  if (!host.status->has_disobedient_guest) return nullptr;
  const auto sick = std::ranges::find_if(*host.vms, [&](const Vm* vm) {
    return disobeys(condition_of(*vm)) && !is_excused(job, *vm);
  });
  return sick == host.vms->end() ? nullptr : *sick;
}

bool is_dead(const Model&, const Job&, const Host& host) { return host.status->dead(); }

bool is_silent(const Model& model, const Job&, const Host& host) {
  return !host.status->reachable || model.silence(host) >= model.settings.quiet_limit;
}

bool is_off_network(const Model&, const Job&, const Host& host) {
  return host.report->over_fallback();
}

bool is_slow(const Model&, const Job& job, const Host& host) {
  return host.findings().is_slow && has_limit(job);
}

bool is_slower_than_peers(const Model& model, const Job& job, const Host& host) {
  return is_slow(model, job, host) && host.attempt().before.rate_is_of_peers;
}

bool has_sick_guest(const Model&, const Job& job, const Host& host) {
  return find_sick_guest(job, host) != nullptr;
}

struct Symptom {
  bool (*shows)(const Model&, const Job&, const Host&);
  std::string_view words;
  bool may_be_its_switch = false;
};

// The first that shows is named.
constexpr Symptom kSymptoms[] = {
    {is_dead, "is dead"},
    {is_silent, "is silent", true},
    {is_off_network, "is off its main network", true},
    {is_slower_than_peers, "is much slower than unpatched hosts of its kind"},
    {is_slow, "is much slower than before"},
    {has_sick_guest, "has a guest that is stopped or unresponsive ({guest})"},
};

// Marks the host. Returns whether two or more hosts, and half of those patched, now have the mark.
bool mark_is_common(Model& model, const Job& job, const Host& host, bool Findings::* mark) {
  edit_findings(model, host).*mark = true;
  const auto hosts = std::ranges::count_if(job.status->hosts, [&](const Host* one) {
    return one->may_have_patch() && one->findings().*mark;
  });
  return hosts >= 2 && 2 * hosts >= job.status->hosts_done;
}

// Guests also hang and restart for reasons of their own, but not twice on a host, nor on half of
// the hosts.
bool is_one_mishap_too_many(Model& model, const Job& job, const Host& host) {
  return host.findings().had_mishap || mark_is_common(model, job, host, &Findings::had_mishap);
}

// A backup knows nothing of later evacuations and rolls. The host knows if its reboot was planned,
// and its memory and level can be judged once an operator has said that this roll still runs.
bool is_restored(const Model& model, const Job& job) {
  return job.record->store() != model.leadership.store;
}

bool has_rebooted_by_itself(Model& model, const Job& job, const Host& host) {
  const uint64_t boot = host.status->recorded.incarnation;
  if (boot == host.visit().boot) return false;
  model.edit(host).attempt.visit.boot = boot;
  // An operator may have uncordoned it while it was down. If nobody has, then it booted closed
  // only because its disk had not recorded that it was opened.
  const bool is_uncordoned = host.status->reopening || !host.report->cordoned();
  const bool was_planned =
      host.report->booted_closed() && (is_restored(model, job) || is_uncordoned);
  return !host.holds().any() && !was_planned;
}

bool has_lost_memory(Model& model, const Job& job, const Host& host) {
  return !is_restored(model, job) && to_bytes(host.status->recorded.memory_pages) <
                                         kMemoryKept * to_bytes(host.attempt().before.pages);
}

bool has_gone_back(Model& model, const Job& job, const Host& host) {
  return !is_restored(model, job) && has_lost_level(job, host);
}

// A switch that reboots silences a whole rack, and firmware that freezes a host only that one. A
// rack's hosts don't all come back at once, so a neighbour must have been heard all along.
bool has_just_fallen_silent_alone(const Model& model, const Host& host) {
  if (host.status->as_of == 0 || model.cell->isolated ||
      model.silence(host) >= model.settings.silence_limit + 1s) {
    return false;
  }
  return std::ranges::any_of(model.hosts(), [&](const auto& entry) {
    const Host& other = entry.second;
    return other.rack() == host.rack() && other.status->reachable &&
           *other.heard_since <= *host.heard_at + model.settings.quiet_limit / 2 &&
           model.silence(other) < model.settings.quiet_limit && !other.report->over_fallback();
  });
}

// One host's link may flap again and again, but not the links of half of the hosts.
bool froze_as_many_did(Model& model, const Job& job, const Host& host) {
  const bool was_silent_alone = host.findings().is_silent_alone;
  if (!host.status->reachable) {
    if (!was_silent_alone && !host.holds().any() && has_just_fallen_silent_alone(model, host)) {
      edit_findings(model, host).is_silent_alone = true;
    }
    return false;
  }
  if (!was_silent_alone) return false;
  edit_findings(model, host).is_silent_alone = false;
  return !host.findings().fell_silent_alone &&
         mark_is_common(model, job, host, &Findings::fell_silent_alone);
}

bool has_lost_its_hung_guest(Model& model, const Job&, const Host& host) {
  const std::string& id = host.findings().hung_guest;
  if (!host.status->reachable || id.empty()) return false;
  const Vm* vm = find(model.vms(), id);
  return !vm || vm->status->state == api::Vm::deleting;
}

// One guest may hang for reasons of its own, but not two in one spell. Those that may only be
// waiting for their move, or for a host that has stalled, are left out.
void count_hung_guests(Model& model, const Job& job, const Host& host) {
  Host::Watch& watch = host.watch;
  if (is_silent(model, job, host)) {
    watch.silent_at = model.awake();
    return;
  }
  if (!find_sick_guest(job, host)) {
    watch.hung_guests.clear();
    watch.hung_in_move_at.clear();
    return;
  }
  const auto is_recent = [&](Time time) { return model.awake() - time < kTimeToAnswer; };
  if (watch.silent_at && is_recent(*watch.silent_at)) return;
  for (const Vm* vm : *host.vms) {
    const bool hangs = condition_of(*vm).trouble() == wire::GuestCondition::UNRESPONSIVE;
    if (!hangs || is_excused(job, *vm)) continue;
    const std::string& id = vm->spec->vm();
    if (vm->status->moving || !vm->status->runs_whole) watch.hung_in_move_at[id] = model.awake();
    const auto in_move = watch.hung_in_move_at.find(id);
    if (in_move == watch.hung_in_move_at.end() || !is_recent(in_move->second)) {
      watch.hung_guests.insert(id);
    }
  }
  if (watch.hung_guests.size() > 1 && !host.findings().guests_hung_together) {
    edit_findings(model, host).guests_hung_together = true;
  }
}

bool had_guests_hang_together(Model& model, const Job& job, const Host& host) {
  count_hung_guests(model, job, host);
  return host.status->reachable && host.findings().guests_hung_together &&
         !find_sick_guest(job, host);
}

bool had_one_hang_too_many(Model& model, const Job& job, const Host& host) {
  if (!host.status->reachable) return false;
  // A guest that is split may hang for want of a page, which says nothing of its host.
  const Vm* sick = find_sick_guest(job, host);
  const std::string now = sick && sick->status->runs_whole ? sick->spec->vm() : "";
  if (now == host.findings().hung_guest) return false;
  const bool is_new = std::exchange(edit_findings(model, host).hung_guest, now).empty();
  return is_new && is_one_mishap_too_many(model, job, host);
}

struct Harm {
  bool (*has_happened)(Model&, const Job&, const Host&);  // it keeps what it has seen
  std::string_view words;
};

constexpr Harm kHarms[] = {
    {has_rebooted_by_itself, "it rebooted by itself"},
    {has_lost_memory, "it has much less memory"},
    {has_gone_back, "it went back to level '{level}'"},
    {froze_as_many_did, "it fell silent while its rack was heard, as many hosts did,"},
    {has_lost_its_hung_guest, "a guest that hung on it was deleted"},
    {had_guests_hang_together, "several guests hung on it"},
    {had_one_hang_too_many, "guests hung on it twice, or as on many hosts,"},
};

std::string say(std::string_view words, const Job& job, const Host& host) {
  const Vm* sick = find_sick_guest(job, host);
  return fmt::format(fmt::runtime(words), fmt::arg("guest", sick ? sick->name() : ""),
                     fmt::arg("level", host.status->recorded.level));
}

std::string find_symptom(const Model& model, const Job& job, const Host& host,
                         bool is_switch_down) {
  for (const Symptom& symptom : kSymptoms) {
    if (symptom.may_be_its_switch && is_switch_down) continue;
    if (symptom.shows(model, job, host)) return say(symptom.words, job, host);
  }
  return "";
}

// Bad firmware may crash a guest's kernel, and never kill its process. Returns a guest that has
// rebooted or shut down on this host since the last call, if any has.
const Vm* find_restarted_guest(Model& model, const Host& host) {
  for (const Vm* vm : *host.vms) {
    const std::string& id = vm->spec->vm();
    const uint32_t* known = find(host.findings().reboots, id);
    const uint32_t reboots = condition_of(*vm).reboots();
    if (vm->status->state == api::Vm::shut_down) {
      if (known == nullptr) continue;  // it was off before the patch
      edit_findings(model, host).reboots.erase(id);
      return vm;
    }
    const bool has_count = vm->status->runs_whole || vm->status->recorded.life == Life::CREATING;
    if (!vm->status->is_alive() || (known ? reboots <= *known : !has_count)) continue;
    edit_findings(model, host).reboots[id] = reboots;
    if (known) return vm;
  }
  return nullptr;
}

}  // namespace

bool is_excused(const Job& job, const Vm& vm) {
  return std::ranges::count(job.record->excused_guests(), vm.id) > 0;
}

std::string symptom_of(const Model& model, const Job& job, const Host& host) {
  return find_symptom(model, job, host, /*is_switch_down=*/false);
}

std::string own_symptom_of(const Model& model, const Job& job, const Host& host) {
  return find_symptom(model, job, host, is_silent_with_its_rack(model, host));
}

std::string find_harm(Model& model, const Job& job, const Host& host) {
  if (!has_limit(job)) return "";
  for (const Harm& harm : kHarms) {
    if (harm.has_happened(model, job, host)) return say(harm.words, job, host);
  }
  return "";
}

void excuse_earlier_reboots(Model& model, const Migration& move) {
  const Host& host = *move.destination;
  if (!host.status->job || (!host.is_soaking() && host.phase() != Phase::CHECKING)) return;
  const std::string& id = move.spec.vm().vm();
  const wire::GuestReport* image = move.source->image(id, move.spec.generation());
  const uint32_t* known = find(host.findings().reboots, id);
  if (image == nullptr || (known && *known >= image->condition().reboots())) return;
  edit_findings(model, host).reboots[id] = image->condition().reboots();
}

const Vm* find_fatal_restart(Model& model, const Job& job, const Host& host) {
  const Vm* vm = find_restarted_guest(model, host);
  if (vm == nullptr || !has_limit(job)) return nullptr;
  host.watch.soak = {};
  return is_one_mishap_too_many(model, job, host) || host.attempt().is_canary ? vm : nullptr;
}

void note_level(Model& model, const Job& job, const Host& host) {
  const bool is_patched = host.phase() == Phase::CHECKING || host.phase() == Phase::DONE;
  if (is_patched && !host.findings().had_level && shows_level(job.request(), host)) {
    edit_findings(model, host).had_level = true;
  }
}

bool has_lost_level(const Job& job, const Host& host) {
  return host.findings().had_level && !job.request().patch_level().empty() &&
         !shows_level(job.request(), host);
}

}  // namespace ferry::fleet
