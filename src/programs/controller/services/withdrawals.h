#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/latest.h"
#include "programs/controller/election/leadership.h"
#include "programs/controller/services/files.h"
#include "programs/controller/services/host_keys.h"
#include "programs/controller/services/own_concerns.h"

namespace ferry::controller {

// A revocation, or the removal of a token, may reach only some controllers' files, and an old list
// may be installed again. So each controller also refuses:
// - a key that any living controller's list revokes;
// - a token that such a list lacks, unless the token is in use here, and that list is the older
//   and was never seen to have it;
// - what a dead controller's list refuses, if that was installed later than its own.
// No controller lets anybody in on another's word. Thread-safe.
class Withdrawals {
 public:
  Withdrawals(std::string name, Latest<Tokens>& tokens, HostKeys& host_keys,
              OwnConcerns& own_concerns)
      : name_(std::move(name)),
        tokens_(tokens),
        host_keys_(host_keys),
        own_concerns_(own_concerns) {}

  // After a failure, the last good list stays.
  Result<> load_tokens(const std::filesystem::path& file);
  Result<> load_revoked(const std::filesystem::path& file);

  void hear(const Leadership& leadership);
  Access news() const;

 private:
  struct Other {
    std::string name;
    Access lists;
    bool may_live;
    bool is_heard;  // it surely lives, which takes a moment to see after we start
  };

  void apply() FERRY_REQUIRES(mutex_);
  void add_revoked(const Other& other, std::set<std::string>& revoked) const FERRY_REQUIRES(mutex_);
  // Returns whether it withheld any more.
  bool withhold_tokens(const Other& other, Tokens& tokens) const FERRY_REQUIRES(mutex_);

  const std::string name_;
  Latest<Tokens>& tokens_;
  HostKeys& host_keys_;
  OwnConcerns& own_concerns_;
  mutable Mutex mutex_;
  Tokens own_tokens_ FERRY_GUARDED_BY(mutex_);
  Access own_ FERRY_GUARDED_BY(mutex_);
  bool has_store_ FERRY_GUARDED_BY(mutex_) = false;
  std::vector<Other> others_ FERRY_GUARDED_BY(mutex_);     // the living first
  std::set<std::string> in_use_ FERRY_GUARDED_BY(mutex_);  // marks of tokens
  std::set<std::string> revoked_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
