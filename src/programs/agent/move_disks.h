#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "programs/agent/runtime.h"

namespace ferry::agent {

// Carries out the disk jobs of one side of a migration, each on a thread that may wait for it.
// Thread-safe, if no job but a kMark begins before the kOpen has ended.
class MoveDisks : public std::enable_shared_from_this<MoveDisks> {
 public:
  // Called once for each job, on any thread.
  using Done = std::function<void(migration::DiskJob)>;

  MoveDisks(Runtime& runtime, wire::MigrationSpec spec, wire::Role role,
            std::filesystem::path guests_folder);

  // A source's kMark needs the `lock` from its record.
  void start(migration::DiskJob job, Done done, const std::string& lock = "");

 private:
  struct Question {
    Fd socket;
    migration::DiskJob job;
    Done done;
    Time give_up_at;  // until then it is asked again, if the guest can't answer
  };

  void post(net::Reactor& thread, migration::DiskJob job, Done done, const std::string& lock = "");
  Result<> carry_out(migration::DiskJob& job, const std::string& lock);
  Result<> open(migration::DiskJob& job);
  Result<> digest(migration::DiskJob& job);
  void publish_bases(migration::DiskJob job, Done done);
  Result<> publish();
  wire::DiskMark mark_for(wire::DiskMark::State state, const std::string& lock = "") const;
  void ask_guest(const std::shared_ptr<Question>& question);
  void hear_guest(Question& question, bool is_overdue);
  void ask_again(Question& question, const std::string& why);

  Runtime& runtime_;
  const wire::MigrationSpec spec_;
  const wire::Role role_;
  const std::filesystem::path guests_folder_;
  std::optional<disks::DiskFiles> files_;
};

}  // namespace ferry::agent
