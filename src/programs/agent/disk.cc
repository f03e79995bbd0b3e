#include "programs/agent/disk.h"

#include <future>

#include "base/files.h"
#include "programs/agent/outcome_files.h"

namespace ferry::agent {
namespace {

constexpr Duration kLongestWrite = 200ms;
constexpr Duration kLongestSync = 2s;
constexpr std::string_view kClosedFile = "closed";
constexpr std::string_view kCordonFile = "cordon";
constexpr std::string_view kPastFile = "past";

wire::Past read_past(const std::filesystem::path& file) {
  wire::Past past;
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(file, ignored) ||
      !past.ParseFromString(read_file(file).value_or(""))) {
    past.Clear();
  }
  return past;
}

std::optional<wire::Report> read_mark(const std::filesystem::path& file) {
  const auto text = read_file(file);
  if (!text) return std::nullopt;
  wire::Report mark;
  return mark.ParseFromString(*text) ? mark : wire::Report();
}

uint64_t read_closed_at(const std::filesystem::path& file) {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(file, ignored)) return 0;
  return read_mark(file).value_or(wire::Report()).closed_at();
}

Result<> replace_mark(const std::filesystem::path& file, const std::optional<std::string>& mark) {
  std::error_code ignored;
  if (!mark) {
    std::filesystem::remove(file, ignored);
    return sync_to_disk({file.parent_path()});
  }
  const Result<> saved = write_file_durably(file, *mark, Readers::kOwner);
  if (!saved) {  // earlier orders must not pass for the latest
    std::filesystem::resize_file(file, 0, ignored);
    std::ignore = sync_to_disk({file});
  }
  return saved;
}

std::string read_level(const std::filesystem::path& file) {
  const std::string text = read_file(file).value_or("");
  return migration::printable(text.substr(0, text.find('\n')));
}

}  // namespace

Disk::Disk(Runtime& runtime) : runtime_(runtime), folder_(runtime.options.data_dir / "outcomes") {}

std::optional<Disk::Contents> Disk::read(Duration patience, std::function<void(Contents)> on_late) {
  const auto promise = std::make_shared<std::promise<Contents>>();
  const std::shared_future<Contents> contents = promise->get_future();
  thread_.post([this, promise] {
    promise->set_value({read_outcomes(folder_), read_past(runtime_.options.data_dir / kPastFile),
                        read_level(runtime_.options.patch_level_file),
                        read_mark(runtime_.options.data_dir / kClosedFile),
                        read_closed_at(runtime_.options.data_dir / kCordonFile)});
  });
  if (contents.wait_for(patience) == std::future_status::ready) return contents.get();
  log_warning("disk_slow");
  thread_.post([this, contents, on_late = std::move(on_late)] {
    runtime_.host.post([contents, on_late] { on_late(contents.get()); });
  });
  return std::nullopt;
}

void Disk::watch_level(std::function<void(std::string)> on_read) {
  if (runtime_.options.patch_level_file.empty()) return;
  thread_.after(1s, [this, on_read = std::move(on_read)] {
    runtime_.host.post(
        [on_read, level = read_level(runtime_.options.patch_level_file)] { on_read(level); });
    watch_level(on_read);
  });
}

void Disk::save_closed(const wire::Report& state) {
  wire::Report mark;
  mark.set_cell(state.cell());
  mark.set_closed_by_term(state.closed_by_term());
  mark.set_closed_by_sequence(state.closed_by_sequence());
  mark.set_closed_at(state.closed_at());
  MutexLock lock(mutex_);
  // A leader repeats its orders until they are answered, so a long wait for each would never end.
  const bool was_closed = mark_ && state.stays_closed();
  mark_ = state.stays_closed() ? std::optional(mark.SerializeAsString()) : std::nullopt;
  if (!std::exchange(is_marking_, true)) {
    thread_.post([this] { write_mark(); });
  } else if (was_closed) {
    return;
  }
  const auto is_done = [this] {
    mutex_.assert_held();
    return !is_marking_;
  };
  if (!done_.wait_for(lock, was_closed ? kLongestWrite : kLongestSync, is_done)) {
    log_warning("disk_slow");
  }
}

void Disk::save_closed_at(uint64_t closed_at) {
  thread_.post([this, closed_at] {
    wire::Report mark;
    mark.set_closed_at(closed_at);
    const Result<> saved =
        replace_mark(runtime_.options.data_dir / kCordonFile,
                     closed_at != 0 ? std::optional(mark.SerializeAsString()) : std::nullopt);
    if (!saved) log_error("disk_error", {{"reason", saved.error()}});
  });
}

void Disk::write_mark() {
  MutexLock lock(mutex_);
  std::optional<std::string> written;
  do {
    written = mark_;
    lock.unlock();
    const Result<> saved = replace_mark(runtime_.options.data_dir / kClosedFile, written);
    if (!saved) log_error("disk_error", {{"reason", saved.error()}});
    lock.lock();
  } while (written != mark_);
  is_marking_ = false;
  done_.notify_all();
}

void Disk::save(const wire::Past& past) { write(runtime_.options.data_dir / kPastFile, &past); }

void Disk::write(const std::filesystem::path& file, const google::protobuf::MessageLite* contents) {
  MutexLock lock(mutex_);
  unwritten_[file] = contents ? std::optional(contents->SerializeAsString()) : std::nullopt;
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
      runtime_.check_write(write_file(change.key(), *change.mapped(), Readers::kOwner));
    } else {
      std::error_code ignored;
      std::filesystem::remove(change.key(), ignored);
    }
    lock.lock();
  }
  writing_ = false;
  done_.notify_all();
}

}  // namespace ferry::agent
