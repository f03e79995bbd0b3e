#pragma once

#include "core/host/guest.h"
#include "tests/sim/guest_link.h"

namespace ferry::sim {

// An agent's handle on a model guest.
class Tenant final : public host::Guest, public std::enable_shared_from_this<Tenant> {
 public:
  Tenant(World& world, Machine& machine, sim::Guest& guest, bool found);

  bool is(const sim::Guest& guest) const { return &guest == &guest_; }

 private:
  migration::DestinationRecord& inbound_record() const override { return guest_.block.inbound; }
  migration::SourceRecord& outbound_record() const override { return guest_.block.outbound; }
  void clear_copied() override;
  bool open_image() override;
  Result<> launch() override;
  void attach() override;
  void supervise() override;
  wire::GuestCondition supervised_condition() const override;
  Result<> verify(OnVerified) override { return fail("the checker checks every access"); }
  void kill() override;
  bool save_tombstone(const wire::Outcome& tombstone) override;
  void erase_tombstone() override;
  void erase() override;
  host::MigrationPtr make_outbound() override;
  host::MigrationPtr make_inbound() override;
  void introduce_to(host::Migration& inbound) override;

  void note_what_was_found();

  World& world_;
  Machine& machine_;
  sim::Guest& guest_;
  const bool found_;
  std::shared_ptr<GuestLink> link_;  // once it has attached
};

}  // namespace ferry::sim
