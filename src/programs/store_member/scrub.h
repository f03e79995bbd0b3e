#pragma once

#include <set>
#include <string>

#include "programs/store_member/etcd.h"

namespace ferry::store_member {

// Reads a running member's records over and over, a page at a time, and checks their seals.
// Controllers check what they read, but etcd also compares records itself, and copies them to
// members that join. A member that has judged a transaction by a damaged record differs from the
// others from then on, so each page is also compared with theirs.
class Scrub {
 public:
  // Reads a page if one is due. Fails only if it has a damaged record, or if a majority of the
  // store agree on another page.
  Result<> step(const Etcd& own, const std::vector<Etcd>& others, size_t majority);

 private:
  static constexpr int kShortPage = 16;

  bool is_outvoted(const EtcdPage& page, const std::vector<Etcd>& others, size_t majority);

  std::string last_key_;
  // A member that joins may have copied a damaged one, so it has a say only after it has agreed
  // with this member for a whole pass.
  std::set<std::string> witnesses_;
  std::set<std::string> agreeing_;  // on each page of this pass so far
  int page_size_ = kShortPage;
  Time due_;
};

}  // namespace ferry::store_member
