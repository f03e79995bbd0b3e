#include "programs/agent/disk.h"

#include <future>

#include "base/files.h"
#include "programs/agent/outcome_files.h"

namespace ferry::agent {
namespace {

constexpr Duration kLongestWrite = 200ms;
constexpr Duration kLongestSync = 2s;
constexpr Duration kRetryPause = 1s;
constexpr int kReadAttempts = 3;

// None if there is no such file, and an empty message if it is damaged.
template <typename Message>
Result<std::optional<Message>> read_message(const std::filesystem::path& file) {
  Result<std::string> text;
  for (int attempt = 0; attempt < kReadAttempts; ++attempt) {
    std::error_code ignored;
    const std::filesystem::file_status status = std::filesystem::status(file, ignored);
    if (status_known(status) && !is_regular_file(status)) return std::optional<Message>();
    text = read_file(file);
    if (Message message; text) {
      return std::optional(message.ParseFromString(*text) ? message : Message());
    }
  }
  log_error("disk_error", {{"reason", text.error()}});
  return fail(text.error());
}

Result<> replace(const std::filesystem::path& file, const std::optional<std::string>& text) {
  if (text) return write_file_durably(file, *text, Readers::kOwner);
  if (::unlink(file.c_str()) != 0 && errno != ENOENT) {
    return fail_with_errno("can't remove " + file.string());
  }
  return sync_to_disk({file.parent_path()});
}

Result<> replace_outcome(const std::filesystem::path& file,
                         const std::optional<std::string>& text) {
  if (text) return write_file(file, *text, Readers::kOwner);
  ::unlink(file.c_str());  // one that is left is only reported again
  return {};
}

// Earlier orders must not pass for the latest. An empty mark still keeps the host closed.
bool empty_mark(const std::filesystem::path& file) {
  std::error_code error;
  std::filesystem::resize_file(file, 0, error);
  return !error && sync_to_disk({file, file.parent_path()});
}

// Returns whether there was any.
bool forget_what_may_be_stale(wire::Past& past) {
  const size_t before = past.ByteSizeLong();
  past.clear_residents();
  for (wire::Past::End& end : *past.mutable_ends()) end.clear_spec();
  return past.ByteSizeLong() < before;
}

// No roll takes an empty level for its own.
std::string read_level(const std::filesystem::path& file) {
  const std::string text = read_file(file).value_or("");
  return migration::printable(text.substr(0, text.find('\n')));
}

}  // namespace

Disk::Disk(Runtime& runtime, std::function<void()> on_written)
    : runtime_(runtime), on_written_(std::move(on_written)) {}

bool Disk::has_kept_past() const {
  std::error_code unknown;
  return std::filesystem::exists(folder_ / kSignOfKeptPast, unknown);
}

Result<> Disk::take_over_past() const {
  if (has_kept_past()) return {};
  auto past = read_message<wire::Past>(past_file_);
  if (!past) return fail(past.error());
  if (*past && forget_what_may_be_stale(**past)) {
    if (auto saved = replace(past_file_, (*past)->SerializeAsString()); !saved) return saved;
  }
  return make_folder_durably(folder_ / kSignOfKeptPast);
}

Disk::Contents Disk::read_all() const {
  Contents contents{.outcomes = read_outcomes(folder_),
                    .patch_level = read_level(runtime_.options.patch_level_file)};
  const auto past = read_message<wire::Past>(past_file_);
  const auto closed = read_message<wire::Report>(closed_file_);
  const auto cordon = read_message<wire::Report>(cordon_file_);
  if (past && *past) contents.past = **past;
  if (!has_kept_past()) forget_what_may_be_stale(contents.past);
  if (cordon && *cordon) contents.closed_at = (*cordon)->closed_at();
  // A host that can't tell whether it was closed boots closed.
  contents.closed = closed && (*closed || cordon) ? *closed : wire::Report();
  return contents;
}

std::optional<Disk::Contents> Disk::read(Duration patience, std::function<void(Contents)> on_late) {
  const auto promise = std::make_shared<std::promise<Contents>>();
  const std::shared_future<Contents> contents = promise->get_future();
  thread_.post([this, promise] {
    promise->set_value(read_all());
    if (const Result<> taken = take_over_past(); !taken) {
      log_error("disk_error", {{"reason", taken.error()}});
    }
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

void Disk::save(const wire::Outcome& outcome) {
  if (begin_write(folder_ / outcome.id(), outcome.SerializeAsString())) await_writes(kLongestWrite);
}

void Disk::erase(const std::string& id) {
  if (begin_write(folder_ / id, std::nullopt)) await_writes(kLongestWrite);
}

void Disk::save(const wire::Past& past, bool waits) {
  if (begin_write(past_file_, past.SerializeAsString()) && waits) await_writes(kLongestWrite);
}

void Disk::save_closed(const wire::Report& state) {
  wire::Report mark;
  mark.set_cell(state.cell());
  mark.set_closed_by_term(state.closed_by_term());
  mark.set_closed_by_sequence(state.closed_by_sequence());
  mark.set_closed_at(state.closed_at());
  const bool is_closed = state.stays_closed();
  const bool is_first =
      begin_write(closed_file_, is_closed ? Text(mark.SerializeAsString()) : Text());
  const bool is_repeated = std::exchange(was_closed_, is_closed) && is_closed;
  // A leader repeats its orders until they are answered, so a long wait for each would never end.
  if (is_first || !is_repeated) await_writes(is_repeated ? kLongestWrite : kLongestSync);
}

void Disk::save_closed_at(uint64_t closed_at) {
  wire::Report mark;
  mark.set_closed_at(closed_at);
  begin_write(cordon_file_, closed_at != 0 ? Text(mark.SerializeAsString()) : Text());
}

host::Machine::Backlog Disk::backlog() const {
  const MutexLock lock(mutex_);
  const auto must_last = [this](const auto& change) {
    return change.first.parent_path() != folder_;
  };
  const bool hangs = busy_since_ && net::now() - *busy_since_ >= kLongestSync;
  return {.is_writing = !unconfirmed_.empty() || std::ranges::any_of(unwritten_, must_last),
          .lacks_mark = !is_marked_,
          .trouble = error_.empty() && hangs ? "its disk does not answer" : error_};
}

bool Disk::begin_write(const std::filesystem::path& file, Text text) {
  const MutexLock lock(mutex_);
  if (file == closed_file_) is_closed_ = text.has_value();
  is_marked_ &= is_closed_;
  unwritten_[file] = std::move(text);
  if (busy_since_) return false;
  busy_since_ = net::now();
  thread_.post([this] { write_changes(); });
  return true;
}

void Disk::await_writes(Duration patience) {
  MutexLock lock(mutex_);
  const auto is_done = [this] {
    mutex_.assert_held();
    return !busy_since_;
  };
  if (!done_.wait_for(lock, patience, is_done)) log_warning("disk_slow");
}

void Disk::write_changes() {
  MutexLock lock(mutex_);
  while (!unwritten_.empty()) {
    const auto change = unwritten_.extract(unwritten_.begin());
    const std::filesystem::path& file = change.key();
    const Text& text = change.mapped();
    busy_since_ = net::now();
    if (file.parent_path() == folder_) {
      lock.unlock();
      runtime_.check_write(replace_outcome(file, text));
      lock.lock();
      continue;
    }
    const bool is_first_try = unconfirmed_.insert_or_assign(file, text).second;
    lock.unlock();
    const Result<> saved = replace(file, text);
    const bool is_mark = file == closed_file_ && text && (saved || empty_mark(file));
    if (is_first_try) runtime_.check_write(saved);
    if (!saved) retry_later();
    lock.lock();
    if (saved) unconfirmed_.erase(file);
    if (!saved || unconfirmed_.empty()) error_ = saved ? "" : saved.error();
    if (file == closed_file_) has_closed_file_ = is_mark;
    note_mark();
    runtime_.host.post(on_written_);
  }
  busy_since_.reset();
  done_.notify_all();
}

// Without the date of an evacuation, a roll could open the host after a restore.
void Disk::note_mark() {
  is_marked_ |= is_closed_ && has_closed_file_ && !unwritten_.contains(cordon_file_) &&
                !unconfirmed_.contains(cordon_file_);
}

void Disk::retry_later() {
  if (std::exchange(will_retry_, true)) return;
  thread_.after(kRetryPause, [this] {
    will_retry_ = false;
    MutexLock lock(mutex_);
    unwritten_.insert(unconfirmed_.begin(), unconfirmed_.end());  // unless a later text waits
    lock.unlock();
    write_changes();
  });
}

}  // namespace ferry::agent
