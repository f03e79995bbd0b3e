// How both ends of a control link keep a Roster of control.proto.
#pragma once

#include "wire/control.pb.h"

namespace ferry::wire {

// Whether `theirs` should take the place of `ours`.
inline bool extends(const Roster& theirs, const Roster& ours) {
  return theirs.size() > ours.size() && !theirs.names().empty();
}

// What to tell a peer that knows of so many hosts.
inline Roster for_peer(const Roster& ours, uint32_t known_to_peer) {
  if (known_to_peer < ours.size()) return ours;
  Roster count;
  count.set_size(ours.size());
  return count;
}

}  // namespace ferry::wire
