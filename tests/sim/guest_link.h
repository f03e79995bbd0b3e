#pragma once

#include "core/host/supervisor.h"
#include "tests/sim/machine.h"

namespace ferry::sim {

// The shipped Supervisor, on a fake socket to a model guest.
class GuestLink : public std::enable_shared_from_this<GuestLink> {
 public:
  GuestLink(Stage& stage, Machine& machine, Guest& guest, uint64_t connection,
            wire::GuestStatus status);

  void open();
  void ask(migration::AskGuest request, host::Supervisor::Reply reply);
  void check_records();
  void tick();
  wire::GuestCondition condition() const { return supervisor_.condition(); }

 private:
  void work();
  void send(const wire::GuestCommand& command);
  void on_hang_up();

  Stage& stage_;
  Machine& machine_;
  Guest& guest_;
  host::RecordWatcher records_{guest_.block.inbound, guest_.block.outbound};
  host::Supervisor supervisor_;
  uint64_t connection_;  // 0 while there is none
};

}  // namespace ferry::sim
