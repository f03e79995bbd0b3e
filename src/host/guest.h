#pragma once

#include <functional>

#include "base/result.h"
#include "host/migration.h"
#include "migration/record.h"

namespace ferry::host {

// One copy of a VM on this host: its memory, its control block and its process, which all outlive
// an agent. The machine supplies what can be done to it; the Host decides what is.
class Guest {
 public:
  using Key = std::pair<VmId, Generation>;
  using OnVerified = std::function<void(wire::Outcome::Result, std::string reason)>;

  virtual ~Guest() = default;

  const wire::VmSpec& spec() const { return spec_; }
  Generation generation() const { return generation_; }
  Key key() const { return {VmId(spec_.vm()), generation_}; }
  wire::GuestReport::State state() const;
  // Adds the lock that it waits under and the proofs that it carries to a report that has its
  // state.
  void report_proofs(wire::GuestReport& report) const;
  // The Host has taken it in, and has not let go of it.
  bool is_ours() const { return ours_; }

 protected:
  Guest(wire::VmSpec spec, Generation generation)
      : spec_(std::move(spec)), generation_(generation) {}

  // Its control block. That of a guest that was found can't be had until it has answered.
  virtual migration::DestinationRecord& inbound_record() const = 0;
  virtual migration::SourceRecord& outbound_record() const = 0;
  // Forgets which pages an earlier destination was given warm copies of.
  virtual void clear_copied() = 0;

  // Starts its process, whose end brings Host::on_exit(). An empty workload makes it incoming.
  virtual Result<> launch(const std::string& workload) = 0;
  // Brings Host::on_attached() or Host::on_unreachable(). From the former on, a Supervisor keeps
  // the process doing what the control block says.
  virtual void attach() = 0;
  // Gives the Supervisor its tick.
  virtual void supervise() = 0;
  virtual wire::GuestCondition condition() const = 0;
  // Checks its memory, and answers later.
  virtual Result<> verify(OnVerified on_verified) = 0;
  virtual void kill() = 0;
  // The outcome that an agent is to report if it finds the process gone.
  [[nodiscard]] virtual bool save_epitaph(const wire::Outcome& epitaph) = 0;
  virtual void erase_epitaph() = 0;
  // No later agent is to find it.
  virtual void erase() = 0;

  // Each takes up the migration that the control block tells of, in whatever phase.
  virtual MigrationPtr make_outbound() = 0;
  virtual MigrationPtr make_inbound() = 0;
  // Once it has answered. The destination asks nothing of its guest before this.
  virtual void introduce_to(Migration& inbound) = 0;

 private:
  friend class Host;

  void replace_epitaph(const wire::Outcome& epitaph);

  const wire::VmSpec spec_;
  const Generation generation_;
  std::string arrived_by_;  // the migration that made this copy, if one did
  wire::Outcome epitaph_;
  wire::GuestCondition noted_condition_;
  bool ours_ = false;
  bool unheard_ = false;  // found, and yet to hand back its control block
  bool attached_ = false;
  bool verifying_ = false;
  bool kept_ = false;
  MigrationPtr inbound_;
  MigrationPtr outbound_;
};

using GuestPtr = std::shared_ptr<Guest>;

}  // namespace ferry::host
