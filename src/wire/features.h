// What a program can do that some release which runs beside it can't. Each program announces its
// features, and a peer asks for the one that it needs. Nothing asks for a release.
#pragma once

#include <cstdint>

namespace ferry::wire {

// A feature's place in this list is its bit on the wire, so add each new one just before kEnd, and
// never remove one. Every program that is built with it announces it.
enum class Feature {
  kRestartsByUid,      // a leader or an agent starts a VM again by its uid
  kRollsWithoutLevel,  // a leader waits for the patch command's word, though the roll has no level
  kTrialFences,        // a leader only judges a command whose fence is a trial
  kLastResortLeaders,  // a controller passes over one that its hosts could not reach
  kStandIns,           // a controller leaves alone the concerns that another announces for it
  kLossLimits,         // a source keeps a move's `never_split` and `max_lost_ms`
  kLocalDisks,         // a leader counts the room in pools, and an agent moves local disks
  kReleases,           // a leader or an agent leaves a running VM to libvirt
  kFindsDomains,       // an agent enrols a domain though it is cordoned, and awaits a restore
  kOrchestrators,      // a leader waits for an orchestrator's approval, and heeds a token's host
  kStoredAudits,       // a controller lists the audit entries that leaders have stored
  kEnd,
};
static_assert(static_cast<int>(Feature::kEnd) < 64);

constexpr uint64_t bit_of(Feature feature) { return uint64_t{1} << static_cast<int>(feature); }
constexpr uint64_t kAllFeatures = bit_of(Feature::kEnd) - 1;
// The last programs of 0.4 have these, and announce them with one flag, `has_first_features`.
constexpr uint64_t kFirstFeatures = 2 * bit_of(Feature::kStandIns) - 1;

// These two take any message that has `uint64 features`.
void announce_features(auto& message) {
  message.set_features(kAllFeatures);
  if constexpr (requires { message.has_first_features(); }) message.set_has_first_features(true);
}

bool has_feature(const auto& message, Feature feature) {
  uint64_t features = message.features();
  if constexpr (requires { message.has_first_features(); }) {
    if (message.has_first_features()) features |= kFirstFeatures;
  }
  return (features & bit_of(feature)) != 0;
}

}  // namespace ferry::wire
