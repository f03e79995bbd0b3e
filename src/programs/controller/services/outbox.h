#pragma once

#include <condition_variable>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "base/units.h"
#include "programs/controller/controller.pb.h"

namespace ferry::controller {

// The events that can't pass through the store, since they tell of its outage. Only webhooks get
// them. Each is put on this controller's disk before it is posted, and so is how far each webhook
// has got. A thread of its own does that, so a disk that hangs delays a page only briefly, and
// nothing else at all. Thread-safe.
class Outbox {
 public:
  static constexpr int kMostEvents = 1000;  // an outage makes two, and lasts a minute or more

  // With no folder, nothing outlasts the process.
  Outbox(const std::filesystem::path& folder, std::string controller);

  // Also writes it to the log.
  void add(api::Event event);
  api::Event latest() const;  // empty if there is none

  // Forgets all others. A new one starts with an outage that is under way, if there is one.
  void set_webhooks(const std::set<std::string>& names);
  // It may wait for the disk, but not for long.
  std::optional<api::Event> next_for(const std::string& webhook) const;
  void note_taken(const std::string& webhook, const api::Event& event);

 private:
  void adopt_mark(const std::filesystem::path& mark);
  void save_soon() FERRY_REQUIRES(mutex_);
  void keep_saved(const std::stop_token& stop);
  void write(const std::string& bytes) const;

  const std::string controller_;
  const std::filesystem::path file_;
  mutable Mutex mutex_;
  SavedOutbox saved_ FERRY_GUARDED_BY(mutex_);
  bool is_unsaved_ FERRY_GUARDED_BY(mutex_) = false;
  Time held_until_ FERRY_GUARDED_BY(mutex_);  // while the latest event is on its way to the disk
  mutable std::condition_variable_any changed_;
  std::jthread saver_;
};

}  // namespace ferry::controller
