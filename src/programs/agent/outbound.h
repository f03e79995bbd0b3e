#pragma once

#include "core/migration/source.h"
#include "programs/agent/migration.h"
#include "programs/agent/write_watch.h"

namespace ferry::agent {

// Answers a hello from a control block that will never get an image here. On the lane's reactor.
void say_source_gone(Runtime& runtime, net::Reactor& reactor,
                     const std::shared_ptr<net::Lane>& lane, Epoch epoch);

// A source at work.
class Outbound final : public Migration {
 public:
  Outbound(Runtime& runtime, std::shared_ptr<memory::GuestMemory> memory,
           std::shared_ptr<GuestLink> link, Listener listener);

  // Looks the image over, which the handover waits for.
  void begin() override;
  void allow_handover() override;
  // On the lane's present reactor. If the migration ends meanwhile, the lane gets no answer.
  void take_lane(const std::shared_ptr<net::Lane>& lane, Epoch epoch, const wire::Hello& hello);

 private:
  migration::Side& side() override { return core_; }
  void on_frame(migration::LaneId lane, net::Lane& connection, const wire::Frame& frame) override;
  void carry_out(const migration::Effect& /*effect*/) override {}
  net::Lane::Outgoing encode(const migration::Send& send) override;

  std::shared_ptr<Outbound> self() {
    return std::static_pointer_cast<Outbound>(shared_from_this());
  }
  void greet(const std::shared_ptr<net::Lane>& lane, Epoch epoch, const wire::Hello& hello);
  void survey();
  void find_busy_pages();
  bool urgent_sample_is_due();

  const std::shared_ptr<memory::GuestMemory> memory_;
  migration::Source core_;
  Time urgent_sampled_at_;                   // only on the urgent thread
  bool allowed_ = false;                     // on the host's thread
  std::shared_ptr<WriteWatch> write_watch_;  // on the chores thread
};

}  // namespace ferry::agent
