#include "core/transport/forwarding.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "base/check.h"
#include "wire/proof.h"

namespace ferry::transport {
namespace {

constexpr size_t kPassBytes = 16;
constexpr double kShareWhileBusy = 0.25;
// So much of the rate may be used ahead of time.
constexpr Duration kBurst = 10ms;
// Streams take turns by the chunk, so on a slow link a chunk must be small.
constexpr Duration kChunkTime = 2ms;
// A move has heard by then whether its source has committed.
constexpr Duration kTimeToAsk = 5s;

// A move that gets its urgent lane must find room for the other, or it would never try elsewhere.
size_t lanes_for(const wire::LaneMessage::Forward& request) {
  return request.urgent() ? kForwardedLanes : 1;
}

}  // namespace

std::string make_pass(std::string_view key, std::string_view destination, std::string_view source,
                      std::string_view source_address) {
  const std::string text = fmt::format("{} {} {}{}{}", destination.size(), source.size(),
                                       destination, source, source_address);
  return wire::keyed_hash(key, text).substr(0, kPassBytes);
}

Forwarding::Forwarding(uint32_t mbit) : bytes_per_s_(mbit * 1e6 / 8) { FERRY_CHECK(mbit > 0); }

Result<> check_pass(std::string_view key, std::string_view caller,
                    const wire::LaneMessage::Forward& request) {
  if (key.size() != kForwardingKeyBytes) return fail("this host does not forward");
  const std::string pass = make_pass(key, caller, request.source(), request.source_address());
  if (request.pass().size() != pass.size() ||
      CRYPTO_memcmp(request.pass().data(), pass.data(), pass.size()) != 0) {
    return fail("no leader has allowed this host to forward to that address");
  }
  return {};
}

bool Forwarding::is_full(const wire::LaneMessage::Forward& request) const {
  return connections_ >= kMostConnections / lanes_for(request);
}

bool Forwarding::has_its_share(const std::string& caller,
                               const wire::LaneMessage::Forward& request) const {
  const auto own = by_caller_.find(caller);
  return own != by_caller_.end() && own->second >= kMostConnectionsForEachHost / lanes_for(request);
}

// Moves that only ask take turns, since any of them may have a stopped guest whose Start was lost.
bool Forwarding::must_give_way(const Holder& holder, const std::string& caller,
                               const wire::LaneMessage::Forward& request) const {
  if (!holder.request.only_asks()) return false;
  if (request.only_asks() && holder.held_for < kTimeToAsk) return false;
  return has_its_share(caller, request) ? holder.caller == caller : is_full(request);
}

Result<> Forwarding::admit(std::string_view key, const std::string& caller,
                           const wire::LaneMessage::Forward& request) {
  if (Result<> allowed = check_pass(key, caller, request); !allowed) return allowed;
  if (is_full(request) || has_its_share(caller, request)) {
    return fail("this host forwards as many connections as it may");
  }
  ++by_caller_[caller];
  ++connections_;
  return {};
}

void Forwarding::release(const std::string& caller) {
  if (--by_caller_.at(caller) == 0) by_caller_.erase(caller);
  --connections_;
}

size_t Forwarding::chunk_bytes() const {
  const double rate = bytes_per_s_ * (is_busy_ ? kShareWhileBusy : 1);
  return std::clamp<size_t>(static_cast<size_t>(rate * to_seconds(kChunkTime)), kPageBytes,
                            kMostChunkBytes);
}

Time Forwarding::charge(size_t bytes, bool is_urgent, Time now) {
  const double seconds = static_cast<double>(bytes) / bytes_per_s_;
  const double share = is_busy_ && !is_urgent ? kShareWhileBusy : 1;
  all_paid_at_ = std::max(all_paid_at_, now) + from_seconds(seconds / share);
  if (!is_urgent) return all_paid_at_ - kBurst;
  urgent_paid_at_ = std::max(urgent_paid_at_, now) + from_seconds(seconds);
  return urgent_paid_at_ - kBurst;
}

}  // namespace ferry::transport
