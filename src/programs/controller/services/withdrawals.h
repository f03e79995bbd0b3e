#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/latest.h"
#include "programs/controller/election/leadership.h"
#include "programs/controller/services/files.h"
#include "programs/controller/services/host_keys.h"
#include "programs/controller/services/own_concerns.h"

namespace ferry::controller {

// A revocation, or the removal of a token, may reach only some controllers' files, and an old list
// may be installed again. So each controller also refuses what another's lists withdraw:
// - a key that its list revokes;
// - a token that has left its list, or that its list lacks though it is the newer.
// A dead controller's list counts until every living one has had its own installed since. No
// controller lets anybody in on another's word. Thread-safe.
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

  void recall(const Access& of_earlier_run);
  void hear(const Leadership& leadership);
  Access news() const;

 private:
  // It changes when a file is written or replaced, and not with its mode or owner.
  struct Stamp {
    uint64_t inode = 0;
    int64_t written_at = 0;
    bool operator==(const Stamp&) const = default;
  };
  struct Other {
    Access lists;
    bool may_live = false;
    bool lives = false;  // which takes a moment to see after we start
  };
  using Date = int64_t (Access::*)() const;

  static Stamp stamp_of(const std::filesystem::path& file);
  int64_t note_install(std::optional<Stamp>& last, Stamp stamp, Date installed_at) const
      FERRY_REQUIRES(mutex_);
  void note_withdrawn_since(const Access& former) FERRY_REQUIRES(mutex_);
  bool is_later_than_a_living_ones(const Other& other, Date installed_at) const
      FERRY_REQUIRES(mutex_);
  void apply() FERRY_REQUIRES(mutex_);

  const std::string name_;
  Latest<Tokens>& tokens_;
  HostKeys& host_keys_;
  OwnConcerns& own_concerns_;
  mutable Mutex mutex_;
  Tokens own_tokens_ FERRY_GUARDED_BY(mutex_);
  Access own_ FERRY_GUARDED_BY(mutex_);
  std::optional<Stamp> tokens_stamp_ FERRY_GUARDED_BY(mutex_);
  std::optional<Stamp> keys_stamp_ FERRY_GUARDED_BY(mutex_);
  bool has_heard_ FERRY_GUARDED_BY(mutex_) = false;
  std::map<std::string, Other> others_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
