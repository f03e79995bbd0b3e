// What a guest shares with its agent, and the migrations that use it.
#include "agent/guest.h"
#include "agent/inbound.h"
#include "agent/outbound.h"

namespace ferry::agent {
namespace {

// The order of the descriptors that a guest hands over.
enum { kImage, kPageLog, kControlBlock, kUserfault };

constexpr Duration kReserveRetryDelay = 1s;

}  // namespace

void Guest::set_memory(std::shared_ptr<memory::GuestMemory> memory) {
  memory_ = std::move(memory);
  block_ = {memory_, &memory_->control_block()};
}

void Guest::attach() {
  const std::weak_ptr<Guest> weak = weak_from_this();
  if (std::exchange(hung_up_, false)) link_.reset();
  if (!link_) {
    Result<Fd> socket = connect(folder_);
    if (!socket) return machine_.host().on_unreachable(weak, socket.error());
    const auto on_trouble = [&machine = machine_, weak](std::string reason) {
      machine.runtime().host.post([&machine, weak, reason = std::move(reason)] {
        if (const auto self = weak.lock()) self->hung_up_ = true;
        machine.host().on_unreachable(weak, reason);
      });
    };
    link_ = GuestLink::open(runtime_, std::move(*socket), on_trouble);
  }
  link_->attach([&runtime = runtime_, weak](const wire::GuestStatus& status, std::vector<Fd> fds) {
    runtime.host.post([weak, status, fds = std::make_shared<std::vector<Fd>>(std::move(fds))] {
      if (const auto self = weak.lock()) self->on_answer(status, *fds);
    });
  });
}

void Guest::on_answer(const wire::GuestStatus& status, std::vector<Fd>& fds) {
  if (!is_ours()) return;
  const Result<> taken = take_descriptors(status, fds);
  if (taken) return machine_.host().on_attached(shared_from_this());
  runtime_.counters.add(Counter::kBadGuestMessages);
  machine_.host().on_unreachable(weak_from_this(), taken.error());
}

Result<> Guest::take_descriptors(const wire::GuestStatus& status, std::vector<Fd>& fds) {
  if (fds.size() <= kControlBlock) return fail("the guest handed over too few descriptors");
  std::shared_ptr<memory::GuestMemory> memory = memory_;
  if (!memory) {
    auto adopted = memory::GuestMemory::adopt(spec(), std::move(fds[kImage]),
                                              std::move(fds[kPageLog]), fds[kControlBlock].get());
    if (!adopted) return fail(adopted.error());
    memory = machine_.share(std::move(*adopted));
  }
  if (memory->control_block().inbound().phase != migration::DestinationPhase::kNone) {
    if (fds.size() <= kUserfault || !memory::Userfault::is_genuine(fds[kUserfault].get())) {
      return fail("the guest has no userfaultfd");
    }
    faults_.emplace(std::move(fds[kUserfault]), status.image_address(), spec().pages());
  }
  set_memory(std::move(memory));
  return {};
}

void Guest::inspect() {
  if (!memory_) return;
  memory_->watch(net::now());
  if (state() == wire::GuestReport::RUNNING) reserve_holes();
  // A guest that is frozen or idle would never notice, and its migration would never end.
  if (vandal_ || !memory_->image().truncated()) return;
  vandal_ = true;
  runtime_.counters.add(Counter::kDamagedImages);
  kill();
}

// A guest that touched a hole while the tmpfs was full would die of it.
void Guest::reserve_holes() {
  if (std::exchange(reserved_, true)) return;
  runtime_.chores.post([&host = runtime_.host, memory = memory_, weak = weak_from_this()] {
    if (memory->image().reserve()) return;
    host.after(kReserveRetryDelay, [weak] {
      if (const auto self = weak.lock()) self->reserved_ = false;
    });
  });
}

void Guest::clear_copied() {
  migration::PageSet copied = block_->copied();
  for (const migration::PageRange& range : copied.present(copied.all())) copied.erase(range);
}

host::MigrationPtr Guest::make_outbound() {
  if (outbound_record().phase == migration::SourcePhase::kOffered) memory_->image().repair();
  return std::make_shared<Outbound>(runtime_, memory_, link_, machine_.migration_listener());
}

host::MigrationPtr Guest::make_inbound() {
  return std::make_shared<Inbound>(runtime_, block_, memory_, machine_.migration_listener());
}

void Guest::introduce_to(host::Migration& inbound) {
  static_cast<Inbound&>(inbound).on_attached(link_, std::move(*faults_));
  faults_.reset();
}

}  // namespace ferry::agent
