#include "core/fleet/jobs/rack_outages.h"

#include "core/fleet/jobs/symptoms.h"

namespace ferry::fleet {
namespace {

// Hosts report at different moments, so when the first is quiet the others are only this late.
constexpr Duration kReportIsLate = 1s;
// Nor do they all come back at once, or reach their fallback network at once.
constexpr Duration kTimeToReturn = 30s;
constexpr Duration kTimeToFallBack = 10s;
// One that is this much later than the first of its rack holds the roll, since it may not come.
constexpr Duration kTimeToFollow = 5s;
// A spell holds the roll until a power probe has had time to find that the host is off instead.
constexpr Duration kTimeToProbe = 12s;
// Fewer may fall silent together because they were patched together.
constexpr size_t kHostsToShowSwitch = 3;
// Outages of two racks that lie closer together than this may have one cause.
constexpr Duration kTimeToBeUnrelated = 5min;
// One rack's outage may be anybody's fault.
constexpr size_t kRacksToShowFirmware = 2;

bool is_cut_off(const Model& model, const Host& host) {
  return !host.status->reachable || model.silence(host) >= kReportIsLate || host.is_on_fallback();
}

struct Rack {
  std::vector<const Host*> patched;  // both only of those that are cut off
  std::vector<const Host*> unpatched;
  bool is_heard = false;  // over its main network
};

// A neighbour that has long been silent excuses nothing. Where the two silences can't be compared,
// only an outage of the whole rack counts.
bool fell_together(const Model& model, const Rack& rack, const Host& host, const Host& witness) {
  const bool is_in_patch = host.phase() == Phase::PATCHING;
  const bool is_whole_rack =
      !rack.is_heard && !witness.status->dead() && !host.findings().is_silent_alone;
  if (host.is_on_fallback()) return is_whole_rack && witness.is_on_fallback();
  if (witness.is_on_fallback()) {
    return is_whole_rack && !is_in_patch && model.silence(host) < kTimeToFallBack;
  }
  if (host.status->as_of == 0 || witness.status->as_of == 0) {
    if (is_in_patch) return is_whole_rack && host.findings().is_away_with_rack;
    return is_whole_rack && host.status->as_of == witness.status->as_of &&
           !witness.findings().is_silent_unexplained &&
           host.status->recorded.overdue == witness.status->recorded.overdue;
  }
  const Duration lead = *witness.heard_at - *host.heard_at;
  if (!is_in_patch) return std::chrono::abs(lead) <= model.settings.silence_limit;
  // Its reboot silences it first, so the outage must explain most of its absence.
  return is_whole_rack && -lead <= model.settings.silence_limit && lead <= model.silence(witness);
}

// A new leader can't tell which of two silent hosts went first, so it goes by what the last one
// saw.
bool may_have_gone_first(const Host& host) {
  return host.status->as_of == 0 &&
         (!host.status->missed || host.findings().is_silent_unexplained ||
          host.findings().is_silent_alone);
}

void note_if_all_fell_together(const Model& model, const Rack& rack) {
  if (rack.is_heard || !rack.unpatched.empty()) return;
  std::vector<const Host*> serving = rack.patched;
  std::erase_if(serving, [](const Host* host) {
    return host->phase() == Phase::PATCHING || host->status->dead();
  });
  if (serving.size() < kHostsToShowSwitch ||
      std::ranges::any_of(serving, [](const Host* host) { return may_have_gone_first(*host); })) {
    return;
  }
  const auto [first, last] =
      std::ranges::minmax(serving, {}, [](const Host* host) { return *host->heard_at; });
  if (*last->heard_at - *first->heard_at > model.settings.silence_limit ||
      last->status->reachable) {
    return;
  }
  for (const Host* host : serving) {
    host->watch.patched_rack_silent_until = model.awake() + kTimeToReturn;
  }
}

bool is_surely_silent(const Model& model, const Host& host) {
  return host.watch.rack_silent_until > model.awake();
}

bool flaps(const Model& model, const Host& host) {
  return host.watch.last_rack_silence > model.awake() - 2 * host.watch.rack_heard_for;
}

void note_spell(const Model& model, const Host& host, Duration calm) {
  Host::Watch& watch = host.watch;
  const std::optional<Time> last = std::exchange(watch.last_rack_silence, model.awake());
  if (!last || model.awake() - *last > calm) {
    watch.first_rack_silence = model.awake();
    watch.rack_heard_for = {};
  } else if (model.awake() - *last > model.settings.silence_limit) {
    watch.rack_heard_for = model.awake() - *last;
  }
}

}  // namespace

void note_rack_outages(const Model& model, Duration calm,
                       const std::function<bool(const Host&)>& is_unpatched) {
  std::map<std::string_view, Rack> racks;
  for (const auto& [name, host] : model.hosts()) {
    if (!is_cut_off(model, host)) host.watch.rack_silent_until.reset();
    if (!is_cut_off(model, host) || host.status->retired) continue;
    if (!is_unpatched(host)) {
      racks[host.rack()].patched.push_back(&host);
    } else if (!host.report->safe_to_reboot()) {  // or it may be off on purpose
      racks[host.rack()].unpatched.push_back(&host);
    }
  }
  if (racks.empty()) return;
  for (const auto& [name, host] : model.hosts()) {
    const auto rack = racks.find(host.rack());
    if (rack != racks.end() && !is_cut_off(model, host)) rack->second.is_heard = true;
  }
  for (const auto& entry : racks) {
    const Rack& rack = entry.second;
    note_if_all_fell_together(model, rack);
    const bool is_outage = !rack.is_heard && rack.patched.size() + rack.unpatched.size() > 1;
    for (const Host* host : rack.unpatched) {
      const bool is_sure =
          (host->status->missed && !host->status->dead()) || host->is_on_fallback();
      if (is_outage && is_sure && rack.patched.empty()) note_spell(model, *host, calm);
    }
    for (const Host* host : rack.patched) {
      for (const Host* witness : rack.unpatched) {
        if (!fell_together(model, rack, *host, *witness)) continue;
        const bool is_sure = !witness->status->reachable || witness->is_on_fallback();
        const auto extend = [&](std::optional<Time>& until, Duration time) {
          until = std::max(until, std::optional(model.awake() + (is_sure ? time : 0s)));
        };
        extend(host->watch.in_rack_outage_until, kTimeToReturn);
        if (rack.is_heard || may_have_gone_first(*host)) continue;
        extend(host->watch.rack_silent_until, kTimeToFollow);
        if (is_sure) note_spell(model, *host, calm);
      }
    }
  }
}

bool was_in_rack_outage(const Model& model, const Host& host) {
  return host.watch.in_rack_outage_until >= model.awake();
}

bool is_in_rack_outage(const Model& model, const Host& host) {
  return is_cut_off(model, host) && was_in_rack_outage(model, host);
}

// Once the rack is heard again, a neighbour that stays away too must not excuse it for ever.
bool is_silent_with_its_rack(const Model& model, const Host& host) {
  return host.watch.rack_silent_until >= model.awake() - (kTimeToReturn - kTimeToFollow) &&
         was_in_rack_outage(model, host);
}

bool is_silence_excused(const Model& model, const Host& host) {
  return is_surely_silent(model, host) &&
         *host.watch.last_rack_silence - *host.watch.first_rack_silence >= kTimeToProbe;
}

bool is_silent_with_patched_rack(const Model& model, const Host& host) {
  return is_cut_off(model, host) && host.watch.patched_rack_silent_until >= model.awake();
}

void record_silence(Model& model, const Host& host) {
  if (!host.status->reachable && !host.status->missed) return;  // its leader is too new to say
  if (host.phase() == Phase::PATCHING) {
    const bool is_with_rack = !host.status->reachable && is_silent_with_its_rack(model, host);
    if (is_with_rack != host.findings().is_away_with_rack) {
      model.edit(host).attempt.findings.is_away_with_rack = is_with_rack;
    }
    return;
  }
  const bool is_unexplained = !host.status->reachable && !is_silent_with_its_rack(model, host) &&
                              !is_silent_with_patched_rack(model, host);
  if (is_unexplained != host.findings().is_silent_unexplained) {
    model.edit(host).attempt.findings.is_silent_unexplained = is_unexplained;
  }
}

void record_unpatched_silences(Model& model, const Job& job) {
  std::map<std::string_view, std::vector<const Host*>> silent;
  for (const auto& [name, host] : model.hosts()) {
    if (host.may_have_patch()) continue;
    if (host.findings().is_silent_unexplained) {
      if (host.status->reachable) model.edit(host).attempt.findings.is_silent_unexplained = false;
    } else if (host.status->missed && is_untouched(job, host)) {
      silent[host.rack()].push_back(&host);
    }
  }
  if (silent.empty()) return;
  for (const auto& [name, heard] : model.hosts()) {
    const auto rack = silent.find(heard.rack());
    if (rack == silent.end() || is_cut_off(model, heard)) continue;
    for (const Host* host : std::exchange(rack->second, {})) {
      model.edit(*host).attempt.findings.is_silent_unexplained = true;
    }
  }
}

void weigh_rack_silences(Model& model, const Job& job, const Host& host, Duration patience) {
  Host::Watch& watch = host.watch;
  const std::optional<Time>& last = watch.last_rack_silence;
  if (!last && host.findings().is_set_aside) {  // by an earlier leader
    watch.first_rack_silence = model.awake() - patience;
    watch.last_rack_silence = model.awake();
  }
  const bool is_set_aside =
      last && *last - *watch.first_rack_silence >= patience && model.awake() - *last < patience;
  if (is_set_aside != host.findings().is_set_aside) {
    model.edit(host).attempt.findings.is_set_aside = is_set_aside;
  }
  if (is_set_aside) job.watch.racks_set_aside.insert(host.rack());
  const bool is_given_up = host.phase() == Phase::FAILED || (is_set_aside && !has_limit(job));
  if (is_surely_silent(model, host) && !is_given_up) job.watch.silent_racks.insert(host.rack());
}

void keep_witnesses(const Model& model, const Job& job, Duration patience) {
  job.watch.witnesses.clear();
  std::map<std::string_view, const Host*> racks;
  std::set<std::string_view> flapping;
  std::map<std::string_view, Time> silent_at;
  for (const Host* host : job.status->hosts) {
    const std::optional<Time>& last = host->watch.last_rack_silence;
    if (!last || last <= model.awake() - patience) continue;
    racks.try_emplace(host->rack());
    silent_at[host->rack()] = std::max(silent_at[host->rack()], *last);
    if (flaps(model, *host)) flapping.insert(host->rack());
  }
  if (racks.empty() || !has_limit(job)) return;
  const auto cost = [&](const Host& host) {
    return std::pair(host.status->job == &job && host.phase() != Phase::FAILED, host.phase());
  };
  for (const auto& [name, host] : model.hosts()) {
    const auto rack = racks.find(host.rack());
    if (rack == racks.end() || !is_untouched(job, host) || host.phase() == Phase::LATCHING ||
        host.status->dead() || host.status->retired || host.report->safe_to_reboot()) {
      continue;
    }
    if (!rack->second || cost(host) < cost(*rack->second)) rack->second = &host;
  }
  const bool any_waits = std::ranges::count(job.status->hosts, Phase::WAITING, &Host::phase) > 0;
  for (const auto& [rack, witness] : racks) {
    if (!witness || !cost(*witness).first) continue;
    const bool gives_up_turn = any_waits && witness->phase() == Phase::EMPTYING &&
                               witness->visit().since < silent_at[rack];
    job.watch.witnesses[witness] = flapping.contains(rack) || gives_up_turn;
  }
}

void spare_racks(const Model& model, const Job& job) {
  job.watch.spared_racks.clear();
  std::set<std::string_view> out;
  for (const Host* host : job.status->hosts) {
    const auto was_silent_within = [&](Duration time) {
      return host->watch.last_rack_silence > model.awake() - time;
    };
    const bool is_out = was_silent_within(model.settings.silence_limit) ||
                        (flaps(model, *host) && was_silent_within(model.settings.stuck_job)) ||
                        host->watch.patched_rack_silent_until > model.awake() ||
                        host->findings().is_set_aside;
    if (is_out && host->phase() != Phase::FAILED) {
      out.insert(host->rack());
    }
  }
  if (out.size() < kRacksToShowFirmware || !has_limit(job)) return;
  std::set<std::string_view> patched;
  for (const auto& [name, host] : model.hosts()) {
    if (!is_untouched(job, host)) patched.insert(host.rack());
  }
  const size_t with_patch =
      std::ranges::count_if(out, [&](std::string_view rack) { return patched.contains(rack); });
  if (with_patch < kRacksToShowFirmware + (out.size() - with_patch)) return;
  for (const Host* host : job.status->hosts) {
    if (host->phase() <= Phase::EMPTYING && !patched.contains(host->rack())) {
      job.watch.spared_racks.insert(host->rack());
    }
  }
}

void note_faulty_racks(Model& model, const Job& job) {
  for (const Host* host : job.status->hosts) {
    if (host->watch.last_rack_silence &&
        std::ranges::count(job.record->faulty_racks(), host->rack()) == 0) {
      model.edit(job).add_faulty_racks(host->rack());
    }
  }
}

bool is_in_faulty_rack(const Job& job, const Host& host) {
  // Firmware is the likelier cause if another rack that is all patched has outages too.
  const auto points_to_patch = [&](const Host* other) {
    const std::optional<Time>& theirs = other->watch.patched_rack_silent_until;
    return other->rack() != host.rack() && theirs &&
           *theirs + kTimeToBeUnrelated > host.watch.patched_rack_silent_until;
  };
  return std::ranges::count(job.record->faulty_racks(), host.rack()) > 0 &&
         std::ranges::none_of(job.status->hosts, points_to_patch);
}

}  // namespace ferry::fleet
