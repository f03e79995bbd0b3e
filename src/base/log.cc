#include "base/log.h"

#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <condition_variable>
#include <thread>
#include <utility>

#include "base/mutex.h"
#include "base/units.h"

namespace ferry {
namespace {

constexpr size_t kMostQueuedBytes = 1 * kMiB;
constexpr Duration kLongestFlush = 1s;

std::string format_line(std::string_view level, std::string_view event, const LogFields& fields) {
  const Duration unix_time = std::chrono::system_clock::now().time_since_epoch();
  std::string line =
      fmt::format(R"({{"time_ns":{},"level":"{}","event":"{}")", unix_time.count(), level, event);
  for (const LogField& field : fields) line += fmt::format(R"(,"{}":{})", field.key, field.json);
  return line + "}\n";
}

// Each write is of whole lines, and small enough that a pipe keeps it in one piece.
void write_lines(std::string_view lines) {
  while (!lines.empty()) {
    const size_t last_newline = lines.rfind('\n', PIPE_BUF - 1);
    const size_t size = last_newline == std::string_view::npos ? lines.size() : last_newline + 1;
    const ssize_t written = ::write(STDERR_FILENO, lines.data(), size);
    if (written > 0) {
      lines.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
      ::poll(&output, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

// The lines that wait for the log's thread. The lock is never held while writing.
class LogQueue {
 public:
  void add(const std::string& line) {
    const MutexLock lock(mutex_);
    if (dropped_ > 0 || lines_.size() + line.size() > kMostQueuedBytes) {
      ++dropped_;
    } else {
      lines_ += line;
    }
    ++added_;
    filled_.notify_one();
  }

  void flush() {
    MutexLock lock(mutex_);
    emptied_.wait_for(lock, kLongestFlush, [&, wanted = added_] {
      mutex_.assert_held();
      return written_ >= wanted;
    });
  }

  [[noreturn]] void write_for_ever() {
    MutexLock lock(mutex_);
    while (true) {
      while (added_ == written_) filled_.wait(lock);
      std::string lines = std::exchange(lines_, {});
      const uint64_t dropped = std::exchange(dropped_, 0);
      const uint64_t taken = added_;
      lock.unlock();
      if (dropped > 0) lines += format_line("warning", "log_lines_dropped", {{"lines", dropped}});
      write_lines(lines);
      lock.lock();
      written_ = taken;
      emptied_.notify_all();
    }
  }

 private:
  Mutex mutex_;
  std::condition_variable_any filled_;
  std::condition_variable_any emptied_;
  std::string lines_ FERRY_GUARDED_BY(mutex_);
  uint64_t dropped_ FERRY_GUARDED_BY(mutex_) = 0;  // since the log's thread last took lines_
  uint64_t added_ FERRY_GUARDED_BY(mutex_) = 0;
  uint64_t written_ FERRY_GUARDED_BY(mutex_) = 0;
};

// Never freed, as its thread runs until the process ends.
std::atomic<LogQueue*> log_queue = nullptr;

void write_line(std::string_view level, std::string_view event, const LogFields& fields) {
  const std::string line = format_line(level, event, fields);
  LogQueue* queue = log_queue;
  queue != nullptr ? queue->add(line) : write_lines(line);
}

}  // namespace

void start_log_thread() {
  log_queue = new LogQueue;
  std::thread([] {
    ::pthread_setname_np(::pthread_self(), "log");
    log_queue.load()->write_for_ever();
  }).detach();
}

void flush_log() {
  if (LogQueue* queue = log_queue) queue->flush();
}

LogField::LogField(std::string_view key, std::string_view text) : key(key), json("\"") {
  for (const unsigned char c : text) {
    if (c == '"' || c == '\\' || c < ' ' || c > '~') {
      json += fmt::format("\\u{:04x}", c);
    } else {
      json += static_cast<char>(c);
    }
  }
  json += '"';
}

void log_info(std::string_view event, const LogFields& fields) {
  write_line("info", event, fields);
}

void log_warning(std::string_view event, const LogFields& fields) {
  write_line("warning", event, fields);
}

void log_error(std::string_view event, const LogFields& fields) {
  write_line("error", event, fields);
}

}  // namespace ferry
