// The plans that draw in guests which no job has to move: to make room, or to time a host.
#include <deque>

#include "core/fleet/dispatch/survey.h"
#include "core/fleet/jobs/soak.h"
#include "core/fleet/jobs/speed.h"
#include "core/fleet/model/guest_labels.h"
#include "core/fleet/model/node_room.h"
#include "core/fleet/planner/make_room.h"
#include "core/fleet/planner/spread.h"
#include "core/fleet/planner/trial.h"
#include "core/fleet/status/job_report.h"
#include "core/fleet/status/job_views.h"

namespace ferry::fleet {

using HostStage = Layout::Host::Stage;

Survey::Bystanders Survey::bystanders(Index job) {
  Bystanders all;
  if (jobs[job]->is(api::JobRequest::migrate)) return all;
  std::set<const Vm*> taken = migrants_;
  for (Index index = 0; index < guests.size(); ++index) {
    if (layout.is_due(layout.guests[index])) taken.insert(guests[index]);
    // A move that is booked for later does not pin its guest.
    if (migrants_.contains(guests[index]) && jobs[layout.guests[index].job]->watch.too_early)
      taken.erase(guests[index]);
  }
  for (Index index = 0; index < hosts.size(); ++index) {
    const Layout::Host& host = layout.hosts[index];
    const bool awaits_other_roll = host.stage == HostStage::kWaiting && host.job != job;
    if ((host.stage != HostStage::kSettled && !awaits_other_roll) || !host.open) continue;
    for (const Vm* vm : *hosts[index]->vms) {
      if (!vm->status->can_be_planned() || taken.contains(vm)) continue;
      all.vms.push_back(vm);
      all.guests.push_back(lay_out(*vm, index, job));
    }
  }
  return all;
}

bool Survey::make_room(Index job, bool is_stuck) {
  const Bystanders all = bystanders(job);
  const auto joined = fleet::make_room(layout, job, all.guests, is_stuck);
  if (!joined) return false;
  for (const Index index : *joined) note_joined(all.vms[index]);
  return true;
}

bool Survey::find_speed_test(Index job, const Host& host, bool only_looks) {
  // What fits there is known only once it is at rest.
  const auto has_left = [](const auto& image) { return image.state() == image.FROZEN; };
  if (!host.status->steady || !host.migrations->empty() ||
      std::ranges::any_of(host.report->guests(), has_left)) {
    return true;
  }
  std::vector<Layout::Guest*> all;
  const bool keeps_yardstick =
      host.attempt().before.rate == 0 && jobs[job]->status->waiting_guests == 1;
  for (Index index = 0; index < guests.size(); ++index) {
    if (layout.guests[index].job == job &&
        (!keeps_yardstick || in_job(*guests[index], jobs[job]->id))) {
      all.push_back(&layout.guests[index]);
    }
  }
  Bystanders others = bystanders(job);
  for (Index index = 0; index < others.guests.size(); ++index) {
    if (in_job(*others.vms[index], jobs[job]->id)) all.push_back(&others.guests[index]);
  }
  const auto is_peer = [&](Index other) { return can_show_speed_of(host, *hosts[other]); };
  std::deque<Layout::Guest> copies;
  for (Layout::Guest*& guest : all) {
    if (only_looks) guest = &copies.emplace_back(*guest);
  }
  const Layout::Guest* chosen = plan_speed_test(layout, host.index_in_plan, all, is_peer);
  for (Index index = 0; index < others.guests.size(); ++index) {
    if (chosen != &others.guests[index]) continue;
    layout.guests.push_back(others.guests[index]);
    note_joined(others.vms[index]);
  }
  return chosen != nullptr;
}

Layout Survey::at_rest(Index job) {
  // A move to a host that has been closed is withdrawn, unless it has been handed over.
  const auto turns_back = [&](const Migration& move) {
    return !move.status->committed && !layout.hosts[move.destination->index_in_plan].open;
  };
  const auto place_of = [&](const Vm& vm) {
    const Migration* move = vm.migrations->empty() ? nullptr : *vm.migrations->begin();
    return move && !turns_back(*move) ? move->destination : &vm.host();
  };
  std::vector<const Vm*> vms;
  for (const auto& [id, vm] : model_.vms()) {
    if (vm.status->is_alive()) vms.push_back(&vm);
  }
  std::ranges::stable_sort(vms, {}, [&](const Vm* vm) {
    const Index host = place_of(*vm)->index_in_plan;
    const bool has_turn = layout.hosts[host].stage == HostStage::kEmptying;
    return std::pair(host, has_turn ? std::string_view(vm->name()) : vm->id);
  });
  std::vector<Layout::Guest> all;
  for (const Vm* vm : vms) {
    Layout::Guest& guest = all.emplace_back(lay_out(*vm, place_of(*vm)->index_in_plan, job));
    if (!vm->migrations->empty() && std::exchange(guest.owed_step, kNone) != kNone) {
      guest.may_step_aside = false;
    }
  }
  Layout rest = layout;
  rest.guests = std::move(all);
  rest.flows.clear();
  for (Index index = 0; index < flows.size(); ++index) {
    const Layout::Flow& flow = layout.flows[index];
    if (flow.may_stay && turns_back(*flows[index])) {
      move_member(rest, flow.label, flow.destination, flow.source);
    }
  }
  for (const Host* host : hosts) {
    Layout::Host& entry = rest.hosts[host->index_in_plan];
    entry.steady = !host->status->recorded.quarantined;
    entry.open |= host->status->reopening && entry.stage <= HostStage::kWaiting;
    if (entry.stage == HostStage::kDown) entry.stage = HostStage::kEmptying;
    for (const wire::GuestReport& image : host->report->guests()) {
      const Vm* vm = find(model_.vms(), image.spec().vm());
      if (vm == nullptr || place_of(*vm) == host) continue;
      entry.free_pages += image.spec().pages();
      entry.nodes.take(with_vcpus({}, image.spec()), -1);
      if (image.spec().has_machine()) entry.nodes.take(seats_of(image.spec(), *host->report), -1);
      std::erase(entry.labels, label_of(group_of(image.spec())));
    }
  }
  return rest;
}

Outlook Survey::outlook(const std::vector<const Job*>& careful) {
  Outlook outlook{careful};
  for (const Job* job : careful) outlook.at_rest.push_back({index_of(job), at_rest(index_of(job))});
  return outlook;
}

void Survey::follow(Index job) {
  const Bystanders all = bystanders(job);
  const bool waits = awaits_other_course(model_, *jobs[job]);
  const std::vector<Index> joined =
      follow_with_guests(waits ? Course() : *jobs[job]->look_ahead.course, layout, job, all.guests);
  for (const Index index : joined) {
    note_joined(all.vms[index]);
  }
}

// For a bystander that has joined the end of the layout's guests. A guest belongs to one job at a
// time, or each would keep replacing the other's notice.
void Survey::note_joined(const Vm* vm) {
  if (const auto listed = std::ranges::find(guests, vm); listed != guests.end()) {
    layout.guests.erase(layout.guests.begin() + (listed - guests.begin()));
    guests.erase(listed);
  }
  guests.push_back(vm);
}

}  // namespace ferry::fleet
