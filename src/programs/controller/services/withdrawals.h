#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/latest.h"
#include "programs/controller/election/leadership.h"
#include "programs/controller/services/files.h"
#include "programs/controller/services/host_keys.h"

namespace ferry::controller {

// A revocation, or the removal of a token, may reach only some controllers' files. So each also
// refuses any key that another has revoked, and any token that a newer file lacks. No controller
// lets anybody in on another's word. Thread-safe.
class Withdrawals {
 public:
  Withdrawals(Latest<Tokens>& tokens, HostKeys& host_keys)
      : tokens_(tokens), host_keys_(host_keys) {}

  // After a failure, the last good list stays. A success forgets what dead controllers had said.
  Result<> load_tokens(const std::filesystem::path& file);
  Result<> load_revoked(const std::filesystem::path& file);

  // Takes the others' lists from their heartbeats, and adds ours to `own` if any may lack them.
  void exchange(const Leadership& leadership, const std::string& own_name, Heartbeat& own);

 private:
  void forget_the_dead() FERRY_REQUIRES(mutex_);
  void apply() FERRY_REQUIRES(mutex_);

  Latest<Tokens>& tokens_;
  HostKeys& host_keys_;
  Mutex mutex_;
  Tokens own_tokens_ FERRY_GUARDED_BY(mutex_);
  Access own_ FERRY_GUARDED_BY(mutex_);
  std::map<std::string, Access> others_ FERRY_GUARDED_BY(mutex_);  // by controller
  std::set<std::string> alive_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
