#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "base/fd.h"

namespace ferry::agent {

// A small process that holds descriptors for the next agent, and does nothing else. It ends with
// this agent if it holds none, and otherwise once it has handed them over. No guest's safety rests
// on it, so its failures are ignored.
class Keeper {
 public:
  // The process holds the descriptor until the last copy of this is dropped, on any thread.
  using Kept = std::shared_ptr<const Fd>;

  // It forks, so make it before any thread.
  Keeper();

  // Fetches what the last agent's keeper holds. Call it once the run folder is locked.
  void take_over(const std::filesystem::path& socket_path);
  // Null unless the last agent kept something under this name.
  Kept claim(const std::string& name);
  void drop_unclaimed() { unclaimed_.clear(); }

  // Thread-safe. It keeps a copy of `fd`, and gives null if it can make none.
  Kept keep(const std::string& name, int fd);

 private:
  Fd socket_;
  std::atomic<uint64_t> last_number_ = 0;
  std::map<std::string, Kept> unclaimed_;
};

}  // namespace ferry::agent
