#pragma once

#include "core/migration/destination.h"
#include "io/memory/userfault.h"
#include "programs/agent/migration.h"

namespace ferry::agent {

// The destination's side of a running migration. A page comes from a lane, passes the install gate,
// is written to the image, and only then is mapped for the guest.
class Inbound final : public Migration, private migration::StateStore {
 public:
  // `memory` is null if the host had no room for the guest. The migration then exists only to tell
  // the source so.
  Inbound(Runtime& runtime, std::shared_ptr<const memory::ControlBlock> block,
          std::shared_ptr<memory::GuestMemory> memory, std::filesystem::path guests_folder,
          Listener listener);

  void refuse(const wire::Reason& reason) override;
  void set_bandwidth(uint32_t mbit) override;
  void on_route(const wire::Orders::Route& route) override;
  void on_guest_awaited() override;
  // Called once the guest's process has answered Attach. It is sent no command before that.
  // There may be no `faults` for an adopted guest that has hung or died, unless it has started.
  // serve() then gets them if it answers.
  void on_attached(std::shared_ptr<GuestLink> link, std::optional<memory::Userfault> faults);
  void serve(memory::Userfault faults);
  // Stops reading the guest's page faults.
  void retire() override;

 private:
  migration::Side& side() override { return destination(); }
  migration::Record& record() override { return block_->inbound(); }
  migration::Destination& destination() {
    mutex_.assert_held();
    return *std::addressof(
        destination_);  // clang 19 forgets the assertion when a member is returned
  }
  void on_frame(migration::LaneId lane, net::Lane& connection, const wire::Frame& frame) override;
  void carry_out(const migration::Effect& effect) override;
  net::Lane::Outgoing encode(const migration::Send& send) override;
  Duration stall() const override;
  bool save_state(std::string_view state) override { return block_->save_state(state); }
  std::string_view saved_state() const override { return block_->saved_state(); }

  std::shared_ptr<Inbound> self() { return std::static_pointer_cast<Inbound>(shared_from_this()); }
  void reserve_memory();
  uint64_t pages_to_reserve(uint64_t data_pages) const;
  void promise_data(uint64_t data_pages);
  void reserve_data(uint64_t data_pages);
  void reserve(uint64_t pages, const std::function<void()>& on_reserved);
  void watch_faults();
  void read_faults();
  Duration own_stops(const memory::StallLog& log) const;
  void inherit_stop(const wire::LaneMessage::Start& start);
  void dial(migration::LaneId id, const transport::Endpoint& to);
  bool only_asks();
  bool wants(migration::LaneId id);
  void on_dialed(migration::LaneId id, const std::shared_ptr<net::Lane>& lane);

  const std::shared_ptr<const memory::ControlBlock> block_;
  const std::shared_ptr<memory::GuestMemory> memory_;
  const std::filesystem::path guests_folder_;
  std::string saved_route_;  // on the host's thread
  std::optional<memory::Userfault> faults_;
  std::atomic<bool> has_faults_ = false;
  std::atomic<bool> is_released_ = false;  // or is to be, once there are faults_
  bool retired_ = false;                   // on the urgent thread
  std::atomic<Time> invited_at_;           // when we last sent something that a Start may answer
  mutable std::optional<Duration> stops_before_next_move_;  // under the lock, as stall() is
  migration::Destination destination_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::agent
