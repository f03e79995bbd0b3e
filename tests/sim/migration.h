// The real Source and Destination, with their effects carried out on the fake network and guests.
#pragma once

#include "core/host/migration.h"
#include "core/migration/destination.h"
#include "core/migration/source.h"
#include "tests/sim/guest_link.h"

namespace ferry::sim {

std::string describe(std::string_view event, const LogFields& fields);

class Migration : public host::Migration {
 public:
  virtual migration::Side& side() = 0;
  // Gives the side one input and carries out the effects, unless it has ended.
  void step(const std::function<void(Time)>& input = [](Time) {});
  wire::MigrationReport report() override;
  void on_verdict(const wire::Orders::Verdict& verdict) override;
  void on_guest_died() override;

  std::shared_ptr<GuestLink> link;  // a destination has none until its guest has attached

 protected:
  Migration(World& world, Machine& machine, migration::Record& record, wire::Role role);

  virtual void check() = 0;
  virtual void carry_out(migration::Effect& effect) = 0;
  virtual void on_parcel(migration::LaneId lane, Socket& socket, Parcel& parcel) = 0;
  virtual void fill(Parcel& parcel, const migration::Send& send) = 0;

  // A lane's frames are handed in even once it is fenced, since the side itself must reject them.
  void listen(migration::LaneId lane, Socket& socket);
  // Hands in a frame, and demands that it be counted if it is stale. True if it was.
  bool admit(migration::LaneId lane, const Socket& socket, const std::function<void(Time)>& input);

  World& world_;
  Machine& machine_;
  std::map<migration::LaneId, Socket*> lanes_;

 private:
  void perform(migration::Effect& effect);
  void receive(migration::LaneId lane, Socket& socket, Parcel& parcel);
  void ask_guest(migration::AskGuest& request);
  void transmit(migration::Send& send);
  void start_disk_job(const migration::DiskJob& job);
  void finish(const wire::Outcome& outcome);
  void set_alarm(Time now);

  migration::Record& record_;
  Time alarm_at_ = Time::max();
  std::optional<wire::MigrationReport> last_report_;
};

void say_source_gone(Socket& socket, Epoch epoch);

class Outbound final : public Migration {
 public:
  Outbound(World& world, Machine& machine, Guest& guest);

  migration::Source& side() override { return core_; }
  void begin() override;
  void allow_handover() override;
  void on_process_ended() override;
  void hold_handover(bool held) override;
  void hand_over_by(Time deadline, bool is_urgent) override;
  void set_precedence(wire::Orders::Migrate::Precedence precedence) override;
  void greet(Socket& socket, const wire::Frame& hello);

 private:
  void check() override;
  void carry_out(migration::Effect& effect) override;
  void read(migration::Reading reading);
  void on_parcel(migration::LaneId lane, Socket& socket, Parcel& parcel) override;
  void fill(Parcel& parcel, const migration::Send& send) override;

  Guest& guest_;
  migration::Source core_;
  migration::SourcePhase last_phase_;
  // Since the guest last ran: the stamp of the first ping, and the lane that has answered one.
  std::optional<uint64_t> pinged_at_ns_;
  std::optional<migration::LaneId> proved_lane_;
  uint64_t missing_after_map_part_ = 0;
  bool has_sent_residue_ = false;  // since the guest last ran
};

class Inbound final : public Migration {
 public:
  Inbound(World& world, Machine& machine, Guest& guest);

  migration::Destination& side() override { return core_; }
  void refuse(const wire::Reason& reason) override;
  void set_bandwidth(uint32_t mbit) override;
  void on_route(const wire::Orders::Route& route) override;
  void on_attached();
  // Sends one of its earlier hellos again, on a connection that then goes quiet.
  void replay_hello();

 private:
  void check() override;
  void carry_out(migration::Effect& effect) override;
  void on_parcel(migration::LaneId lane, Socket& socket, Parcel& parcel) override;
  void fill(Parcel& parcel, const migration::Send& send) override;

  Machine& source();
  void dial(migration::LaneId lane, const transport::Endpoint& to);
  bool reaches_source(const transport::Endpoint& to, transport::Path path);
  bool is_let_through(const transport::Endpoint& to);
  void write(const migration::Install& install, const std::vector<Contents>& payload, Epoch epoch);
  void tear(migration::LaneId lane, const migration::Install& install);
  void commit(const migration::Install& install);
  void demand_wakes();

  Guest& guest_;
  ControlBlock& block_;
  migration::Destination core_;
  bool attached_ = false;
  std::vector<Parcel> hellos_;
};

}  // namespace ferry::sim
