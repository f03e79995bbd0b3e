// What a host's report says of guests, and whether that host is believed (observed.h has the rule).
#include "core/fleet/model/grants.h"
#include "core/fleet/observe/observer.h"
#include "wire/census.h"

namespace ferry::fleet {
namespace {

using Guest = wire::GuestReport;
using wire::Outcome;

constexpr size_t kRefusalsAnnounced = 100;   // for each host, in one term
constexpr size_t kMostUnknownGuests = 4096;  // likewise

// An image that has not started proves nothing of its own generation.
bool has_started(Guest::State state) {
  return state != Guest::BOOTING && state != Guest::INCOMING && state != Guest::ORPHANED;
}

Copy copy_of(const Host& host, int index) {
  const Guest& image = host.report->guests(index);
  const auto takes_it_away = [&](const wire::MigrationReport& side) {
    return side.role() == wire::SOURCE && side.spec().vm().vm() == image.spec().vm();
  };
  const bool is_live =
      runs(image.state()) && std::ranges::none_of(host.report->migrations(), takes_it_away);
  Copy copy{&host, index, image.generation(), image.state(), image.condition().trouble(), is_live};
  copy.awaits_domain = image.condition().awaits_domain();
  copy.enrolled = wire::is_enrolled(image.condition());
  return copy;
}

std::vector<std::string> disobedient_guests_in(const wire::Report& report) {
  constexpr size_t kMostStored = 200;
  std::vector<std::string> names;
  for (const wire::GuestReport& image : report.guests()) {
    if (disobeys(image.condition()) && is_sound(image.spec()) && names.size() < kMostStored) {
      names.push_back(wire::name_of(image.spec()));
    }
  }
  return names;
}

}  // namespace

// The guest is on that host, or the host is an end of a move that rests on more than its own word.
bool Observer::is_party(const Host& host, const Vm& vm) {
  const Place& place = observed(vm).place;
  return place.host == &host || std::ranges::any_of(*vm.migrations, [&](const Migration* move) {
           const MigrationObserved& seen = observed(*move);
           const bool source_failed =
               seen.source.result == Outcome::DIED || seen.source.result == Outcome::LOST;
           const bool is_real = move->intent->ours() || seen.in_store || seen.source.seen ||
                                source_failed || move->id == place.arrived_by;
           return is_real && !seen.is_void && (move->source == &host || move->destination == &host);
         });
}

// The store may be old, and the hosts that it names dead, so we can't wait for those alone.
bool Observer::believes(const Host& host, const Vm& vm) {
  const bool may_have_moved = !observed(vm).is_tracked && observed(vm).claims.empty();
  if (observed(vm).settled_against.contains(host.id)) return is_party(host, vm);
  return is_party(host, vm) || (may_have_moved && observed(host).may_have.contains(vm.spec->vm()));
}

void Observer::replace_report(const Host& host, wire::Report& other, bool is_first) {
  host.report.value_.Swap(&other);
  const wire::Report& before = other;
  const wire::Report& report = *host.report;
  host.hypervisor_digest.value_ = digest_of(report);
  observed(host).disobedient_guests = disobedient_guests_in(report);
  for (const wire::MigrationReport& side : before.migrations()) {
    const Migration* migration = find_migration(host, side.spec().id());
    if (migration == nullptr) continue;
    Progress& progress = migration->progress.value_;
    if (progress.source == &side) progress.source = nullptr;
    if (progress.destination == &side) progress.destination = nullptr;
    model_.touch(*migration);
  }

  const std::vector<int> changed = list_images(host, before, is_first);
  for (const wire::MigrationReport& side : report.migrations()) revive(host, side);
  for (const int index : changed) absorb_image(host, index);
  for (const wire::MigrationReport& side : report.migrations()) absorb(host, side);
  for (const wire::MigrationReport& side : report.orphans()) absorb_orphan(host, side);
  for (const Outcome& outcome : report.outcomes()) {
    note_last_trace(host, outcome, is_first);
    absorb(host, outcome);
  }
  for (const wire::Past::End& end : report.past().ends()) absorb(host, end);

  // The report may also say something by what it leaves out.
  const auto doubt_settlement = [&](const Vm& vm) {
    if (!observed(vm).settled_against.empty() && !observed(vm).is_tracked) note_claims(vm);
  };
  for (const Migration* migration : *host.migrations) {
    model_.touch(*migration);
    if (*migration->vm != nullptr) doubt_settlement(**migration->vm);
  }
  for (const Vm* vm : *host.vms) {
    VmObserved& seen = observed(*vm);
    doubt_settlement(*vm);
    // The order to create it may have been repeated, and be on its way to an agent that has since
    // restarted and forgotten the first. So only an answer to later orders shows that it failed.
    if (seen.offered_at > 0 && observed(host).as_of >= seen.offered_at) {
      seen.offered_at = 0;
      seen.place.learned_at = model_.ask(host);
      model_.touch(*vm);
    }
    if (seen.latest_copy() == nullptr) model_.touch(*vm);
  }
}

// Updates each guest's copies, and returns the indices of the images to look at. Most images are of
// guests that run on as before, and are skipped.
std::vector<int> Observer::list_images(const Host& host, const wire::Report& before,
                                       bool is_first) {
  const auto& guests = host.report->guests();
  std::vector<const Vm*>& images = observed(host).images;
  std::set<std::string>& may_have = observed(host).may_have;
  const auto is_at_rest = [&](int index) {
    if (images[index] == nullptr || index >= guests.size()) return false;
    const VmObserved& seen = observed(*images[index]);
    const Copy now = copy_of(host, index);
    return guests[index].spec().vm() == images[index]->id && now.is_live && seen.is_tracked &&
           seen.copies.size() == 1 && seen.latest_copy() && seen.copies[0] == now;
  };
  std::set<std::string> might_have;
  for (int index = 0; index < before.guests_size(); ++index) {
    if (is_at_rest(index)) continue;
    might_have.insert(may_have.extract(before.guests(index).spec().vm()));
    const Vm* vm = std::exchange(images[index], nullptr);
    if (vm == nullptr) continue;
    std::erase_if(observed(*vm).copies,
                  [&](const Copy& copy) { return copy.host == &host && copy.index == index; });
    if (&vm->host() == &host) {
      observed(*vm).domain_uuid = wire::uuid_in(before.census(), vm->name());
    }
    model_.touch(*vm);
  }

  std::vector<int> changed;
  images.resize(guests.size());
  for (int index = 0; index < guests.size(); ++index) {
    const std::string& id = guests[index].spec().vm();
    if (images[index] != nullptr || !is_sound(guests[index].spec())) continue;
    if (is_first || might_have.contains(id)) may_have.insert(id);
    const Vm* vm = find(model_.vms(), id);
    if (vm == nullptr) {
      // An operator may have deleted it while its host was thought to be dead, or had yet to speak.
      const records::Deletion* deletion = find(*model_.deletions, id);
      if (!deletion ||
          (runs(guests[index].state()) && (may_have.contains(id) || deletion->hearsay()))) {
        vm = introduce(host, guests[index].spec());
        if (vm && deletion) revive_moves(host, *vm);
      }
    }
    if (vm == nullptr) continue;
    if (is_party(host, *vm) || !observed(*vm).is_vouched_for) may_have.insert(id);
    const Copy& copy = observed(*vm).copies.emplace_back(copy_of(host, index));
    // A settlement is about one claim. The guest may really have come here since.
    const uint64_t* denied = find(observed(*vm).settled_against, host.id);
    if (denied && (*denied != copy.generation || !copy.is_live || is_party(host, *vm))) {
      observed(*vm).settled_against.erase(host.name());
    }
    model_.touch(*vm);
    images[index] = vm;
    changed.push_back(index);
  }
  return changed;
}

// Nobody can deny a guest that only this host tells of, so a limit keeps it from filling the store.
const Vm* Observer::introduce(const Host& host, const wire::VmSpec& spec) {
  HostObserved& seen = observed(host);
  if (std::max(seen.introduced++, host.vms->size()) < kMostUnknownGuests) {
    return &add_vm(spec, {&host, seen.incarnation, 0, model_.ask(host)});
  }
  refuse(host, spec);
  return nullptr;
}

void Observer::forget(const Vm& vm) {
  for (const Migration* move : *vm.migrations) observed(*move).outlived_its_guest = true;
  for (const Copy& copy : observed(vm).copies) {
    observed(*copy.host).images[copy.index] = nullptr;
    model_.touch(*copy.host);
  }
}

bool Observer::refuse(const Host& host, const wire::VmSpec& vm) {
  std::set<std::string>& refused = observed(host).refused;
  if (refused.size() >= kRefusalsAnnounced || !refused.insert(vm.vm()).second) return false;
  api::Event& event = model_.announce(
      "audit", "refused",
      host.name() + " reports on " + wire::name_of(vm) + ", in which it has no part");
  event.set_host(host.name());
  event.set_vm(wire::name_of(vm));
  event.set_vm_uid(vm.vm());
  model_.touch(host);
  return false;
}

void Observer::absorb_image(const Host& host, int index) {
  const Vm& vm = *observed(host).images[index];
  const Copy copy = copy_of(host, index);
  if (!has_started(copy.state)) return;
  VmObserved& seen = observed(vm);
  const Place here{&host, observed(host).incarnation, copy.generation, 0,
                   host.report->guests(index).arrived_by()};
  // The end that this leader has heard of may be that of an earlier run.
  if (vm.spec->has_machine() && !seen.death.empty() && !has_followed(vm) &&
      host.report->guests(index).spec().restarted_as() > seen.place.generation) {
    seen.is_tracked = false;
  }
  if (believes(host, vm)) {
    const bool takes_it = copy.is_live || copy.generation > seen.place.generation;
    if (takes_it && !is_party(host, vm)) seen.is_vouched_for = false;
    // A live image can't be out of date, as a record or an earlier image can.
    if (copy.is_live && (!seen.is_tracked || seen.place.host == &host)) put(vm, here);
    note_started(vm, here);
    if (copy.state != Guest::SPLIT) seen.note_whole(copy.generation);
    if (runs(copy.state) && seen.is_at_its_place(copy)) {
      if (!seen.is_tracked) relearn_start(vm, host.report->guests(index).spec());
      if (!seen.is_tracked) relearn_labels(vm);
      seen.is_tracked = true;
      // It is shown so already, and its host may die before it has removed the image.
      seen.shut_down =
          copy.state == Guest::RUNNING &&
          host.report->guests(index).condition().trouble() == wire::GuestCondition::SHUT_DOWN;
      seen.awaits_domain = copy.awaits_domain;
      if (copy.state == Guest::RUNNING) seen.death.clear();
    } else if (!seen.is_tracked && seen.is_at_its_place(copy)) {
      relearn_labels(vm);  // it may have left for a host that is yet to be heard
    }
  } else if (copy.is_live ? !observed(host).may_have.contains(vm.spec->vm())
                          : copy.generation >= seen.place.generation) {
    refuse(host, *vm.spec);
  }
  note_claims(vm);
}

void Observer::put(const Vm& vm, Place place) {
  VmObserved& seen = observed(vm);
  seen.whole_generation = std::min(seen.whole_generation, place.generation);
  seen.place = std::move(place);
}

void Observer::note_started(const Vm& vm, Place place) {
  VmObserved& seen = observed(vm);
  if (place.generation > seen.place.generation) {
    // An image that has not started may be that of an earlier attempt, and about to go.
    const Copy* copy = seen.copy_on(place.host, place.generation);
    if (copy == nullptr || !has_started(copy->state)) place.learned_at = model_.ask(*place.host);
    seen.place = std::move(place);
    seen.death.clear();
    seen.shut_down = false;
  } else if (place.generation == seen.place.generation && !place.arrived_by.empty()) {
    seen.place.arrived_by = std::move(place.arrived_by);
  }
}

// A settlement may come from an old store, so it is in doubt again if the guest is not in its
// place, nor at either end of a move of it.
bool Observer::was_settled(const Vm& vm, const Host& loser) {
  const VmObserved& seen = observed(vm);
  const auto is_unheard = [](const Host* host) {
    return is<Unheard, RememberedDead>(observed(*host).liveness);
  };
  const auto may_hold_it = [&](const Host* host) {
    return is_unheard(host) || std::ranges::any_of(seen.copies, [&](const Copy& copy) {
             return copy.host == host && !is_kept(copy.state);
           });
  };
  const auto may_carry_it = [&](const Migration* move) {
    return may_hold_it(move->source) || may_hold_it(move->destination);
  };
  return seen.settled_against.contains(loser.id) &&
         (seen.is_tracked || is_unheard(seen.place.host) ||
          std::ranges::any_of(*vm.migrations, may_carry_it));
}

// Whether some leader sent the guest to its place, after it was last sure to be elsewhere.
bool Observer::has_granted_place(const Vm& vm) const {
  const Place& place = observed(vm).place;
  const uint64_t key = vm.intent->grant_key;
  const auto shows = [&](std::string_view id, uint64_t generation, const Host& destination) {
    const Migration* known = find(model_.migrations(), id);
    const bool was_aborted = known && known->progress->figures.state() == api::Migration::aborted;
    return !was_aborted && Grant{key, generation, destination.id}.is_shown_by(id);
  };
  const auto has_an_end_there = [&](const Migration* move) {
    const uint64_t next = move->spec.generation() + 1;
    const bool is_there = (move->source == place.host && next == place.generation + 1) ||
                          (move->destination == place.host && next == place.generation);
    return is_there && shows(move->id, next, *move->destination);
  };
  const auto was_started_there = [&](const Copy& copy) {
    if (!observed(vm).is_at_its_place(copy)) return false;
    const uint64_t digest = copy.host->report->guests(copy.index).spec().request_digest();
    return Grant{key, place.generation, place.host->id}.seal(digest) == digest;
  };
  return place.generation > observed(vm).sure_place.generation &&
         ((place.arrived_by.empty() ? std::ranges::any_of(observed(vm).copies, was_started_there)
                                    : shows(place.arrived_by, place.generation, *place.host)) ||
          std::ranges::any_of(*vm.migrations, has_an_end_there));
}

// A guest leaves a host only by a move that the host lists. So no delay can explain a live image
// anywhere but in the guest's place: somebody lies, or was cloned, and we don't guess who.
void Observer::note_claims(const Vm& vm) {
  VmObserved& seen = observed(vm);
  // The host that the guest is said to have left may be dead, and unable to deny it.
  if (seen.is_vouched_for || vm.intent->grant_key == 0 || seen.place.host == seen.sure_place.host ||
      has_granted_place(vm)) {
    seen.sure_place = seen.place;
  } else {
    seen.claims.try_emplace(seen.sure_place.host->name(), seen.sure_place.generation);
  }
  for (const Copy& copy : seen.copies) {
    if (!copy.is_live || copy.host == seen.place.host || was_settled(vm, *copy.host)) continue;
    if (!observed(*copy.host).may_have.contains(vm.spec->vm())) continue;
    seen.claims[copy.host->name()] = copy.generation;
  }
  if (seen.claims.empty()) return;
  seen.claims[seen.place.host->name()] = seen.place.generation;
  relearn_labels(vm);
}

bool Observer::settle(const Vm& vm, const Host& host) {
  VmObserved& seen = observed(vm);
  if (seen.place.host != &host) {
    // An earlier settlement may have been wrong, so a host that lost it can still be named.
    const auto runs_there = [&](const Copy& copy) { return copy.host == &host && copy.is_live; };
    if (vm.migrations->empty() && std::ranges::any_of(seen.copies, runs_there)) {
      observed(host).may_have.insert(vm.spec->vm());
      seen.settled_against.erase(host.name());
      note_claims(vm);
    }
    if (!seen.claims.contains(host.name())) return false;
    put(vm, {&host, observed(host).incarnation, seen.claims[host.name()], model_.ask(host)});
  }
  seen.is_vouched_for = true;
  seen.sure_place = seen.place;
  seen.confirmed_on = &host;
  seen.claims.erase(host.name());
  seen.settled_against.erase(host.name());
  for (const auto& [name, generation] : std::exchange(seen.claims, {})) {
    const Host& loser = host_named(name);
    observed(loser).may_have.erase(vm.spec->vm());
    seen.settled_against[name] = generation;
    for (const Migration* move : *vm.migrations) {
      // A move that a leader ordered is real, and its source may be among the claims.
      if (move->intent->ours() || observed(*move).ordered_before) continue;
      observed(*move).is_void |= move->source == &loser || move->destination == &loser;
    }
  }
  if (const Copy* copy = seen.latest_copy()) {
    relearn_start(vm, host.report->guests(copy->index).spec());
    relearn_labels(vm);
  }
  model_.touch(vm);
  return true;
}

// A VM that shut down may have been started again and have died, and the store know of neither.
void Observer::note_death(const Vm& vm, const Host& host, uint64_t generation) {
  VmObserved& seen = observed(vm);
  seen.died_in = std::max(seen.died_in, generation);
  if (seen.is_tracked || !seen.shut_down || generation <= seen.place.generation) return;
  seen.shut_down = false;
  seen.death = host.name() + " says: it died";
  model_.touch(vm);
}

void Observer::absorb(const Host& host, const Outcome& outcome) {
  if (outcome.has_migration() && outcome.result() < Outcome::VERIFIED) {
    return absorb_end(host, outcome);
  }
  const Vm* vm = find(model_.vms(), outcome.vm());
  if (vm == nullptr || observed(*vm).place.host != &host) return;
  VmObserved& seen = observed(*vm);
  model_.touch(*vm);
  const bool answers = outcome.id() == vm->intent->verification && !outcome.id().empty();
  if (answers && outcome.result() >= Outcome::VERIFIED) seen.verification = outcome;
  if (outcome.result() != Outcome::DIED || outcome.generation() < seen.place.generation ||
      std::ranges::count(seen.copies, &host, &Copy::host) > 0) {
    return;
  }
  seen.death = host.name() + " says: " + outcome.reason();
  seen.shut_down = outcome.shut_down();
  seen.never_started = !outcome.has_spec();
  if (seen.shut_down) {  // a host ends such a guest only once it has every page
    if (outcome.generation() > seen.place.generation) seen.place.arrived_by.clear();
    seen.place.generation = seen.whole_generation = outcome.generation();
  }
  seen.is_tracked |= vm->migrations->empty();
}

// The store has gone back to before the guest's creation. Or the host's disk has gone back, and the
// guest was deleted under an earlier store. So each new store believes a host in this only once.
void Observer::recall_death(const Host& host, const wire::Past::End& end) {
  const std::string& last_cell = host.report->past().recorded_in();  // only that one would know
  const bool may_be_deleted =
      model_.deletions->contains(end.vm()) ||
      (!last_cell.empty() && last_cell != model_.leadership.cell.value) ||
      (observed(host).predates_store && host.stored->store() == model_.leadership.store);
  const Vm* vm = may_be_deleted ? nullptr : introduce_dead(host, end);
  if (vm == nullptr) return;
  observed(*vm).death = host.name() + " says: it died";
  model_.touch(*vm);
}

void Observer::recall_loss(const Host& host, const wire::Past::End& end) {
  // A host that has gone to another cell took its own record and its guests' along.
  const bool is_ours = observed(host).listed || observed(host).in_store;
  if (is_ours && !model_.vms().contains(end.vm())) introduce_dead(host, end);
  const Vm* vm = find(model_.vms(), end.vm());
  if (vm == nullptr) return;
  VmObserved& seen = observed(*vm);
  if (seen.is_tracked || end.generation() < seen.place.generation) return;
  note_death(*vm, host, end.generation());
  if (seen.death.empty())
    seen.death = "it was lost on " + host.name() + ", as other hosts remember";
  if (!std::exchange(seen.was_proven_lost, true)) model_.touch(*vm);
}

const Vm* Observer::introduce_dead(const Host& host, const wire::Past::End& end) {
  if (!is_sound(end.spec()) || end.spec().vm() != end.vm()) return nullptr;
  const Vm* vm = introduce(host, end.spec());
  if (vm) note_started(*vm, {&host, observed(host).incarnation, end.generation()});
  return vm;
}

// This decides only what a guest is called once no host has it, so any host is believed.
void Observer::absorb(const Host& host, const wire::Past::End& end) {
  const Vm* vm = find(model_.vms(), end.vm());
  if (vm == nullptr) return recall_death(host, end);
  VmObserved& seen = observed(*vm);
  if (seen.is_tracked || end.generation() < seen.place.generation) return;
  if (end.shut_down() && end.generation() < seen.died_in) return;
  if (!end.shut_down() && !end.deleted()) note_death(*vm, host, end.generation());
  const Grant grant{vm->intent->loaded_key, end.generation(), host.id};
  const bool was_started_there =
      end.shut_down() && grant.seal(end.request_digest()) == end.request_digest();
  const bool was_sent_there =
      grant.key != 0 && (grant.is_shown_by(end.arrived_by()) || was_started_there);
  const bool is_news = end.shut_down() || (seen.is_from_backup && !end.deleted());
  if (is_news && end.generation() > seen.place.generation && was_sent_there) {
    seen.place = {&host, observed(host).incarnation, end.generation(), 0, end.arrived_by()};
    seen.sure_place = seen.place;
    seen.whole_generation = end.generation();
    seen.death.clear();
  }
  // A record may be old without showing it: disks go back, and a leader rewrites a backup's.
  if (!seen.is_from_backup && !(end.shut_down() && seen.place.host == &host)) return;
  model_.touch(*vm);
  // A shutdown pages nobody, so only the guest's own host is believed about one.
  if (end.deleted() || (end.shut_down() && seen.place.host != &host)) {
    seen.was_deleted = true;
  } else if (seen.death.empty()) {
    seen.death = host.name() + (end.shut_down() ? " says: it shut down" : " says: it died");
    seen.shut_down = end.shut_down();
  }
}

}  // namespace ferry::fleet
