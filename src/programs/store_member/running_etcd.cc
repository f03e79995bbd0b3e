#include "programs/store_member/running_etcd.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "base/clock.h"
#include "base/files.h"
#include "base/log.h"
#include "programs/store_member/checkpoint.h"
#include "programs/store_member/database.h"
#include "programs/store_member/snapshot_keeper.h"

namespace ferry::store_member {
namespace {

namespace fs = std::filesystem;

// The log has every write, so these only bound how much of it is kept, and what its loss would
// cost.
constexpr Duration kLookForChangesEvery = 50ms;
constexpr Duration kRestAfterCheckpoint = 250ms;
constexpr size_t kCheckpointBytesPerMillisecond = kKiB;

struct FileVersion {
  ino_t file = 0;
  time_t seconds = 0;
  int64_t nanoseconds = 0;
  bool operator==(const FileVersion&) const = default;
};

FileVersion version_of(const fs::path& file) {
  struct stat about{};
  if (::stat(file.c_str(), &about) != 0) return {};
  return {about.st_ino, about.st_mtim.tv_sec, about.st_mtim.tv_nsec};
}

// etcd 3.4 moves a database's index only when a key changes. So the database may have lost an alarm
// that stood at its index, and a replay from there would carry out the writes that were refused.
bool precedes_a_lift(const Database& database, const fs::path& disk) {
  return database.index < read_raft_log(disk).last_lift;
}

}  // namespace

Result<std::unique_ptr<RunningEtcd>> RunningEtcd::start(const StoreSettings& settings,
                                                        std::vector<std::string> command,
                                                        const fs::path& disk, bool in_doubt) {
  // Under 0.3, damage may have made this member skip a write. That shows when it next joins.
  const bool is_checked =
      !in_doubt && (has_digests(disk) || files_in(log_in(disk), ".wal").empty());
  Result<MemoryFolder> memory = MemoryFolder::make();
  if (!memory) return fail(memory.error());
  if (auto added = add_digests(disk); !added) return fail(added.error());
  if (auto loaded = load_checkpoint(disk, memory->path()); !loaded) return fail(loaded.error());

  std::ranges::copy(etcd_flags(settings), std::back_inserter(command));
  command.push_back("--name=" + (is_checked ? checked_name(settings.self) : settings.self.name));
  command.push_back("--data-dir=" + memory->path().string());
  command.push_back("--wal-dir=" + log_in(disk).string());
  command.emplace_back("--max-wals=0");  // only a checkpoint may shorten the log
  return std::make_unique<RunningEtcd>(Etcd(settings, settings.self), std::move(command),
                                       std::move(*memory), disk);
}

RunningEtcd::RunningEtcd(Etcd etcd, std::vector<std::string> command, MemoryFolder memory,
                         fs::path disk)
    : etcd_(std::move(etcd)),
      memory_(std::move(memory)),
      disk_(std::move(disk)),
      process_(std::in_place, with_snapshot_keeper(std::move(command), memory_.path(), disk_)),
      saver_([this](const std::stop_token& stop) { keep_saving(stop); }) {}

RunningEtcd::~RunningEtcd() {
  saver_.request_stop();
  process_.reset();
  saver_.join();
  if (!check_database()) return;
  Result<std::string> copy = read_file(database_in(memory_.path()));
  if (copy) std::ignore = save(std::move(*copy), std::nullopt);
}

Result<> RunningEtcd::check_database() const {
  const MutexLock lock(mutex_);
  if (damage_.empty()) return {};
  return fail(damage_);
}

void RunningEtcd::keep_saving(const std::stop_token& stop) {
  const fs::path database = database_in(memory_.path());
  FileVersion seen = version_of(database), saved;
  std::string failure;
  for (Time due; !stop.stop_requested(); std::this_thread::sleep_for(kLookForChangesEvery)) {
    const FileVersion before = std::exchange(seen, version_of(database));
    if (seen.file != before.file) {
      has_new_database_ = true;
      due = {};
    }
    if (seen == saved || now() < due) continue;
    due = now() + kRestAfterCheckpoint;
    // Only a voter gives a copy, and only once it has joined a majority.
    const Result<EtcdStatus> status = etcd_.status();
    if (!status || status->is_learner) continue;
    const Time start = now();
    Result<std::string> copy = copy_of_one_database();
    const Result<Duration> rest = copy ? save(std::move(*copy), *status) : fail(copy.error());
    due = now() + kRestAfterCheckpoint + rest.value_or(now() - start);
    if (rest) saved = seen;
    const std::string reason = rest || stop.stop_requested() ? "" : rest.error();
    if (std::exchange(failure, reason) != reason && !reason.empty()) {
      log_warning("checkpoint_failed", {{"reason", reason}});
    }
  }
}

// etcd takes a copy's root from the database that it has open, and its pages from the file of that
// name. Those are two files from when it renames one that it was sent until it closes the old one.
Result<std::string> RunningEtcd::copy_of_one_database() const {
  const fs::path database = database_in(memory_.path());
  const ino_t file = version_of(database).file;
  const std::string mapped = read_file(fmt::format("/proc/{}/maps", pid_)).value_or("");
  if (mapped.find("/db (deleted)") == std::string::npos) {
    Result<std::string> copy = etcd_.copy_database();
    if (version_of(database).file == file) return copy;
  }
  return fail("etcd is replacing its database");
}

Result<Duration> RunningEtcd::save(std::string copy, const std::optional<EtcdStatus>& before) {
  const Result<Database> held = read_copy_of_database(copy);
  if (!held) {
    const MutexLock lock(mutex_);
    damage_ = held.error();
    return fail(damage_);
  }
  // The log may be long, so it is read only if it may have such a lift.
  const bool may_lag = !before || !before->alarm.empty() || held->index < before->applied_index;
  if (may_lag && precedes_a_lift(*held, disk_)) {
    return fail("an alarm was lifted, so the next checkpoint waits for a write");
  }
  const Duration rest = 1ms * static_cast<int64_t>(copy.size() / kCheckpointBytesPerMillisecond);
  const Result<> saved = save_checkpoint(std::move(copy), held->index, memory_.path(), disk_);
  if (!saved) return fail(saved.error());
  return rest;
}

}  // namespace ferry::store_member
