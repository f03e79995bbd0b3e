#pragma once

#include <condition_variable>
#include <map>
#include <optional>

#include "base/mutex.h"
#include "programs/agent/runtime.h"

namespace ferry::agent {

// Reads and writes the files that are on a real disk: the outcomes and the mark of a closed host in
// the data folder, and the patch level. A disk may hang, so this has a thread of its own, and the
// host's thread waits for it only briefly. No outcome is lost that way, because the run folder has
// each one too.
class Disk {
 public:
  struct Contents {
    std::vector<wire::Outcome> outcomes;
    wire::Past past;
    std::string patch_level;
    std::optional<wire::Report> closed;  // with its cell and closed_*, if they are known
    uint64_t closed_at = 0;  // of an operator's cordon or evacuation, even if it has guests
  };

  explicit Disk(Runtime& runtime);

  // Gives nothing if it takes longer than `patience`. `on_late` then gets the contents when they
  // come, on the host's thread.
  std::optional<Contents> read(Duration patience, std::function<void(Contents)> on_late);
  // From now on, `on_read` gets the patch level once a second, on the host's thread.
  void watch_level(std::function<void(std::string)> on_read);
  // These wait up to 200 ms for the write, and not at all while an earlier one is unfinished.
  void save(const wire::Outcome& outcome) { write(folder_ / outcome.id(), &outcome); }
  void erase(const std::string& id) { write(folder_ / id, nullptr); }
  void save(const wire::Past& past);
  // Waits some seconds for the disk, so call it only while the host has no guest. If the host was
  // closed already, it waits as save() does.
  void save_closed(const wire::Report& state);
  void save_closed_at(
      uint64_t closed_at);  // it does not wait, since guests may need the host's thread

 private:
  using Changes = std::map<std::filesystem::path, std::optional<std::string>>;

  void write(const std::filesystem::path& file, const google::protobuf::MessageLite* contents);
  void write_changes();
  void write_mark();

  Runtime& runtime_;
  const std::filesystem::path folder_;
  Mutex mutex_;  // never held while using the disk
  std::condition_variable_any done_;
  Changes unwritten_ FERRY_GUARDED_BY(mutex_);
  bool writing_ FERRY_GUARDED_BY(mutex_) = false;
  std::optional<std::string> mark_
      FERRY_GUARDED_BY(mutex_);  // the latest; none if the host is open
  bool is_marking_ FERRY_GUARDED_BY(mutex_) = false;
  net::Reactor thread_{"disk"};
};

}  // namespace ferry::agent
