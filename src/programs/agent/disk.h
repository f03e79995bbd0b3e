#pragma once

#include <condition_variable>
#include <map>
#include <optional>

#include "base/mutex.h"
#include "core/host/machine.h"
#include "programs/agent/runtime.h"

namespace ferry::agent {

// Reads and writes the files that are on a real disk: the outcomes and the mark of a closed host in
// the data folder, and the patch level. A disk may hang, so this has a thread of its own, and the
// host's thread waits for it only briefly. No outcome is lost that way, because the run folder has
// each one too. Any other write that fails is tried again.
class Disk {
 public:
  struct Contents {
    std::vector<wire::Outcome> outcomes;
    wire::Past past;
    std::string patch_level;
    std::optional<wire::Report> closed;  // with its cell and closed_*, if they are known
    uint64_t closed_at = 0;  // of an operator's cordon or evacuation, even if it has guests
  };

  // `on_written` runs on the host's thread.
  Disk(Runtime& runtime, std::function<void()> on_written);

  // Gives nothing if it takes longer than `patience`. `on_late` then gets the contents when they
  // come, on the host's thread.
  std::optional<Contents> read(Duration patience, std::function<void(Contents)> on_late);
  // From now on, `on_read` gets the patch level once a second, on the host's thread.
  void watch_level(std::function<void(std::string)> on_read);
  // These wait up to 200 ms for the write, and not at all while an earlier one is unfinished.
  void save(const wire::Outcome& outcome);
  void erase(const std::string& id);
  void save(const wire::Past& past, bool waits);
  // Waits some seconds for the disk, so call it only while the host has no guest. If the host was
  // closed already, it waits as save() does.
  void save_closed(const wire::Report& state);
  // It does not wait, since guests may need the host's thread.
  void save_closed_at(uint64_t closed_at);
  host::Machine::Backlog backlog() const;

 private:
  using Text = std::optional<std::string>;  // none removes the file
  using Changes = std::map<std::filesystem::path, Text>;

  bool has_kept_past() const;
  Result<> take_over_past() const;
  Contents read_all() const;
  // Returns false if an earlier write is unfinished.
  bool begin_write(const std::filesystem::path& file, Text text);
  void await_writes(Duration patience);
  void write_changes();
  void retry_later();
  void note_mark() FERRY_REQUIRES(mutex_);

  Runtime& runtime_;
  const std::function<void()> on_written_;
  const std::filesystem::path folder_ = runtime_.options.data_dir / "outcomes";
  const std::filesystem::path closed_file_ = runtime_.options.data_dir / "closed";
  const std::filesystem::path cordon_file_ = runtime_.options.data_dir / "cordon";
  const std::filesystem::path past_file_ = runtime_.options.data_dir / "past";
  mutable Mutex mutex_;  // never held while using the disk
  std::condition_variable_any done_;
  Changes unwritten_ FERRY_GUARDED_BY(mutex_);
  // The writes that are under way or have failed, but for those of outcomes.
  Changes unconfirmed_ FERRY_GUARDED_BY(mutex_);
  std::string error_ FERRY_GUARDED_BY(mutex_);  // the latest of those
  std::optional<Time> busy_since_ FERRY_GUARDED_BY(mutex_);
  bool is_closed_ FERRY_GUARDED_BY(mutex_) = false;
  bool has_closed_file_ FERRY_GUARDED_BY(mutex_) = false;
  bool is_marked_ FERRY_GUARDED_BY(mutex_) = false;  // the disk has had all of this closing
  bool was_closed_ = false;                          // only for the host's thread
  bool will_retry_ = false;                          // only for its own thread
  net::Reactor thread_{"disk"};
};

}  // namespace ferry::agent
