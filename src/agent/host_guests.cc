// The lives of guest processes: found, created, verified, ended.
#include <fmt/format.h>

#include "agent/host.h"
#include "base/files.h"
#include "migration/orders.h"

namespace ferry::agent {
namespace {

constexpr uint64_t kFirstGeneration = 1;

// The order of the descriptors that a guest hands over.
enum { kImage, kPageLog, kControlBlock, kUserfault };

}  // namespace

Result<> Host::adopt_guests() {
  std::error_code error;
  for (const auto& folder :
       std::filesystem::directory_iterator(runtime_.options.run_dir / "guests", error)) {
    const Result<GuestPtr> guest = Guest::find(folder);
    if (!guest) return fail(guest.error());
    if ((*guest)->process) {
      switchboard_.withhold_farewell((*guest)->key().first);
      watch(*guest);
      continue;
    }
    if (is_valid_name((*guest)->epitaph.id())) add_outcome((*guest)->epitaph);
    (*guest)->remove_folder();
  }
  if (error) return fail("can't list the guests: " + error.message());
  return {};
}

Host::GuestPtr Host::find_guest(const std::string& vm, uint64_t generation) const {
  const auto found = guests_.find({VmId(vm), Generation(generation)});
  return found == guests_.end() ? nullptr : found->second;
}

bool Host::is_ours(const GuestPtr& guest) const {
  return guest && find_guest(guest->spec.vm(), guest->generation.value) == guest;
}

Result<> Host::check_room(const wire::VmSpec& spec) const {
  if (state_.report().cordoned()) return fail("the host is cordoned");
  uint64_t free_pages = state_.report().memory_pages();
  for (const auto& [key, guest] : guests_) free_pages -= std::min(free_pages, guest->spec.pages());
  if (spec.pages() <= free_pages) return {};
  return fail(fmt::format("no room: {} MiB needed, {} free", spec.pages() * kPageBytes / kMiB,
                          free_pages * kPageBytes / kMiB));
}

// Freeing an image can take a quarter of a second for each GiB, whichever thread lets go last.
std::shared_ptr<memory::GuestMemory> Host::share(std::unique_ptr<memory::GuestMemory> memory) {
  return {memory.release(), [&chores = runtime_.chores](memory::GuestMemory* unused) {
            chores.post([unused] { delete unused; });
          }};
}

Result<std::shared_ptr<memory::GuestMemory>> Host::reserve(const wire::VmSpec& spec) {
  if (const Result<> room = check_room(spec); !room) return fail(room.error());
  auto memory = memory::GuestMemory::create(spec, runtime_.options.huge_dir);
  if (!memory) return fail(memory.error());
  return share(std::move(*memory));
}

void Host::create(const wire::Orders::Create& order) {
  const std::string& vm = order.spec().vm();
  if (const Result<> valid = migration::check_spec(order.spec()); !valid) {
    return refuse_order(valid.error());
  }
  const auto has_vm = [&](const auto& entry) { return entry.first.first.value == vm; };
  const auto ended_vm = [&](const auto& entry) { return entry.second.vm() == vm; };
  if (std::ranges::any_of(guests_, has_vm) ||
      std::ranges::any_of(outcomes_.unacknowledged(), ended_vm)) {
    return;
  }

  const auto memory = reserve(order.spec());
  const std::string workload = order.workload().empty() ? "{}" : order.workload();
  const Result<GuestPtr> guest =
      memory ? Guest::spawn(runtime_, order.spec(), Generation(kFirstGeneration), workload, *memory)
             : fail(memory.error());
  if (guest) {
    (*guest)->set_epitaph(runtime_, nullptr);
    return watch(*guest);
  }
  wire::Outcome outcome;
  outcome.set_id(fmt::format("died-{:x}", random_name()));
  outcome.set_result(wire::Outcome::DIED);
  outcome.set_vm(vm);
  outcome.set_generation(kFirstGeneration);
  outcome.set_reason(guest.error());
  add_outcome(outcome);
}

void Host::watch(const GuestPtr& guest) {
  guests_[guest->key()] = guest;
  report_soon();
  runtime_.host.watch(guest->process->fd(), EPOLLIN, [this, guest] { on_exit(guest); });
  attach(guest);
}

void Host::attach(const GuestPtr& guest) {
  const std::weak_ptr<Guest> weak = guest;
  if (!guest->link) {
    Result<Fd> socket = guest->connect();
    if (!socket) return on_unreachable(weak, socket.error(), false);
    guest->link = GuestLink::open(runtime_, std::move(*socket), [this, weak](std::string reason) {
      on_unreachable(weak, std::move(reason), true);
    });
  }
  guest->link->attach([this, weak](const wire::GuestStatus& status, std::vector<Fd> fds) {
    runtime_.host.post([=, this, fds = std::make_shared<std::vector<Fd>>(std::move(fds))] {
      if (!is_ours(weak.lock())) return;
      if (const Result<> attached = on_attached(weak.lock(), status, *fds); !attached) {
        runtime_.counters.add(Counter::kBadGuestMessages);
        on_unreachable(weak, attached.error(), false);
      }
      report_soon();
    });
  });
}

// A guest that can't be talked to can't be moved or stopped; but its memory is its owner's, so it
// is left running. The wait lets a death be seen for what it is. Thread-safe.
void Host::on_unreachable(std::weak_ptr<Guest> weak, std::string reason, bool hung_up) {
  runtime_.host.after(1s, [this, weak = std::move(weak), reason = std::move(reason), hung_up] {
    const GuestPtr guest = weak.lock();
    if (!is_ours(guest)) return;
    log_error("guest_unreachable", {{"vm", guest->spec.vm()}, {"reason", reason}});
    guest->attached = false;
    if (guest->inbound) return guest->inbound->refuse(reason);
    if (guest->outbound || guest->kept) return;
    if (hung_up) guest->link.reset();
    attach(guest);  // we may only have been short of descriptors
  });
}

Result<> Host::on_attached(const GuestPtr& guest, const wire::GuestStatus& status,
                           std::vector<Fd>& fds) {
  if (fds.size() <= kControlBlock) return fail("the guest handed over too few descriptors");
  const bool found = guest->memory == nullptr;
  std::shared_ptr<memory::GuestMemory> memory = guest->memory;
  if (found) {
    auto adopted = memory::GuestMemory::adopt(guest->spec, std::move(fds[kImage]),
                                              std::move(fds[kPageLog]), fds[kControlBlock].get());
    if (!adopted) return fail(adopted.error());
    memory = share(std::move(*adopted));
  }
  const memory::ControlBlock& block = memory->control_block();
  const bool incoming = block.inbound().phase != migration::DestinationPhase::kNone;
  if (incoming &&
      (fds.size() <= kUserfault || !memory::Userfault::is_genuine(fds[kUserfault].get()))) {
    return fail("the guest has no userfaultfd");
  }

  guest->memory = memory;
  guest->attached = true;
  if (incoming) {
    if (found) guest->inbound = begin_inbound({memory, &block}, memory);
    guest->inbound->on_attached(
        guest->link, {std::move(fds[kUserfault]), status.image_address(), guest->spec.pages()});
  }
  if (block.outbound().phase != migration::SourcePhase::kNone) begin_outbound(guest);
  if (found) switchboard_.allow_farewell(guest->key().first);
  return {};
}

// A guest that is frozen or idle would never notice, and its migration would never end.
void Host::end_vandals() {
  for (const auto& [key, guest] : guests_) {
    if (guest->vandal || !guest->memory || !guest->memory->image().truncated()) continue;
    guest->vandal = true;
    runtime_.counters.add(Counter::kDamagedImages);
    guest->process->kill();
  }
}

void Host::on_exit(const GuestPtr& guest) {
  runtime_.host.forget(guest->process->fd());
  guest->process->reap();
  if (!is_ours(guest)) return;
  const std::string cause = guest->cause_of_death();
  log_warning("guest_died", {{"vm", guest->spec.vm()}, {"reason", cause}});

  // A migration that has ended, but whose outcome we have yet to take, gets no say.
  const wire::GuestReport::State state = guest->state();
  const bool had_all = state == wire::GuestReport::RUNNING || state == wire::GuestReport::BOOTING;
  if (guest->inbound) guest->inbound->refuse(cause);
  if (guest->inbound) guest->inbound->on_guest_died();
  if (guest->outbound) guest->outbound->on_guest_died();
  if (had_all || (!guest->inbound && !guest->outbound)) {
    if (guest->memory) guest->set_epitaph(runtime_, nullptr);
    guest->epitaph.set_reason(cause);
    if (is_valid_name(guest->epitaph.id())) add_outcome(guest->epitaph);
  }
  let_go(guest);
}

// If we die between these steps, the next agent reports the same outcome.
void Host::destroy(const GuestPtr& guest, const wire::Outcome& epitaph) {
  runtime_.save(guest->folder / "epitaph", epitaph);
  guest->process->kill();
  if (guest->inbound) guest->inbound->on_guest_died();
  if (guest->outbound) guest->outbound->on_guest_died();
  let_go(guest);
}

void Host::let_go(const GuestPtr& guest) {
  if (!guest->memory) switchboard_.allow_farewell(guest->key().first);
  if (guest->kept) switchboard_.drop_image_for(guest->memory->control_block().outbound().receiver);
  guest->remove_folder();
  guests_.erase(guest->key());
  report_soon();
}

void Host::remove(const wire::Orders::Delete& order) {
  const GuestPtr guest = find_guest(order.vm(), order.generation());
  if (!guest) return;
  const wire::GuestReport::State state = guest->state();
  if (!guest->memory || state == wire::GuestReport::FROZEN) {
    return refuse_order("an image that a destination may need can't be deleted");
  }
  log_info("guest_deleted", {{"vm", order.vm()}});
  destroy(guest, {});
}

void Host::verify(const wire::Orders::Verify& order) {
  if (!is_valid_name(order.id())) return refuse_order("a verification's id is not valid");
  if (outcomes_.knows(order.id()) || verifications_.contains(order.id())) return;
  wire::Outcome outcome;
  outcome.set_id(order.id());
  outcome.set_vm(order.vm());
  outcome.set_result(wire::Outcome::UNVERIFIED);

  const auto found = std::ranges::find_if(guests_, [&](const auto& entry) {
    const Guest& guest = *entry.second;
    return guest.spec.vm() == order.vm() && guest.state() == wire::GuestReport::RUNNING &&
           !guest.outbound && !guest.verifying;
  });
  const GuestPtr guest = found == guests_.end() ? nullptr : found->second;
  Result<Process> verifier = fail("it is not at rest on this host");
  if (guest) {
    const Fd output = guest->create_file("verdict");
    const auto program = runtime_.options.guest_program.parent_path() / "ferry-verify";
    verifier = Process::spawn({{program, "--socket", guest->folder / "socket"}, output.get()});
  }
  if (!verifier) {
    outcome.set_reason(verifier.error());
    return add_outcome(outcome);
  }

  outcome.set_generation(guest->generation.value);
  guest->verifying = true;
  verifications_.insert(order.id());
  const auto process = std::make_shared<Process>(std::move(*verifier));
  runtime_.host.watch(process->fd(), EPOLLIN, [this, guest, process, outcome]() mutable {
    runtime_.host.forget(process->fd());
    const int code = process->reap();
    if (code == 0) outcome.set_result(wire::Outcome::VERIFIED);
    if (code == 1) outcome.set_result(wire::Outcome::CORRUPT);
    const std::string verdict = read_file(guest->folder / "verdict").value_or("");
    outcome.set_reason(migration::printable(verdict.substr(0, verdict.find('\n'))));
    guest->verifying = false;
    verifications_.erase(outcome.id());
    add_outcome(outcome);
  });
}

}  // namespace ferry::agent
