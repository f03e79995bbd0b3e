#pragma once

#include <set>
#include <string>

#include "programs/store_member/etcd.h"

namespace ferry::store_member {

// Reads a running member's records over and over, a page at a time, and checks their seals.
// Controllers check what they read, but etcd also compares records itself, and copies them to
// members that join. A member that has judged a transaction by a damaged record differs from the
// others from then on, so each page is also compared with theirs. At any difference the member
// checks its whole database, where a record whose revision has changed shows with no need of a
// vote.
class Scrub {
 public:
  // Reads a page if one is due. Fails only if the database is damaged, or if a majority of the
  // store agree on another page, or if a new database differs from any member's.
  Result<> step(const Etcd& own, const std::vector<Etcd>& others, size_t majority);

  // The database may now be a copy of another member's, so it is no second opinion until a majority
  // of the store have agreed with it.
  void note_new_database();

  // How many others have agreed with this database for a whole pass.
  size_t witnesses() const { return witnesses_.size(); }
  // In this pass or the last.
  std::set<std::string> differs_from() const;
  // Whether step() failed for damage that other members may have too.
  bool may_have_been_copied() const { return failed_own_check_; }

 private:
  static constexpr int kShortPage = 16;

  using Answers = std::vector<std::pair<Etcd, Result<EtcdPage>>>;

  Result<EtcdPage> read(const Etcd& member, uint64_t revision) const;
  Answers ask(const std::vector<Etcd>& others, const EtcdPage& page, uint64_t revision);
  void note_agreement(const EtcdPage& page, const Answers& answers);
  bool is_outvoted(const EtcdPage& page, const Answers& answers, size_t majority);
  bool is_outvoted_earlier(const Etcd& own, const EtcdPage& page, const Answers& answers,
                           size_t majority);
  Result<> check_database(const Etcd& own);

  std::string last_key_;
  // A member that joins may have copied a damaged one, so it has a say only after it has agreed
  // with this member for a whole pass.
  std::set<std::string> witnesses_;
  std::set<std::string> agreeing_;                           // on each page of this pass so far
  std::set<std::string> differing_, differed_in_last_pass_;  // by name
  bool is_in_doubt_ = false;
  bool failed_own_check_ = false;
  bool may_be_a_copy_ = false;
  Time own_check_due_;
  int page_size_ = kShortPage;
  Time due_;
};

}  // namespace ferry::store_member
