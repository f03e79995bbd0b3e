#pragma once

#include <cstdint>
#include <vector>

#include "core/migration/page_range.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

// The rounds of one move, by the rules of ListDisks in guest.proto. It begins with round 1 open.
// What QEMU has noted is in the open round too, until add() has been given that.
class RoundLists {
 public:
  explicit RoundLists(uint64_t blocks) : blocks_(blocks) {}

  bool is_open(uint64_t round) const { return round == open_round_; }
  bool is_closed(uint64_t round) const { return round + 1 == open_round_; }

  // To the open round. The ranges rise.
  void add(const migration::PageRanges& written);
  void close();
  // The VM can write no more, and add() has been given all that it wrote.
  void on_stop();

  // A part of the closed round. `is_held` says that the VM has not run since on_stop().
  wire::GuestStatus::DiskList list(uint64_t from, bool is_held) const;

 private:
  const uint64_t blocks_;
  uint64_t open_round_ = 1;
  migration::PageRanges open_;
  migration::PageRanges closed_;
  bool has_stopped_ = false;
  bool is_closed_since_stop_ = false;  // the latest
};

}  // namespace ferry::qemu
