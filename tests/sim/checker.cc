#include "tests/sim/checker.h"

#include "tests/sim/liar.h"

namespace ferry::sim {
namespace {

using migration::DestinationPhase;
using migration::PageRange;
using migration::SourcePhase;

constexpr std::string_view kOneHost = "promise 1: one host";
constexpr std::string_view kRightMemory = "promise 2: right memory";
constexpr std::string_view kCurrentEpoch = "promise 3: current epoch";
constexpr std::string_view kResume = "promise 4: resume";
constexpr std::string_view kNoGuess = "promise 5: no guessed memory";
constexpr std::string_view kNoFalseLoss = "no false loss";
constexpr std::string_view kTrueOutcome = "true outcome";

bool has_committed(const Guest& guest) { return guest.is_handed_over(); }

bool is_started(DestinationPhase phase) {
  return phase == DestinationPhase::kStarted || phase == DestinationPhase::kFinished ||
         phase == DestinationPhase::kCompleted || phase == DestinationPhase::kLost;
}

bool says(const migration::Note& note, std::string_view key) {
  return std::ranges::any_of(
      note.fields, [&](const LogField& field) { return field.key == key && field.json == "true"; });
}

}  // namespace

const Guest* Checker::receiver_of(const Vm& vm, const Guest& source) {
  const auto found = std::ranges::find_if(vm.images, [&](const Guest* image) {
    return image->generation == source.generation + 1 &&
           image->block.inbound.receiver == source.block.outbound.receiver;
  });
  return found == vm.images.end() ? nullptr : *found;
}

bool Checker::needs(const Vm& vm, const Guest& image) {
  const Guest& owner = *vm.owner;
  if (&image == &owner) return true;
  if (has_committed(owner) && receiver_of(vm, owner) == &image) return true;
  return vm.whole_generation < owner.generation && has_committed(image) &&
         receiver_of(vm, image) == &owner;
}

bool Checker::lives(const Vm& vm) {
  return vm.owner->process.alive() && !has_committed(*vm.owner) &&
         vm.whole_generation == vm.owner->generation;
}

void Checker::on_boot(Guest& guest) {
  Vm& vm = vms_[guest.spec.vm()];
  // A creation is repeated only if nothing was ever heard of the first.
  demand(!vm.owner || (vm.owner->generation == 1 && !vm.owner->process.alive() && !vm.called_lost),
         kOneHost, "{} was created again", guest.name());
  vm = {.memory = guest.pages, .images = {&guest}, .owner = &guest, .deleted = vm.deleted};
  vm.doomed = vm.deleted;
  const auto awaited = unborn_.extract(guest.spec.name());
  vm.wrongly_declared = awaited && awaited.mapped().contains(guest.node);
}

void Checker::on_incoming(Guest& guest) { vm_of(guest).images.push_back(&guest); }

void Checker::on_run(const Guest& guest, uint64_t steps) {
  const Vm& vm = vm_of(guest);
  demand(&guest == vm.owner, kOneHost, "{} runs, but {} has started", guest.name(),
         vm.owner->name());
  demand(steps == vm.steps, kRightMemory, "{} runs from step {}, not {}", guest.name(), steps,
         vm.steps);
}

void Checker::on_read(const Guest& guest, uint64_t page) {
  Vm& vm = vm_of(guest);
  demand(&guest == vm.owner && !has_committed(guest), kOneHost, "{} runs after its commit",
         guest.name());
  demand(guest.pages[page] == vm.memory[page], kRightMemory, "{} read {} in page {}, not {}",
         guest.name(), guest.pages[page], page, vm.memory[page]);
  ++vm.steps;
}

void Checker::on_write(const Guest& guest, uint64_t page) {
  Contents& contents = vm_of(guest).memory[page] = guest.pages[page];
  if (stage_.mix.grey) written_.insert(&contents);
}

void Checker::on_map(const Guest& guest, PageRange range) const {
  for (uint64_t page = range.begin; page < range.end; ++page) {
    if (guest.block.held.has(page)) continue;
    demand(false, kNoGuess, "{} can see page {}, which is not held", guest.name(), page);
  }
}

void Checker::on_install(const Guest& guest, PageRange range, Epoch admitted_in) const {
  if (admitted_in.value != guest.block.inbound.epoch) {
    demand(false, kCurrentEpoch, "pages of epoch {} land on {} in epoch {}", admitted_in.value,
           guest.name(), guest.block.inbound.epoch);
  }
  for (uint64_t page = range.begin; page < range.end; ++page) {
    if (!guest.block.held.has(page)) continue;
    demand(false, kRightMemory, "page {} of {} is held, and is written again", page, guest.name());
  }
}

void Checker::on_source_step(const Guest& guest) {
  Vm& vm = vm_of(guest);
  if (!has_committed(guest)) {
    // A refusal may give back a guest whose process has died.
    vm.doomed |= &guest == vm.owner && !guest.process.alive();
    if (&guest == vm.owner) return;
    demand(false, kOneHost, "{} took back a guest that {} has started", guest.name(),
           vm.owner->name());
  }
  if (guest.running()) demand(false, kOneHost, "{} committed while it runs", guest.name());
  // No protocol can rule out a commit to a destination that died a moment ago.
  if (&guest == vm.owner) {
    const Guest* receiver = receiver_of(vm, guest);
    vm.doomed |= receiver != nullptr && !receiver->process.alive();
  }
}

void Checker::on_destination_step(Guest& guest) {
  Vm& vm = vm_of(guest);
  const ControlBlock& block = guest.block;
  if (block.inbound.arrived_whole && block.inbound.phase == DestinationPhase::kRefused) {
    const wire::Reason why = block.inbound.why();
    demand(why.cause == wire::LOAD_FAILED || why.cause == wire::START_FAILED, "whole handover",
           "{} arrived whole, and is refused because {}", guest.name(), why.text);
  }
  if (!is_started(block.inbound.phase) || vm.whole_generation >= guest.generation) return;
  if (&guest != vm.owner) {
    demand(has_committed(*vm.owner) && receiver_of(vm, *vm.owner) == &guest, kOneHost,
           "{} started, though {} did not commit to it", guest.name(), vm.owner->name());
    vm.owner = &guest;
    started_[block.inbound.spec().id()] = &block.inbound;
  }
  for (uint64_t page = 0; page < vm.memory.size(); ++page) {
    if (guest.pages[page] == vm.memory[page] || !block.held.has(page)) continue;
    demand(false, kRightMemory, "{} holds {} in page {}, not {}", guest.name(), guest.pages[page],
           page, vm.memory[page]);
  }
  if (block.held.count() == vm.memory.size()) {
    vm.whole_generation = guest.generation;
    finished_.insert(block.inbound.spec().id());
  } else if (block.inbound.phase == DestinationPhase::kFinished ||
             block.inbound.phase == DestinationPhase::kCompleted) {
    demand(false, kNoGuess, "{} finished with pages missing", guest.name());
  }
}

void Checker::on_note(const wire::MigrationSpec& spec, const migration::Note& note) {
  if (note.event == "paused") {
    stage_.reach("pause");
    demand(faults_began_, "no false pause", "{} paused before any fault", spec.id());
  } else if (note.event == "switched") {
    const bool fallback = note.fields.front().json == R"("fallback")";
    if (fallback) stage_.reach("moved to the fallback network");
    if (says(note, "small_segments")) stage_.reach("moved to small segments");
    const bool is_forwarded = note.fields.back().key == "forwarder";
    if (is_forwarded) stage_.reach("went through a third host");
    if (!fallback && !is_forwarded && !says(note, "small_segments"))
      stage_.reach("went back to the best path");
    demand(faults_began_, "no false pause", "{} changed its path before any fault", spec.id());
  } else if (note.event == "started" && says(note, "whole")) {
    stage_.reach("arrived whole");
  } else if (note.event == "residue_late") {
    stage_.reach("residue was too late");
  } else if (note.event == "source_moved") {
    stage_.reach("followed the source's new address");
  } else if (note.event == "bad_frame") {
    stage_.reach("bad frame");
    demand(garbled_, "no false pause", "{} rejected a frame that its peer meant", spec.id());
  } else if (note.event == "false_proof") {
    stage_.reach("false proof refused");
  } else if (note.event == "reopened") {
    stage_.reach("orphan's source answered");
  } else if (note.event == "reconciled") {
    Vm& vm = vms_.at(spec.vm().vm());
    std::optional<uint64_t>& broken_in = vm.ledger_broken_in;
    const bool full_map = says(note, "full_map");
    full_map ? stage_.reach("resume by full map") : stage_.reach("resume by ledger");
    demand(!full_map || broken_in || garbled_, "cheap resume",
           "{} needed a full map, though neither agent had crashed", spec.id());
    // An older move of the guest, which was refused, may still reconcile in epochs of its own.
    const bool is_current = std::ranges::any_of(
        std::array{vm.owner, vm.images.back()},
        [&](const Guest* image) { return image->block.inbound.spec().id() == spec.id(); });
    if (is_current && broken_in < note.epoch.value) broken_in.reset();
  }
}

void Checker::on_ledger_broken(const std::string& name) {
  Vm& vm = vms_.at(name);
  vm.ledger_broken_in =
      std::max(vm.owner->block.inbound.epoch, vm.images.back()->block.inbound.epoch);
}

bool Checker::has_outrun_its_links(const std::string& vm) const {
  const auto is_recent = [&](const auto& move) {
    return stage_.scheduler.now() - move.second < 10min;
  };
  return knows(vm) && vms_.at(vm).outran_at.size() >= 2 &&
         std::ranges::any_of(vms_.at(vm).outran_at, is_recent);
}

void Checker::on_end(const wire::Outcome& outcome, const migration::Record& speaker) {
  Vm& vm = vms_.at(outcome.vm());
  if (outcome.role() == wire::SOURCE && outcome.cause() == wire::GUEST_UNMOVABLE &&
      outcome.migration().vm().has_disks()) {
    vm.outran_at.emplace(outcome.id(), stage_.scheduler.now());
  }
  const bool completed = outcome.result() == wire::Outcome::COMPLETED;
  demand(!completed || finished_.contains(outcome.id()), kTrueOutcome,
         "{} completed with pages missing", outcome.id());
  // A destination speaks only for its own control block, which may be a second one.
  const auto started = started_.find(outcome.id());
  const bool too_late =
      started != started_.end() && (outcome.role() == wire::SOURCE || started->second == &speaker);
  demand(outcome.result() != wire::Outcome::ABORTED || !too_late, kTrueOutcome,
         "{} aborted after its start", outcome.id());
  if (outcome.result() == wire::Outcome::LOST && outcome.role() == wire::DESTINATION) {
    stage_.reach("lost with pages missing");
    demand(!finished_.contains(outcome.id()) && (vm.doomed || vm.wrongly_declared), kNoFalseLoss,
           "{} is called lost by its destination", outcome.id());
  } else if (outcome.result() == wire::Outcome::LOST) {
    stage_.reach("lost with its destination");
  } else if (completed && outcome.role() == wire::DESTINATION) {
    outcome.migration().mode() == wire::HYBRID ? stage_.reach("completed hybrid")
                                               : stage_.reach("completed by post-copy");
    if (outcome.generation() == 6) stage_.reach("a guest's fifth move");
  }
}

void Checker::on_orphaned(const wire::Outcome& outcome, const migration::Record& speaker) const {
  for (const Guest* image : vms_.at(outcome.vm()).images) {
    demand(&image->block.inbound != &speaker || !image->running(), kTrueOutcome,
           "{} runs, though its host reports it lost", image->name());
  }
}

void Checker::on_destroyed(const Guest& guest) {
  Vm& vm = vm_of(guest);
  if (!needs(vm, guest)) return;
  demand(vm.doomed, kNoFalseLoss, "{} is destroyed while it is needed", guest.name());
}

void Checker::on_shut_down(const Guest& guest) {
  if (guest.awaits_pages()) stage_.reach("shut down with pages missing");
  vm_of(guest).doomed = true;
}

void Checker::on_killed(const Guest& guest) {
  Vm& vm = vm_of(guest);
  const bool needed = needs(vm, guest);
  vm.doomed |= needed;
  const Guest* receiver = needed && has_committed(guest) ? receiver_of(vm, guest) : nullptr;
  if (receiver != nullptr && receiver->block.inbound.arrived_whole) {
    stage_.reach("source died before a whole guest started");
  }
  if (!needed && guest.block.outbound.phase == SourcePhase::kCommitted) {
    stage_.reach("source died after the last install");
  }
}

void Checker::on_recorded(const records::Vm& record) {
  const auto found = vms_.find(record.spec().vm());
  if (found == vms_.end()) return;
  found->second.in_store |= record.life() == records::Vm::ALIVE;
  found->second.called_failed |= record.life() == records::Vm::FAILED;
}

// The host now forgets the outcome, which may have been the guest's last trace.
void Checker::on_loss_acknowledged(const std::string& name, const fleet::Cell& leader) const {
  if (!knows(name) || vms_.at(name).deleted || vms_.at(name).called_failed) return;
  demand(!leader.vms({.vm = name}).empty(), "no hidden loss",
         "the loss of {} is acknowledged, and it is not listed", name);
}

void Checker::on_rollback() {
  has_rolled_back_ = true;
  for (auto& [name, vm] : vms_) {
    vm.in_store = false;
    if (vm.owner) vm.generation_at_rollback = vm.owner->generation + 1;
  }
}

void Checker::on_delete_accepted(const std::string& name) {
  vms_.at(name).doomed = vms_.at(name).deleted = true;
}

void Checker::on_false_declaration(Node node) {
  for (auto& [name, declared] : unborn_) declared.insert(node);
  for (auto& [name, vm] : vms_) {
    // A receiver that died before it started leaves its refusal, which gives the guest back.
    const Guest* receiver = receiver_of(vm, *vm.owner);
    vm.wrongly_declared |= std::ranges::any_of(vm.images, [&](const Guest* image) {
      return image->node == node && (image->has_image() || image == receiver);
    });
  }
}

void Checker::on_lies(const wire::Report& lies, const std::set<std::string>& seen_running) {
  const auto note = [&](const std::string& id) {
    if (!knows(id)) return;
    Vm& vm = vms_.at(id);
    vm.lied_about = true;
    vm.misreported |=
        stage_.mix.insider && (!seen_running.contains(id) || vm.generation_at_rollback > 0);
  };
  for (const wire::GuestReport& image : lies.guests()) note(image.spec().vm());
  for (const wire::MigrationReport& side : lies.migrations()) note(side.spec().vm().vm());
  for (const wire::Outcome& outcome : lies.outcomes()) note(outcome.vm());
}

bool Checker::is_stranger_to(const std::string& name, Node node) const {
  if (!knows(name)) return false;
  const Vm& vm = vms_.at(name);
  return std::ranges::none_of(vm.images, [&](const Guest* image) {
    const bool has_left = image->generation < vm.whole_generation && !image->process.alive();
    const bool may_be_named = image->generation <= vm.generation_at_rollback;
    if (has_left && (!may_be_named || stage_.mix.insider)) return false;
    return image->node == node ||
           image->block.outbound.spec().destination() == fmt::format("h{}", node);
  });
}

std::vector<std::string> Checker::sources_of_forgotten_orphans(const std::string& name) const {
  if (!knows(name)) return {};
  const Vm& vm = vms_.at(name);
  if (vm.generation_at_rollback == 0 && !vm.misreported) return {};
  std::vector<std::string> sources;
  for (const Guest* image : vm.images) {
    if (image != vm.owner && image->has_image() && image->block.inbound.orphaned)
      sources.push_back(image->block.inbound.spec().source());
  }
  return sources;
}

size_t Checker::count_split_guests() const {
  return std::ranges::count_if(vms_, [](const auto& entry) {
    const Vm& vm = entry.second;
    return !vm.doomed && !vm.wrongly_declared && !vm.misreported &&
           (has_committed(*vm.owner) || vm.whole_generation < vm.owner->generation);
  });
}

void Checker::on_event(const api::Event& event) {
  // Nobody can check what a lying host says about its own guests.
  if (is_made_up(event.vm_uid())) return;
  // Its host may have reported it, and died before it could boot.
  if (event.vm_uid() == kLocalGuest && !knows(event.vm_uid())) return;
  if (knows(event.vm_uid()) && vms_.at(event.vm_uid()).misreported) {
    return stage_.reach("liar spoke first");
  }
  if (event.kind() == "audit") {
    stage_.reach("false claim refused");
  } else if (event.kind() == "migration") {
    const std::string& id = event.migration();
    demand(event.state() != "completed" || finished_.contains(id), kTrueOutcome,
           "the API calls {} completed, and it is not", id);
    demand(event.state() != "aborted" || !started_.contains(id), kTrueOutcome,
           "the API calls {} aborted after its start", id);
  } else if (event.kind() == "vm" && event.state() == "lost") {
    Vm& vm = vms_.at(event.vm_uid());
    demand(vm.wrongly_declared || (vm.doomed && !lives(vm)), kNoFalseLoss, "the API calls {} lost",
           vm.owner->name());
    vm.called_lost = true;
  } else if (event.kind() == "vm" && event.state() == "conflict") {
    stage_.reach("conflict");
    demand(vms_.at(event.vm_uid()).lied_about, "no false conflict",
           "{} is in conflict, though no host has lied about it", event.vm_uid());
  } else if (event.kind() == "vm" && event.state() == "shut_down") {
    const Vm& vm = vms_.at(event.vm_uid());
    stage_.reach("shutdown reported");
    demand(vm.owner->has_shut_down(), kTrueOutcome, "the API says that {} has shut down",
           vm.owner->name());
  } else if (event.kind() == "vm" && event.message().find("retracted") != std::string::npos) {
    stage_.reach("loss retracted");
    demand(vms_.at(event.vm_uid()).wrongly_declared, kNoFalseLoss, "the loss of {} was not final",
           event.vm_uid());
  } else if (event.kind() == "vm" && event.state() == "failed" && knows(event.vm_uid())) {
    const Vm& vm = vms_.at(event.vm_uid());
    demand(vm.wrongly_declared || !lives(vm), kNoFalseLoss, "the API calls {} failed",
           vm.owner->name());
  }
}

void Checker::on_called_safe(Node node) const {
  for (const auto& [name, vm] : vms_) {
    for (const Guest* image : vm.images) {
      if (image->node != node || !image->has_image() || !needs(vm, *image)) continue;
      demand(false, "safe to reboot", "a host is called safe while {} is needed", image->name());
    }
  }
}

void Checker::demand_progress() {
  const auto before = std::exchange(held_at_last_look_, {});
  for (const auto& [name, vm] : vms_) {
    for (const Guest* source : vm.images) {
      if (!source->has_image() || source->block.outbound.phase != SourcePhase::kCommitted) {
        continue;
      }
      const Guest* receiver = receiver_of(vm, *source);
      if (receiver == nullptr || !receiver->process.alive()) continue;
      const uint64_t held = held_at_last_look_[receiver] = receiver->block.held.count();
      demand(!before.contains(receiver) || held > before.at(receiver), kResume,
             "nothing has passed from {} to {} for 10 s", source->name(), receiver->name());
    }
  }
}

// After a restore, a guest that died can't be told from one that was deleted since the backup.
bool Checker::has_vanished(const api::Vm& vm) const {
  return stage_.restores && has_rolled_back_ && vm.state() == api::Vm::presumed_lost &&
         vm.reason().starts_with("only a restored backup names it");
}

std::string Checker::unsettled(const fleet::Cell& leader) const {
  for (const auto& [name, vm] : vms_) {
    if (std::string what = unsettled(name, vm, leader); !what.empty()) return name + " " + what;
  }
  for (const api::Vm& vm : leader.vms()) {
    if (!is_made_up(vm.uid()) || has_vanished(vm)) continue;
    if (vm.state() != api::Vm::lost) return vm.uid() + " is still believed";
  }
  return "";
}

std::string Checker::unsettled(const std::string& name, const Vm& vm,
                               const fleet::Cell& leader) const {
  const Guest& owner = *vm.owner;
  for (const Guest* image : vm.images) {
    const SourcePhase outbound = image->block.outbound.phase;
    const bool kept = outbound == SourcePhase::kKept || image->block.inbound.orphaned;
    if (!image->has_image() || (kept && !image->running() && vm.doomed && !lives(vm))) continue;
    if (image != &owner) return "has a leftover image, " + image->name();
    if (outbound != SourcePhase::kNone || image->block.inbound.phase != DestinationPhase::kNone) {
      return "is still migrating, as " + image->name();
    }
    if (!image->running() || image->awaits_pages()) return "is stuck, as " + image->name();
  }

  const std::optional<api::Vm> view = leader.vm(VmId(name));
  const std::string shown = view ? api::Vm::State_Name(view->state()) : "unheard of";
  if (!owner.running()) {
    demand(vm.doomed, kNoFalseLoss, "{} is gone for no reason", owner.name());
    // The API can't report a guest that has left no trace on a host or in the store.
    const bool told = !view ? vm.deleted || !vm.in_store
                            : view->state() == api::Vm::lost || has_vanished(*view) ||
                                  (view->state() == api::Vm::shut_down && owner.has_shut_down()) ||
                                  (view->state() == api::Vm::failed && !vm.in_store);
    return told ? "" : "is lost, and shown as " + shown;
  }
  demand(owner.pages == vm.memory, kRightMemory, "{} ends with wrong memory", owner.name());
  demand(!vm.called_lost || vm.wrongly_declared, kNoFalseLoss, "{} was called lost, and runs",
         owner.name());
  if (!vm.deleted && !leader.migrations({.states = {"lost"}, .vm = name}).empty()) {
    return "runs, and a move of it is shown as lost";
  }
  const bool agrees = view && view->state() == api::Vm::running &&
                      view->generation() == owner.generation &&
                      view->host() == fmt::format("h{}", owner.node);
  return agrees ? "" : fmt::format("runs as {}, and is shown as {}", owner.name(), shown);
}

}  // namespace ferry::sim
