#include "tests/sim/machine.h"

#include "tests/sim/agent.h"
#include "tests/sim/world.h"

namespace ferry::sim {

Machine::Machine(World& world, Node node, uint64_t memory_pages)
    : node(node),
      name(fmt::format("h{}", node)),
      memory_pages(memory_pages),
      process(world.scheduler),
      world_(world) {}

Machine::~Machine() = default;

void Machine::power_on() {
  if (std::exchange(powered, true)) return;
  world_.network.set_power(node, true);
  ++boots;
  state.Clear();
  start_agent();
}

void Machine::power_off() {
  if (!std::exchange(powered, false)) return;
  world_.trace("{} loses power", name);
  world_.network.set_power(node, false);
  kill_agent();
  for (const auto& [key, guest] : guests) {
    if (guest->has_image()) world_.checker.on_killed(*guest);
    guest->is_in_folder = false;
    guest->process.kill();
  }
  guests.clear();
  world_.disks.on_power_loss(node);
}

std::string Machine::hardware() const {
  if (!world_.mix.bad_firmware) return "";
  return node < 2 ? "gen1" : "gen2";
}

void Machine::flash() {
  world_.checker.on_fault();
  power_off();
  patch_level = "new";
  world_.fault_injector.on_flashed(*this);
}

void Machine::start_agent() {
  if (!powered || agent) return;
  process.start();
  agent = std::make_unique<Agent>(world_, *this);
  world_.trace("{} starts an agent, in boot {}", name, state.incarnation());
  const auto armed_crash = std::exchange(armed_crash_, std::nullopt);  // it is still starting
  agent->notice_deaths();
  armed_crash_ = armed_crash;
}

void Machine::kill_agent() {
  if (!agent) return;
  world_.trace("{}'s agent dies", name);
  process.kill();
  world_.network.close_all(node);
  for (Guest& guest : every_guest_) guest.on_fault = nullptr;
  agent.reset();
}

void Machine::swap_disk(Disk disk) {
  if (disk == Disk::kKept) return;
  world_.trials.on_disk_lost(*this);
  outcomes.clear();
  closed = false;
  closed_by = {};
  if (disk == Disk::kEmpty || every_outcome_.empty()) return;
  world_.reach("old disk repeated outcomes");
  const size_t first = world_.random.below(every_outcome_.size());
  const size_t last = std::min(first + world_.random.below(3), every_outcome_.size() - 1);
  for (size_t i = first; i <= last; ++i) outcomes[every_outcome_[i].id()] = every_outcome_[i];
}

Guest& Machine::make_guest(const wire::VmSpec& spec, uint64_t generation) {
  return every_guest_.emplace_back(world_, world_.checker, node, spec, generation);
}

void Machine::kill_guest(Guest& guest) {
  if (!guest.process.alive()) return;
  world_.trace("{} is killed", guest.name());
  guest.process.kill();
  guest.has_image() ? world_.reach("image outlived its process") : world_.checker.on_killed(guest);
  if (agent) process.after(world_.random.up_to(2ms), [this, &guest] { agent->on_exit(guest); });
}

void Machine::remove_image(Guest& guest) {
  if (!std::exchange(guest.is_in_folder, false)) return;
  pages_being_freed += guest.spec.pages();
  world_.scheduler.after(world_.random.scale(1ms, 2s),
                         [this, &guest] { pages_being_freed -= guest.spec.pages(); });
}

void Machine::ask(Guest& guest, uint64_t connection, const wire::GuestCommand& command,
                  Guest::OnStatus then) {
  guest.receive(connection, command,
                [this, life = process.life(), then = std::move(then)](wire::GuestStatus status) {
                  if (process.life() != life) return;
                  process.after(50us, [then, status = std::move(status)] { then(status); });
                });
}

void Machine::save(const wire::Outcome& outcome) {
  outcomes[outcome.id()] = outcome;
  every_outcome_.push_back(outcome);
}

std::vector<wire::Outcome> Machine::saved_outcomes() const {
  std::vector<wire::Outcome> saved;
  for (const auto& [id, outcome] : outcomes) saved.push_back(outcome);
  return saved;
}

// An agent that is still starting can't be killed.
void Machine::record(const Task& change) {
  if (agent) may_crash(CrashPoint::kHostWork);
  change();
  if (agent) may_crash(CrashPoint::kHostWork);
}

// A boot empties the run folder, so there is room for its first record.
bool Machine::write(const Task& change) {
  if (disk_fillers > 0 && state.incarnation() != 0) {
    world_.reach("write to a full disk");
    return false;
  }
  record(change);
  return true;
}

bool Machine::is_due_to_crash_at(CrashPoint point) {
  if (!armed_crash_ || armed_crash_->first != point || armed_crash_->second-- > 0) return false;
  armed_crash_.reset();
  switch (point) {
    case CrashPoint::kEffect:
      world_.reach("agent died between effects");
      break;
    case CrashPoint::kBytes:
      world_.reach("agent died among a page's bytes");
      break;
    case CrashPoint::kHeldBits:
      world_.reach("agent died among the held bits");
      break;
    case CrashPoint::kMapping:
      world_.reach("agent died before mapping");
      break;
    case CrashPoint::kHostWork:
      world_.reach("agent died in an order or an ending");
  }
  return true;
}

void Machine::may_crash(CrashPoint point) {
  if (is_due_to_crash_at(point)) throw Crash{this};
}

}  // namespace ferry::sim
