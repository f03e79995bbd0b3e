#pragma once

#include <string>
#include <vector>

#include "programs/store_member/etcd.h"

namespace ferry::store_member {

// Compares a learner's records with the voters', before it may vote. It has most likely copied one
// member's database, and would confirm to a controller whatever damage that member has.
class Admission {
 public:
  enum class Verdict {
    kUnfinished,
    kAgrees,          // on every page, with enough voters
    kDiffersFromAll,  // so it confirms nobody's damage. The next step goes on after that page
    kOutvoted,        // enough voters hold another page, and the rest are silent
  };

  // Goes on from where it last stopped, for about a second. Fails while fewer than `needed` voters
  // hold the same page, unless none does and that many hold another.
  Result<Verdict> step(const Etcd& own, std::vector<Etcd> voters, size_t needed);

 private:
  static constexpr int kFirstPage = 16;

  Result<bool> is_same(const Etcd& own, const EtcdPage& page, const Etcd& voter) const;
  Result<EtcdPage> read(const Etcd& member, uint64_t revision) const;

  std::string last_key_;
  std::string last_silent_;  // the voter to ask last
  int page_size_ = kFirstPage;
  bool is_at_end_ = false;
};

}  // namespace ferry::store_member
