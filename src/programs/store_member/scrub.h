#pragma once

#include <string>

#include "programs/store_member/etcd.h"

namespace ferry::store_member {

// Reads a running member's records over and over, a page at a time, and checks their seals.
// Controllers check what they read, but etcd also compares records itself, and copies them to
// members that join.
class Scrub {
 public:
  // Reads a page if one is due. Fails only if it has a damaged record.
  Result<> step(const Etcd& etcd);

 private:
  static constexpr int kShortPage = 16;

  std::string last_key_;
  int page_size_ = kShortPage;
  Time due_;
};

}  // namespace ferry::store_member
