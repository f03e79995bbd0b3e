#pragma once

#include <condition_variable>
#include <map>
#include <optional>

#include "programs/agent/runtime.h"

namespace ferry::agent {

// The files that are on a real disk, which may hang: the outcomes in the data folder, and the patch
// level. A thread of its own reads and writes them, so that the host's thread can give up waiting.
// That is safe, because the run folder has every outcome too, and a disk may come back old anyway.
class Disk {
 public:
  struct Contents {
    std::vector<wire::Outcome> outcomes;
    std::string patch_level;
  };

  explicit Disk(Runtime& runtime);

  // Gives nothing if it takes longer than `patience`. `on_late` then gets the contents when they
  // come, on the host's thread.
  std::optional<Contents> read(Duration patience, std::function<void(Contents)> on_late);
  // These wait for a disk that is keeping up, and only briefly.
  void save(const wire::Outcome& outcome) { write(outcome.id(), outcome); }
  void erase(const std::string& id) { write(id, std::nullopt); }

 private:
  using Changes = std::map<std::string, std::optional<wire::Outcome>>;

  void write(const std::string& id, std::optional<wire::Outcome> outcome);
  void write_changes();

  Runtime& runtime_;
  const std::filesystem::path folder_;
  std::mutex mutex_;  // never held while using the disk
  std::condition_variable done_;
  Changes unwritten_;
  bool writing_ = false;
  net::Reactor thread_{"disk"};
};

}  // namespace ferry::agent
