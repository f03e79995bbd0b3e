#include "tests/sim/guest_link.h"

namespace ferry::sim {

GuestLink::GuestLink(Stage& stage, Machine& machine, Guest& guest, uint64_t connection,
                     wire::GuestStatus status)
    : stage_(stage),
      machine_(machine),
      guest_(guest),
      supervisor_(guest.block.inbound, guest.block.outbound, std::move(status)),
      connection_(connection) {}

void GuestLink::open() {
  guest_.hang_up = [&machine = machine_, weak = weak_from_this()] {
    machine.process.after(50us, [weak] {
      if (const auto self = weak.lock()) self->on_hang_up();
    });
  };
  work();
}

void GuestLink::on_hang_up() {
  if (std::exchange(connection_, 0) == 0) return;
  stage_.reach("guest's socket broken");
  supervisor_.on_disconnected("its socket closed");
  work();
}

void GuestLink::ask(migration::AskGuest request, host::Supervisor::Reply reply) {
  supervisor_.ask(std::move(request), std::move(reply));
  work();
}

void GuestLink::check_records() {
  if (records_.take_change()) work();
}

void GuestLink::tick() {
  supervisor_.tick();
  if (supervisor_.wants_freeze()) {
    guest_.stop_by_itself();
    supervisor_.on_frozen();
  }
  work();
}

void GuestLink::work() {
  host::Supervisor::Work next = supervisor_.poll();
  for (auto& reply : next.replies) machine_.process.after(0ns, std::move(reply));
  if (next.command) send(*next.command);
  if (!next.connect) return;
  connection_ = guest_.connect();
  supervisor_.on_connected();
  work();
}

void GuestLink::send(const wire::GuestCommand& command) {
  if (stage_.tracing && !command.has_query()) {
    stage_.trace("    {} is told {}", guest_.name(), command.ShortDebugString());
  }
  machine_.ask(guest_, connection_, command,
               [weak = weak_from_this(), sent_on = connection_](wire::GuestStatus status) {
                 const auto self = weak.lock();
                 if (!self || self->connection_ != sent_on) return;
                 FERRY_CHECK(self->supervisor_.on_status(std::move(status)));
                 self->work();
               });
}

}  // namespace ferry::sim
