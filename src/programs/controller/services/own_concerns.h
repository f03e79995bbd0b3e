#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <string>

#include "base/mutex.h"
#include "base/units.h"
#include "io/store/client.h"
#include "programs/controller/controller.pb.h"

namespace ferry::controller {

// What only this controller can know. Its heartbeat tells the others. Thread-safe.
class OwnConcerns {
 public:
  // An empty `detail` means that all is well again. So does the passing of `until`.
  void note(api::Concern::Kind kind, const std::string& subject, const std::string& detail,
            Time until = Time::max());
  // Call it when a file that every controller should share has been loaded.
  void note_file(const std::string& flag, const std::filesystem::path& file);
  void note_command(const std::string& flag, const std::string& command);
  void note_webhooks(std::map<std::string, Heartbeat::Filter> filters);
  // The store will never take one of that cell's writes. It shows for a minute.
  void note_refused_write(const std::string& cell, const std::string& why);
  bool has_refused_write() const;
  // Blocks while it asks each member.
  bool has_checked_store() const { return has_checked_store_; }
  void check_store(store::Client& store);

  Heartbeat news() const;

 private:
  std::atomic<bool> has_checked_store_ = false;
  struct Note {
    std::string detail;
    Time until;
  };

  mutable Mutex mutex_;
  Time refused_until_ FERRY_GUARDED_BY(mutex_) = Time::min();
  std::map<std::pair<api::Concern::Kind, std::string>, Note> notes_ FERRY_GUARDED_BY(mutex_);
  std::map<std::string, std::string> digests_ FERRY_GUARDED_BY(mutex_);
  std::map<std::string, Heartbeat::Filter> webhooks_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
