#pragma once

#include <set>

#include "agent/outbound.h"
#include "net/lane_listener.h"

namespace ferry::agent {

// Puts each incoming lane through to its migration. Thread-safe.
class Switchboard {
 public:
  explicit Switchboard(Runtime& runtime);

  Result<> listen(net::EventLoop& accept_loop);

  void add(const std::shared_ptr<Outbound>& migration);
  void remove(const MigrationId& id);
  // A farewell is evidence that the image is gone, and so never said about a VM whose process we
  // have yet to hear from, or to the control block that a kept image was committed to.
  void withhold_farewell(const VmId& vm);
  void allow_farewell(const VmId& vm);
  // `on_hello` is called, from any thread, whenever that control block dials.
  void keep_image_for(uint64_t receiver, std::function<void()> on_hello);
  void drop_image_for(uint64_t receiver);

 private:
  void on_first_frame(const std::shared_ptr<net::Lane>& lane, const wire::Frame& frame);

  Runtime& runtime_;
  net::LaneListener listener_;
  std::mutex mutex_;
  std::map<MigrationId, std::shared_ptr<Outbound>> migrations_;
  std::multiset<VmId> withheld_;
  std::map<uint64_t, std::function<void()>> kept_for_;
};

}  // namespace ferry::agent
