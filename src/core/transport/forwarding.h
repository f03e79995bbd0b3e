// What a third host decides as it forwards lanes round a cut (docs/internals/paths.md).
//
// It keeps no list of hosts or moves. Each agent has a key that only it and its leader know. With
// that the leader makes a pass, which lets one destination reach one source at one address.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"
#include "wire/lane.pb.h"

namespace ferry::transport {

constexpr size_t kForwardingKeyBytes = 32;
// A forwarded channel has one bulk lane, which can carry all that a third host should.
constexpr uint32_t kForwardedLanes = 2;

std::string make_pass(std::string_view key, std::string_view destination, std::string_view source,
                      std::string_view source_address);
Result<> check_pass(std::string_view key, std::string_view caller,
                    const wire::LaneMessage::Forward& request);

// Admits connections, and shares a rate among them. Not thread-safe.
class Forwarding {
 public:
  static constexpr size_t kMostConnections = 256;
  static constexpr size_t kMostConnectionsForEachHost = 64;
  static constexpr size_t kMostChunkBytes = 64 * kKiB;

  explicit Forwarding(uint32_t mbit);

  // `caller` has proved its name. Each success needs a release().
  Result<> admit(std::string_view key, const std::string& caller,
                 const wire::LaneMessage::Forward& request);
  void release(const std::string& caller);

  struct Holder {
    std::string_view caller;
    const wire::LaneMessage::Forward& request;
    Duration held_for;
  };
  // Whether that connection should be closed to make room for this request, which has passed
  // check_pass().
  bool must_give_way(const Holder& holder, const std::string& caller,
                     const wire::LaneMessage::Forward& request) const;
  size_t connections() const { return connections_; }

  // While the host has moves of its own, bulk lanes get a quarter of the rate.
  void set_busy(bool is_busy) { is_busy_ = is_busy; }
  // The most to pass on at a time.
  size_t chunk_bytes() const;
  // So many bytes have been passed on. Gives the time until which their stream must now rest.
  // Urgent lanes go first: they wait only if they use up the rate by themselves.
  Time charge(size_t bytes, bool is_urgent, Time now);

 private:
  bool is_full(const wire::LaneMessage::Forward& request) const;
  bool has_its_share(const std::string& caller, const wire::LaneMessage::Forward& request) const;

  const double bytes_per_s_;
  std::map<std::string, size_t> by_caller_;
  size_t connections_ = 0;
  bool is_busy_ = false;
  Time all_paid_at_;
  Time urgent_paid_at_;
};

}  // namespace ferry::transport
