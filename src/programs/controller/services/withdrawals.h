#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/latest.h"
#include "programs/controller/election/leadership.h"
#include "programs/controller/services/files.h"
#include "programs/controller/services/host_keys.h"

namespace ferry::controller {

// A revocation, or the removal of a token, may reach only some controllers' files. So each also
// refuses any key that a newer file revokes, and any token that a newer file lacks, even if that
// file's controller is dead. No controller lets anybody in on another's word.
// A list of keys is also newer if it has a higher serial number, whatever its date. Thread-safe.
class Withdrawals {
 public:
  Withdrawals(Latest<Tokens>& tokens, HostKeys& host_keys)
      : tokens_(tokens), host_keys_(host_keys) {}

  // After a failure, the last good list stays.
  Result<> load_tokens(const std::filesystem::path& file);
  Result<> load_revoked(const std::filesystem::path& file);

  void hear(const Leadership& leadership, const std::string& own_name);
  void tell(const Leadership& leadership, Heartbeat& own);

 private:
  void apply() FERRY_REQUIRES(mutex_);

  Latest<Tokens>& tokens_;
  HostKeys& host_keys_;
  Mutex mutex_;
  Tokens own_tokens_ FERRY_GUARDED_BY(mutex_);
  Access own_ FERRY_GUARDED_BY(mutex_);
  std::vector<Access> others_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
