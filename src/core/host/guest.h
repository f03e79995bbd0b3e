#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "base/result.h"
#include "core/host/migration.h"
#include "core/migration/record.h"

namespace ferry::host {

// One copy of a VM on this host: its memory, its control block and its process, which all outlive
// an agent. The machine supplies what can be done to it; the Host decides what is.
//
// Its control block says who owns the VM. Its stage says how far this agent has got with it:
//
//     kNew ──▶ kFound ────┬──▶ kAttached ◀──▶ kVerifying
//       └────▶ kLaunched ─┘        ▲
//                                  └───────▶ kKept           and from any of them, kGone
class Guest {
 public:
  using Key = std::pair<VmId, Generation>;
  using OnVerified = std::function<void(wire::Outcome::Result, std::string reason)>;

  enum class Stage {
    kNew,       // the Host has yet to take it in
    kFound,     // an earlier agent left it, and it has yet to hand back its control block
    kLaunched,  // this agent started its process, which has yet to answer
    kAttached,
    kVerifying,
    kKept,  // committed to a destination that is said to be dead
    kGone,
  };

  virtual ~Guest() = default;

  const wire::VmSpec& spec() const { return spec_; }
  Generation generation() const { return generation_; }
  Key key() const { return {VmId(spec_.vm()), generation_}; }
  Stage stage() const { return stage_; }
  bool is_ours() const { return stage_ != Stage::kNew && stage_ != Stage::kGone; }
  // It has all of its pages, and is neither leaving nor being verified.
  bool is_at_rest() const;
  wire::GuestReport::State state() const;
  wire::GuestReport report() const;

  // Only along the arrows above.
  void enter(Stage next);

  // The migrations at work on it. One may bring it here while the next takes it away.
  const MigrationPtr& inbound() const { return inbound_; }
  const MigrationPtr& outbound() const { return outbound_; }
  // Each takes up the migration that the control block tells of, in whatever phase.
  const MigrationPtr& begin_inbound();
  const MigrationPtr& begin_outbound();
  // False if that migration was not one of its own.
  bool end_migration(const MigrationPtr& migration);

  // The outcome that an agent is to report if it finds the process gone.
  const wire::Outcome& tombstone() const { return tombstone_; }
  void inherit_tombstone(wire::Outcome tombstone) { tombstone_ = std::move(tombstone); }
  void replace_tombstone(wire::Outcome tombstone);

  // As its Supervisor says; or unresponsive, if it was found and has not answered since.
  wire::GuestCondition condition() const;
  void tick();
  // Gives the condition that was current at the last call, if there was one.
  std::optional<wire::GuestCondition> remember(const wire::GuestCondition& condition) {
    return std::exchange(last_condition_, condition);
  }

  // The rest is the machine's to supply.

  // Its control block. That of a guest that was found can't be had until it has answered.
  virtual migration::DestinationRecord& inbound_record() const = 0;
  virtual migration::SourceRecord& outbound_record() const = 0;
  // Forgets which pages an earlier destination was given provisional copies of.
  virtual void clear_copied() = 0;

  // Starts its process, whose end brings Host::on_exit(). An empty workload makes it incoming.
  virtual Result<> launch(const std::string& workload) = 0;
  // Brings Host::on_attached() or Host::on_unreachable(). From the former on, a Supervisor keeps
  // the process doing what the control block says.
  virtual void attach() = 0;
  // Checks its memory, and answers later.
  virtual Result<> verify(OnVerified on_verified) = 0;
  virtual void kill() = 0;
  // No later agent is to find it.
  virtual void erase() = 0;
  // Once it has answered. The destination asks nothing of its guest before this.
  virtual void introduce_to(Migration& inbound) = 0;

 protected:
  Guest(wire::VmSpec spec, Generation generation)
      : spec_(std::move(spec)), generation_(generation) {}

  [[nodiscard]] virtual bool save_tombstone(const wire::Outcome& tombstone) = 0;
  virtual void erase_tombstone() = 0;
  // Its Supervisor's tick and verdict, once it has attached.
  virtual void supervise() = 0;
  virtual wire::GuestCondition supervised_condition() const = 0;
  virtual MigrationPtr make_outbound() = 0;
  virtual MigrationPtr make_inbound() = 0;

 private:
  const wire::VmSpec spec_;
  const Generation generation_;
  Stage stage_ = Stage::kNew;
  uint32_t ticks_unheard_ = 0;  // in kFound
  std::string arrived_by_;      // the migration that made this copy, if one did
  wire::Outcome tombstone_;
  std::optional<wire::GuestCondition> last_condition_;
  MigrationPtr inbound_;
  MigrationPtr outbound_;
};

using GuestPtr = std::shared_ptr<Guest>;

}  // namespace ferry::host
