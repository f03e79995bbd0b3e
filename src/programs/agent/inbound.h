#pragma once

#include "core/migration/destination.h"
#include "io/memory/userfault.h"
#include "programs/agent/migration.h"

namespace ferry::agent {

// A destination at work. A page travels from a lane, through the gate, to the guest.
class Inbound final : public Migration {
 public:
  // `memory` is null if there was no room for it; the block then only carries the refusal.
  Inbound(Runtime& runtime, std::shared_ptr<const memory::ControlBlock> block,
          std::shared_ptr<memory::GuestMemory> memory, Listener listener);

  void refuse(const std::string& reason) override;
  void set_bandwidth(uint32_t mbit) override;
  void on_route(const wire::Orders::Route& route) override;
  // The guest has answered. Nothing is asked of it before this.
  void on_attached(std::shared_ptr<GuestLink> link, memory::Userfault faults);
  // Stops reading its faults.
  void retire() override;

 private:
  migration::Side& side() override { return core_; }
  void on_frame(migration::LaneId lane, net::Lane& connection, const wire::Frame& frame) override;
  void carry_out(const migration::Effect& effect) override;

  std::shared_ptr<Inbound> self() { return std::static_pointer_cast<Inbound>(shared_from_this()); }
  void reserve_memory();
  void read_faults();
  void dial(migration::LaneId id, const migration::Endpoint& to);
  bool wants(migration::LaneId id);
  void on_dialed(migration::LaneId id, const std::shared_ptr<net::Lane>& lane);

  const std::shared_ptr<const memory::ControlBlock> block_;
  const std::shared_ptr<memory::GuestMemory> memory_;
  std::optional<memory::Userfault> faults_;
  migration::Destination core_;
};

}  // namespace ferry::agent
