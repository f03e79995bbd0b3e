// What a host's report says of guests, and whether that host is to be believed.
#include "core/fleet/observer.h"

namespace ferry::fleet {
namespace {

using Guest = wire::GuestReport;
using wire::Outcome;

constexpr size_t kRefusalsAnnounced = 100;   // for each host, in one term
constexpr size_t kMostUnknownGuests = 4096;  // likewise
constexpr size_t kDeletionsRemembered = 100'000;

// An image that has not started proves nothing of its own generation.
bool has_started(const Guest& image) {
  return image.state() != Guest::BOOTING && image.state() != Guest::INCOMING &&
         image.state() != Guest::ORPHANED;
}

bool is_leaving(const Host& host, const Vm& vm) {
  return std::ranges::any_of(host.report->migrations(), [&](const wire::MigrationReport& side) {
    return side.role() == wire::SOURCE && side.spec().vm().vm() == vm.id;
  });
}

void for_each_guest(const wire::Report& report, auto visit) {
  for (const Guest& image : report.guests()) visit(image.spec().vm());
  for (const wire::MigrationReport& side : report.migrations()) visit(side.spec().vm().vm());
  for (const Outcome& outcome : report.outcomes()) visit(outcome.migration().vm().vm());
}

// The guest runs there and is not leaving. Such a report can't be merely late: if the guest has a
// later generation elsewhere, one of the two hosts is lying.
bool is_live_claim(const Host& host, const Vm& vm, const Guest& image) {
  return (image.state() == Guest::RUNNING || image.state() == Guest::SPLIT) &&
         !is_leaving(host, vm);
}

}  // namespace

// Notes the guests that a host may have been given by an earlier leader: those in its first report
// of the term, or its first since it was called dead. Only those, and only while it goes on listing
// them, may be its own without a migration that we know of.
void Observer::note_inherited(const Host& host, const wire::Report& report) {
  HostObserved& seen = observed(host);
  if (seen.as_of > 0 && seen.inherited.empty()) return;
  std::set<std::string> still;
  for_each_guest(report, [&](const std::string& id) {
    const Vm* vm = find(model_.vms(), id);
    const bool is_settled = vm && observed(*vm).place.host == &host &&
                            is<Tracked>(observed(*vm).whereabouts) && is<Heard>(seen.liveness);
    if (seen.as_of == 0 || (seen.inherited.contains(id) && !is_settled)) still.insert(id);
  });
  seen.inherited = std::move(still);
}

void Observer::replace_report(const Host& host, wire::Report& other) {
  host.report.value_.Swap(&other);
  const wire::Report& before = other;
  const wire::Report& report = *host.report;
  host.hypervisor_digest.value_ = digest_of(report.hypervisor());
  for (const wire::MigrationReport& side : before.migrations()) {
    const Migration* migration = find_migration(host, side.spec().id());
    if (migration == nullptr) continue;
    Progress& progress = migration->progress.value_;
    if (progress.source == &side) progress.source = nullptr;
    if (progress.destination == &side) progress.destination = nullptr;
    model_.touch(*migration);
  }

  const std::vector<int> changed = list_images(host, before);
  // Outcomes come first, so that a migration known only by its outcome is still adopted.
  for (const Outcome& outcome : report.outcomes()) absorb(host, outcome);
  for (const int index : changed) absorb(host, *observed(host).images[index], report.guests(index));
  for (const wire::MigrationReport& side : report.migrations()) absorb(host, side);

  // The report may also say something by what it leaves out.
  for (const Migration* migration : *host.migrations) model_.touch(*migration);
  for (const Vm* vm : *host.vms) {
    if (!vm->status->runs_whole) model_.touch(*vm);
  }
}

// Updates each guest's copies, and returns the indices of the images that have changed. Most images
// are of guests that run on as before, and are skipped.
std::vector<int> Observer::list_images(const Host& host, const wire::Report& before) {
  const auto& guests = host.report->guests();
  std::vector<const Vm*>& images = observed(host).images;
  const auto is_at_rest = [&](int index) {
    const VmObserved& seen = observed(*images[index]);
    return index < guests.size() && guests[index].state() == Guest::RUNNING &&
           guests[index].spec().vm() == images[index]->id && seen.copies.size() == 1 &&
           seen.copies[0].state == Guest::RUNNING && seen.place.host == &host &&
           seen.copies[0].is_live && !is_leaving(host, *images[index]) &&
           seen.copies[0].trouble == guests[index].condition().trouble() &&
           seen.copies[0].generation == guests[index].generation() &&
           is<Tracked>(seen.whereabouts) && images[index]->status->runs_whole;
  };
  for (int index = 0; index < before.guests_size(); ++index) {
    if (images[index] == nullptr || is_at_rest(index)) continue;
    const Vm& vm = *std::exchange(images[index], nullptr);
    std::erase_if(observed(vm).copies,
                  [&](const Copy& copy) { return copy.host == &host && copy.index == index; });
    model_.touch(vm);
  }

  std::vector<int> changed;
  images.resize(guests.size());
  for (int index = 0; index < guests.size(); ++index) {
    const Guest& image = guests[index];
    if (images[index] != nullptr || !is_sound(image.spec())) continue;
    const Vm* vm = find(model_.vms(), image.spec().vm());
    if (vm == nullptr) {
      if (!admit_unknown(host, image.spec())) continue;
      const uint64_t generation = has_started(image) ? image.generation() : 0;
      vm = &add_vm(image.spec(), {&host, observed(host).incarnation, generation,
                                  generation == 0 ? model_.ask(host) : 0});
    }
    const bool is_live = is_live_claim(host, *vm, image);
    const bool is_past = image.generation() < observed(*vm).place.generation && !is_live;
    const bool believed = !has_started(image) || is_past || admit(host, *vm);
    if (!believed && !(is_live && may_dispute(host, *vm))) continue;
    if (vm->intent->deletes() && !is_party(host, *vm) &&
        !observed(host).inherited.contains(vm->spec->vm()))
      continue;
    observed(*vm).copies.push_back(
        {&host, index, image.generation(), image.state(), image.condition().trouble(), is_live});
    model_.touch(*vm);
    images[index] = vm;
    // A move that names this host as its source may be all that put the guest on another.
    const Place& place = observed(*vm).place;
    const bool contests =
        !believed || (is_live && place.host != &host && image.generation() < place.generation &&
                      may_dispute(host, *vm));
    if ((contests && take_over(host, *vm, image)) || believed) changed.push_back(index);
  }
  return changed;
}

// A host that has no part in the guest is told to delete its image too, but is not waited for.
void Observer::expect_deletion(const Vm& vm) {
  std::set<std::string>& deleted = model_.deleted.value_;
  if (deleted.size() == kDeletionsRemembered) deleted.erase(deleted.begin());
  deleted.emplace(vm.id);
  for (const auto& [id, host] : model_.hosts()) {
    if (is<Heard>(observed(host).liveness)) observed(host).inherited.erase(vm.spec->vm());
  }
  std::erase_if(observed(vm).copies, [&](const Copy& copy) {
    if (is_party(*copy.host, vm)) return false;
    observed(*copy.host).images[copy.index] = nullptr;
    model_.touch(*copy.host);
    return true;
  });
}

// Whether a host may contest a guest that we place elsewhere. It may if the guest was in its first
// report, since a liar may merely have reported sooner; but not once a move that we ordered has
// confirmed the guest's place. A loss is final, except to a host that was called dead with the
// guest.
bool Observer::may_dispute(const Host& host, const Vm& vm) const {
  const VmObserved& seen = observed(vm);
  return observed(host).inherited.contains(vm.spec->vm()) && !seen.is_corroborated &&
         (vm.status->recorded.life != Life::LOST || seen.displaced.contains(&host));
}

// Moves a contested guest to this host, once the host where we place it has reported without it.
bool Observer::take_over(const Host& host, const Vm& vm, const Guest& image) {
  VmObserved& seen = observed(vm);
  const HostObserved& other = observed(*seen.place.host);
  const bool is_dead = is<PoweredOff, DeclaredDead>(other.liveness);
  const bool answered = is<Heard>(other.liveness) && other.as_of >= seen.place.learned_at;
  // A move that names this host, which has never listed it, may be the other host's invention.
  const auto is_real = [&](const Migration* move) {
    const bool is_denied = (move->source == &host && !observed(*move).source.seen) ||
                           (move->destination == &host && !observed(*move).destination.seen);
    const MigrationStatus& status = *move->status;
    const bool never_began = (answered || seen.contender == seen.place.host) &&
                             status.source_gone && status.destination_gone && !status.committed;
    return status.in_flight() && !never_began && (!is_denied || move->intent->ours());
  };
  if (!(is_dead || answered) || seen.latest_copy() || std::ranges::any_of(*vm.migrations, is_real))
    return false;
  displace(seen, *seen.place.host);
  seen.contender = &host;
  seen.place = {&host, observed(host).incarnation, image.generation()};
  seen.whole_generation = 0;
  return true;
}

const Migration* Observer::find_migration(const Host& host, std::string_view id) const {
  const Migration* own = host.migrations->find(id);
  return own ? own : find(model_.migrations(), id);
}

// The guest is on that host, or a migration that somebody else vouches for has an end there. A host
// that won the guest in a dispute and then lost it has no further say.
bool Observer::is_party(const Host& host, const Vm& vm) const {
  const Place& place = observed(vm).place;
  const bool has_forfeited =
      observed(vm).contender == &host && vm.status->recorded.life == Life::LOST;
  return (place.host == &host && !has_forfeited) ||
         std::ranges::any_of(*vm.migrations, [&](const Migration* move) {
           const MigrationObserved& seen = observed(*move);
           return (move->source == &host || move->destination == &host) &&
                  (move->intent->ours() || seen.in_store || move->id == place.arrived_by ||
                   (seen.source.seen && move->spec.generation() >= place.generation));
         });
}

// Whether to believe a host about a guest's latest generation, or a later one.
bool Observer::admit(const Host& host, const Vm& vm) {
  VmObserved& seen = observed(vm);
  if (is_party(host, vm)) return true;
  if (!observed(host).inherited.contains(vm.spec->vm())) return refuse(host, *vm.spec);
  const Unproven* doubt = std::get_if<Unproven>(&seen.whereabouts);
  if (doubt && contains(doubt->overruled, &host)) return true;
  if (seen.is_seen_running()) return refuse(host, *vm.spec);
  // The store may be old, and the hosts that it names dead, so we can't wait for them.
  if (is<Unconfirmed>(seen.whereabouts) && seen.in_store) {
    Unproven unproven{{seen.place.host}};
    for (const Migration* migration : *vm.migrations) {
      if (observed(*migration).in_store) unproven.overruled.push_back(migration->destination);
    }
    seen.whereabouts = std::move(unproven);
  }
  return true;
}

// Nobody can deny a guest that only this host tells of, so a limit keeps it from filling the store.
bool Observer::admit_unknown(const Host& host, const wire::VmSpec& vm) {
  // Only a host that was unheard or called dead at a guest's deletion may bring it back.
  if (model_.deleted->contains(vm.vm()) && !observed(host).inherited.contains(vm.vm()))
    return false;
  size_t& introduced = observed(host).introduced;
  if (std::max(introduced, host.vms->size()) >= kMostUnknownGuests) return refuse(host, vm);
  ++introduced;
  return true;
}

bool Observer::refuse(const Host& host, const wire::VmSpec& vm) {
  std::set<std::string>& refused = observed(host).refused;
  if (refused.size() < kRefusalsAnnounced && refused.insert(vm.vm()).second) {
    api::Event& event = model_.announce(
        "audit", "refused",
        host.name() + " reports on " + wire::name_of(vm) + ", in which it has no part");
    event.set_host(host.name());
    event.set_vm(wire::name_of(vm));
    event.set_vm_uid(vm.vm());
    model_.touch(host);
  }
  return false;
}

void Observer::note_started(const Vm& vm, Place place) {
  VmObserved& seen = observed(vm);
  if (place.generation > seen.place.generation) {
    // An image that has not started may be that of an earlier attempt, and about to go.
    const Copy* copy = seen.copy_on(place.host, place.generation);
    if (copy == nullptr || !has_started(copy->host->report->guests(copy->index))) {
      place.learned_at = model_.ask(*place.host);
    }
    seen.place = std::move(place);
    seen.death.clear();
  } else if (place.generation == seen.place.generation && !place.arrived_by.empty()) {
    seen.place.arrived_by = std::move(place.arrived_by);
  }
}

// Marks the guest as tracked, unless a host that the store names for it may yet object.
void Observer::confirm(const Vm& vm) {
  VmObserved& seen = observed(vm);
  const auto may_object = [&](const Host* host) {
    return is<Unheard, RememberedDead>(observed(*host).liveness) ||
           std::ranges::count(seen.copies, host, &Copy::host) > 0;
  };
  Unproven* unproven = std::get_if<Unproven>(&seen.whereabouts);
  if (unproven) {
    unproven->has_run = true;
    if (std::ranges::any_of(unproven->overruled, may_object)) return;
    for (const Host* host : unproven->overruled) displace(seen, *host);
  }
  seen.whereabouts = Tracked{};
}

// A host that loses a guest by being called dead may be alive, and still have it.
void Observer::displace(VmObserved& guest, const Host& host) {
  if (is<PoweredOff, DeclaredDead>(observed(host).liveness)) guest.displaced.insert(&host);
}

void Observer::absorb(const Host& host, const Vm& vm, const Guest& image) {
  if (!has_started(image)) return;
  VmObserved& seen = observed(vm);
  const Place here{&host, observed(host).incarnation, image.generation(), 0, image.arrived_by()};
  const bool runs = image.state() == Guest::RUNNING || image.state() == Guest::SPLIT;

  // A guest that runs here and is not leaving has no later generation, whoever has claimed one.
  // That includes a later generation on this same host, which a liar can claim by inventing a move.
  const bool may_correct =
      !is<Tracked>(seen.whereabouts) || (seen.place.host == &host && may_dispute(host, vm));
  const Unproven* unproven = std::get_if<Unproven>(&seen.whereabouts);
  if (unproven && contains(unproven->overruled, &host) && is_live_claim(host, vm, image)) {
    if (seen.place.host != &host && seen.place.generation >= here.generation) {
      refuse(*seen.place.host, *vm.spec);
      seen.contender = &host;
    }
    seen.place = here;
    seen.whole_generation = 0;
    seen.whereabouts = Tracked{};
  } else if (may_correct && here.generation < seen.place.generation &&
             is_live_claim(host, vm, image)) {
    seen.place = here;
    seen.whole_generation = 0;
  }

  note_started(vm, here);
  if (image.state() != Guest::SPLIT) {
    seen.whole_generation = std::max(seen.whole_generation, here.generation);
  }
  if (!runs || here.generation != seen.place.generation) return;
  const Copy* placed = seen.latest_copy();
  if (placed == nullptr || placed->state == Guest::INCOMING) seen.place = here;
  seen.shut_down = false;
  if (image.state() == Guest::RUNNING) seen.death.clear();
  confirm(vm);
}

void Observer::absorb(const Host& host, const Outcome& outcome) {
  if (outcome.has_migration() && outcome.result() < Outcome::VERIFIED) {
    return absorb_end(host, outcome);
  }
  const Vm* vm = find(model_.vms(), outcome.vm());
  if (vm == nullptr) return;
  VmObserved& seen = observed(*vm);
  const bool answers = outcome.id() == vm->intent->verification && !outcome.id().empty();
  const bool died = outcome.result() == Outcome::DIED &&
                    outcome.generation() >= seen.place.generation &&
                    std::ranges::count(seen.copies, &host, &Copy::host) == 0;
  if (seen.place.host != &host) {
    const bool is_false = died && outcome.generation() == seen.place.generation &&
                          is<Tracked>(seen.whereabouts) && vm->status->runs_whole;
    if (is_false) refuse(host, *vm->spec);
    return;
  }
  model_.touch(*vm);
  if (answers && outcome.result() >= Outcome::VERIFIED) seen.verification = outcome;
  if (!died) return;
  seen.death = host.name() + " says: " + outcome.reason();
  seen.shut_down = outcome.shut_down();
  if (seen.shut_down) {  // a host ends such a guest only once it has every page
    if (outcome.generation() > seen.place.generation) seen.place.arrived_by.clear();
    seen.place.generation = seen.whole_generation = outcome.generation();
  }
  if (!vm->status->moving) confirm(*vm);
}

}  // namespace ferry::fleet
