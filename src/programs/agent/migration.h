#pragma once

#include <map>
#include <mutex>

#include "core/host/migration.h"
#include "core/migration/side.h"
#include "io/memory/guest_memory.h"
#include "io/net/lane.h"
#include "programs/agent/guest_link.h"
#include "programs/agent/runtime.h"

namespace ferry::agent {

// One side of a migration at work: the protocol's core under a lock, its lanes on their threads,
// and its effects carried out. Public calls are thread-safe, and do nothing once it has ended.
class Migration : public host::Migration, public std::enable_shared_from_this<Migration> {
 public:
  // Called from any thread.
  struct Listener {
    std::function<void()> on_change;
    std::function<void(wire::Outcome)> on_end;
    std::function<void(wire::Outcome)> on_orphaned;
    std::function<void(std::shared_ptr<Migration>, migration::HoldPoint)> on_hold;
  };

  void poll();
  void on_verdict(const wire::Orders::Verdict& verdict) override;
  void on_guest_died() override;
  void release(migration::HoldPoint point);
  wire::MigrationReport report() override;

 protected:
  Migration(Runtime& runtime, wire::MigrationSpec spec, wire::Role role, Listener listener);

  virtual migration::Side& side() = 0;
  virtual void on_frame(migration::LaneId lane, net::Lane& connection,
                        const wire::Frame& frame) = 0;
  // Outside the lock: the other effects that only this side has.
  virtual void carry_out(const migration::Effect& effect) = 0;
  virtual net::Lane::Outgoing encode(const migration::Send& send);

  // Gives the core one input and carries out what follows. False if the migration had ended.
  bool step(const std::function<void(Time)>& input);
  // Inside a step, on the lane's reactor: the lane now serves this migration.
  void add_lane(migration::LaneId id, const std::shared_ptr<net::Lane>& lane);
  // On the lane's reactor: its frames are rejected and counted from now on.
  void drain_fenced(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane,
                    bool hang_up = true);
  net::Reactor& reactor_for(uint32_t lane) const;
  std::unique_lock<std::mutex> lock();

  Runtime& runtime_;
  // Under the lock. A destination has none until its guest has attached.
  std::shared_ptr<GuestLink> link_;

 private:
  using DeferredAction = std::function<void()>;

  // Under the lock: turns an effect into what is to be done once it is released.
  void plan(migration::Effect& effect, std::vector<DeferredAction>& deferred);
  void ask_guest(migration::AskGuest& request);
  void plan_promotion(const migration::PromoteProbe& promotion,
                      std::vector<DeferredAction>& deferred);
  void listen(migration::LaneId id, const std::shared_ptr<net::Lane>& lane);
  void plan_send(migration::Send& send, std::vector<DeferredAction>& deferred);
  void plan_end(const wire::Outcome& outcome, std::vector<DeferredAction>& deferred);
  void write_note(const migration::Note& note);
  void plan_alarm(Time now, std::vector<DeferredAction>& deferred);
  void shun_revoked_peer();

  const Listener listener_;
  std::mutex mutex_;
  std::map<migration::LaneId, std::shared_ptr<net::Lane>> lanes_;
  std::string peer_key_;  // of the latest lane
  Time alarm_at_ = Time::max();
  std::optional<wire::MigrationReport> last_report_;
};

}  // namespace ferry::agent
