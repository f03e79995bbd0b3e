// What differs for a domain that was enrolled as it ran. Its QEMU does not end with its process, so
// the guest lives for as long as that QEMU does, and a process that has ended is replaced. If
// QEMU has ended unseen, one last process asks libvirt why.
//
// A QEMU that Ferry started outlives its process too, while that says so (qemu/started/survival.h).
#include <csignal>

#include "programs/agent/guest.h"
#include "programs/agent/guest_folder.h"
#include "programs/qemu/links/survivor.h"
#include "wire/census.h"

namespace ferry::agent {
namespace {

constexpr Duration kRevivalDelay = 100ms;
constexpr Duration kDelayAfterFailedRevival = 1s;

// For a VM whose QEMU is gone. A process that has seen it die has written why, and a move reports
// for itself. Otherwise only libvirt knows whether it was shut down.
bool has_ended_unseen(const std::filesystem::path& folder, const memory::ControlBlock& block) {
  return block.outbound().phase == migration::SourcePhase::kNone &&
         read_plain_file(folder / "output").empty();
}

pid_t survivor_in(const std::filesystem::path& folder) {
  const auto noted =
      qemu::parse_survivor<qemu::Survivor>(read_plain_file(folder / qemu::kSurvivorFile));
  return noted && noted->lives() ? static_cast<pid_t>(noted->pid) : 0;
}

// Null for a VM whose QEMU has ended with its process.
Result<ImageFolder::Memory> open_memory(const ImageFolder& images,
                                        const std::filesystem::path& folder,
                                        const wire::VmSpec& spec) {
  if (survivor_in(folder) != 0) return images.open_running(folder.filename(), spec);
  return images.open_foreign(folder.filename(), spec);
}

}  // namespace

Result<std::shared_ptr<Guest>> Guest::find_enrolled(Machine& machine,
                                                    const std::filesystem::path& folder) {
  const wire::Report saved = read_identity(folder);
  if (saved.guests().empty() || !saved.guests(0).spec().has_machine()) return nullptr;
  const wire::GuestReport& identity = saved.guests(0);
  auto memory = open_memory(machine.images(), folder, identity.spec());
  if (!memory) return fail(memory.error());
  if (!*memory) return nullptr;
  const auto* ram = (*memory)->image().foreign();
  if (ram != nullptr && ram->is_gone() && !has_ended_unseen(folder, (*memory)->control_block())) {
    return nullptr;
  }
  auto guest = std::make_shared<Guest>(machine, identity.spec(), Generation(identity.generation()),
                                       machine.images().charge(identity.spec().pages()));
  guest->set_memory(std::move(*memory));
  guest->restore_seating(identity.pins());
  guest->revive_after(0s);
  return guest;
}

const memory::ForeignRam* Guest::foreign_ram() const {
  return memory_ ? memory_->image().foreign() : nullptr;
}

bool Guest::is_enrolled_as_it_runs() const {
  if (foreign_ram() != nullptr) return true;
  if (!spec().has_machine() || inbound()) return false;
  return wire::is_running_domain_workload(
      workload().empty() ? read_plain_file(folder_ / "domain.xml") : workload());
}

void Guest::on_process_end() {
  if (stage() == Stage::kFound && !memory_ && spec().has_machine()) {
    auto memory = open_memory(machine_.images(), folder_, spec());
    if (!memory) {
      return runtime_.host.after(kDelayAfterFailedRevival,
                                 [self = shared_from_this()] { self->on_process_end(); });
    }
    if (*memory) set_memory(std::move(*memory));
  }
  if (!outlives_its_process()) return machine_.host().on_exit(shared_from_this(), cause_of_death());
  log_warning("guest_process_replaced",
              {{"vm", wire::name_of(spec())}, {"reason", cause_of_death()}});
  const bool failed = net::now() < revived_at_ + kDelayAfterFailedRevival;
  revive_after(failed ? kDelayAfterFailedRevival : kRevivalDelay);
}

bool Guest::outlives_its_process() const {
  if (!is_ours() || truncated_ || memory_ == nullptr || is_released(folder_)) return false;
  if (foreign_ram() == nullptr) return surviving_qemu() != 0;
  return !foreign_ram()->is_gone() ||
         (!has_had_last_process_ && !delete_by() && !tombstone().id().empty() &&
          !tombstone().shut_down() && has_ended_unseen(folder_, *block_));
}

void Guest::revive_after(Duration delay) {
  runtime_.host.after(delay, [this, self = shared_from_this()] {
    if (!outlives_its_process()) return on_process_end();
    revived_at_ = net::now();
    const memory::ForeignRam* ram = foreign_ram();
    has_had_last_process_ = ram != nullptr && ram->is_gone();
    // Its notes have the rest.
    set_workload(ram != nullptr ? wire::running_domain_workload(false)
                                : std::string(qemu::kSurvivorsWorkload));
    if (!launch()) return revive_after(kDelayAfterFailedRevival);
    attach();
  });
}

pid_t Guest::surviving_qemu() const { return spec().has_machine() ? survivor_in(folder_) : 0; }

bool Guest::takes_over_a_qemu() const { return workload() == qemu::kSurvivorsWorkload; }

void Guest::kill_surviving_qemu() {
  const pid_t pid = surviving_qemu();
  if (pid == 0) return;
  std::vector<Process> killed;
  if (auto found = Process::find(pid); found && *found) killed.push_back(std::move(**found));
  machine_.await_ends(std::move(killed));
  ::kill(pid, SIGKILL);
}

bool Guest::has_lost_foreign_ram() const {
  return foreign_ram() != nullptr && is_handed_over() && foreign_ram()->is_gone();
}

// Damage to Ferry's own files is no reason to end a VM that is whole without them.
void Guest::kill_foreign_qemu() {
  const memory::ForeignRam* ram = foreign_ram();
  if (ram == nullptr || ram->is_gone() || (truncated_ && !is_handed_over())) return;
  std::vector<Process> killed;
  if (auto qemu = Process::find(static_cast<pid_t>(ram->layout().pid)); qemu && *qemu) {
    killed.push_back(std::move(**qemu));
  }
  machine_.await_ends(std::move(killed));
  ram->kill();
}

}  // namespace ferry::agent
