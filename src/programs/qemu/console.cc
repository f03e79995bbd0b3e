#include "programs/qemu/console.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "base/files.h"
#include "base/units.h"

namespace ferry::qemu {
namespace {

constexpr size_t kMostBytes = 256 * kKiB;
constexpr size_t kTailBytes = 8 * kKiB;

// At most that many bytes from the end, starting at a line if there is one.
std::string last_lines(const std::string& text, size_t bytes) {
  if (text.size() <= bytes) return text;
  const size_t cut = text.size() - bytes;
  const size_t newline = text.find('\n', cut);
  return text.substr(newline == std::string::npos ? cut : newline + 1);
}

Fd open_to_append(const std::filesystem::path& path) {
  return Fd(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
}

bool write_all(const Fd& file, std::string_view text) {
  return ::write(file.get(), text.data(), text.size()) == std::ssize(text);
}

}  // namespace

Console::Console(Fd socket, std::filesystem::path file, const std::filesystem::path& record)
    : socket_(std::move(socket)),
      path_(std::move(file)),
      record_(record.empty() ? Fd() : open_to_append(record)),
      file_(open_to_append(path_)) {}

bool Console::read() {
  const MutexLock lock(mutex_);
  std::array<char, 16 * kKiB> bytes;  // NOLINT(*-member-init): recv fills it
  const ssize_t count = ::recv(fd(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (count <= 0) return count < 0 && (errno == EAGAIN || errno == EINTR);
  const std::string_view text(bytes.data(), count);
  if (record_) write_all(record_, text);
  append(text);
  return true;
}

std::string Console::tail() {
  read();
  const MutexLock lock(mutex_);
  return last_lines(text_, kTailBytes);
}

void Console::continue_from(const std::string& tail) {
  const MutexLock lock(mutex_);
  append(last_lines(tail, kTailBytes));
}

void Console::append(std::string_view text) {
  text_ += text;
  if (text_.size() > kMostBytes) {
    text_ = last_lines(text_, kMostBytes / 2);
    file_ = Fd();
  }
  if (file_ && write_all(file_, text)) return;
  file_ = write_file(path_, text_, Readers::kOwner) ? open_to_append(path_) : Fd();
}

}  // namespace ferry::qemu
