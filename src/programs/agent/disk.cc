#include "programs/agent/disk.h"

#include <future>

#include "base/files.h"
#include "programs/agent/outcome_files.h"

namespace ferry::agent {
namespace {

constexpr Duration kLongestWrite = 200ms;
constexpr Duration kLongestSync = 2s;
constexpr std::string_view kClosedFile = "closed";

}  // namespace

Disk::Disk(Runtime& runtime) : runtime_(runtime), folder_(runtime.options.data_dir / "outcomes") {}

std::optional<Disk::Contents> Disk::read(Duration patience, std::function<void(Contents)> on_late) {
  const auto promise = std::make_shared<std::promise<Contents>>();
  const std::shared_future<Contents> contents = promise->get_future();
  thread_.post([this, promise] {
    const std::string level = read_file(runtime_.options.patch_level_file).value_or("");
    promise->set_value({read_outcomes(folder_),
                        migration::printable(level.substr(0, level.find('\n'))),
                        read_file(runtime_.options.data_dir / kClosedFile).has_value()});
  });
  if (contents.wait_for(patience) == std::future_status::ready) return contents.get();
  log_warning("disk_slow");
  thread_.post([this, contents, on_late = std::move(on_late)] {
    runtime_.host.post([contents, on_late] { on_late(contents.get()); });
  });
  return std::nullopt;
}

void Disk::save_closed(bool closed) {
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> written = done->get_future();
  thread_.post([file = runtime_.options.data_dir / kClosedFile, closed, done] {
    std::error_code ignored;
    if (!closed) std::filesystem::remove(file, ignored);
    const Result<> saved =
        closed ? write_file_durably(file, "", Readers::kOwner) : sync_to_disk({file.parent_path()});
    if (!saved) log_error("disk_error", {{"reason", saved.error()}});
    done->set_value();
  });
  if (written.wait_for(kLongestSync) != std::future_status::ready) log_warning("disk_slow");
}

void Disk::write(const std::string& id, std::optional<wire::Outcome> outcome) {
  MutexLock lock(mutex_);
  unwritten_[id] = std::move(outcome);
  if (std::exchange(writing_, true)) return;
  thread_.post([this] { write_changes(); });
  const auto is_done = [this] {
    mutex_.assert_held();
    return !writing_;
  };
  if (!done_.wait_for(lock, kLongestWrite, is_done)) log_warning("disk_slow");
}

void Disk::write_changes() {
  MutexLock lock(mutex_);
  while (!unwritten_.empty()) {
    const auto change = unwritten_.extract(unwritten_.begin());
    lock.unlock();
    if (change.mapped()) {
      runtime_.save(folder_ / change.key(), *change.mapped());
    } else {
      std::error_code ignored;
      std::filesystem::remove(folder_ / change.key(), ignored);
    }
    lock.lock();
  }
  writing_ = false;
  done_.notify_all();
}

}  // namespace ferry::agent
