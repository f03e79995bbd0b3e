// In a full cell, a roll's speed is set by the free memory that it has *in hand*: on patched hosts,
// and on those that it has closed. The rest lies in holes on hosts that wait. Such a roll therefore
// sends small guests into those holes, though they must move again, and packs the others tightly so
// that it leaves no new ones (journal/width-of-a-roll.md).
//
// For example, ten hosts wait, each with a large guest and a small one, and a hole for a small one.
// One patched host has room for two large guests. Only one host could be emptied onto it, but two
// can if their small guests take holes. Every later wave then has two hosts as well.
#pragma once

#include "core/fleet/planner/layout.h"

namespace ferry::fleet {

// Where a roll's room is.
class RoomStock {
 public:
  RoomStock(const Layout& layout, Index job);

  // Whether the cell is full, and room rather than the ceiling on hosts down limits the roll.
  bool is_short() const;
  // Whether more room in hand would save enough waves to pay for the extra moves.
  bool is_worth_gathering() const;
  // The roll begins on a host that was waiting.
  void begin(const Layout::Host& host);

 private:
  double room_for_a_full_wave() const;

  uint32_t width_;
  uint32_t waiting_hosts_ = 0;
  // All in pages.
  double waiting_load_ = 0;
  double in_holes_ = 0;
  double in_hand_ = 0;
  double used_ = 0;
};

}  // namespace ferry::fleet
