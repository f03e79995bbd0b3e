#include "programs/agent/guest_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/files.h"
#include "base/log.h"

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

fs::path held_file(pid_t pid, GuestFd which) {
  return fmt::format("/proc/{}/fd/{}", pid, static_cast<int>(which));
}

bool is_missing(const fs::path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) != 0 && errno == ENOENT;
}

// A stranger's descriptor may be a pipe, and reading that could block for ever.
Result<std::string> read_held_identity(pid_t pid) {
  const fs::path path = held_file(pid, GuestFd::kIdentity);
  std::error_code ignored;
  return fs::is_regular_file(path, ignored) ? read_file(path) : std::string();
}

// The folder under `guests` with which the process was started, or an empty path.
fs::path folder_of(pid_t pid, const fs::path& guests) {
  const fs::path held = held_file(pid, GuestFd::kIdentity);
  std::error_code error;
  const fs::path identity = fs::read_symlink(held, error);
  if (error || !identity.filename().string().starts_with("identity") ||
      identity.parent_path().parent_path() != guests) {
    return {};
  }
  // The same path may name another file in another mount namespace.
  struct stat file{};
  struct stat folder{};
  const bool is_ours = ::stat(held.c_str(), &file) == 0 && ::stat(guests.c_str(), &folder) == 0 &&
                       file.st_dev == folder.st_dev && file.st_uid == ::geteuid();
  // A guest leads its session, and one that is being killed has no program any more.
  const bool is_guest =
      ::getsid(pid) == pid && !fs::read_symlink(fmt::format("/proc/{}/exe", pid), error).empty();
  return is_ours && is_guest ? identity.parent_path() : fs::path();
}

}  // namespace

wire::Report read_identity(const fs::path& folder) {
  wire::Report identity;
  const bool parsed = identity.ParseFromString(read_file(folder / "identity").value_or(""));
  return parsed ? identity : wire::Report();
}

Fd open_held_file(pid_t pid, GuestFd which, int flags) {
  return Fd(::open(held_file(pid, which).c_str(), flags | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
}

Result<bool> is_guest_of(const fs::path& folder, pid_t pid) {
  const Result<std::string> held = read_held_identity(pid);
  if (!held) return fail(held.error());
  return !held->empty() && read_file(folder / "identity") == *held;
}

Result<bool> restore_folder(const fs::path& folder, pid_t pid) {
  const bool lacks_files = is_missing(folder / "identity") || is_missing(folder / "pid");
  if (!lacks_files && !is_missing(folder / "socket")) return false;
  const Result<std::string> identity = read_held_identity(pid);
  if (!identity || identity->empty()) return fail("can't read a guest's identity");
  Result<> written = write_file(folder / "identity", *identity, Readers::kOwner);
  if (written) written = write_file(folder / "pid", std::to_string(pid), Readers::kOwner);
  if (!written) return fail(written.error());
  // A socket's file can't be made again, but the removed one still takes connections.
  if (::symlink(held_file(pid, GuestFd::kSocketFile).c_str(), (folder / "socket").c_str()) != 0 &&
      errno != EEXIST) {
    return fail_with_errno("can't restore " + folder.string());
  }
  log_warning("guest_folder_restored", {{"folder", folder.string()}});
  return true;
}

Result<std::vector<fs::path>> restore_folders(const fs::path& guests) {
  std::vector<fs::path> folders;
  std::error_code error;
  const fs::path canonical = fs::canonical(guests, error);
  for (fs::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    const pid_t pid = std::atoi(entry->path().filename().c_str());
    const fs::path folder = pid > 0 ? folder_of(pid, canonical) : fs::path();
    if (folder.empty()) continue;
    const Result<bool> restored = restore_folder(folder, pid);
    if (!restored && !folder_of(pid, canonical).empty()) return fail(restored.error());
    if (restored) folders.push_back(folder);
  }
  if (error) return fail("can't list the processes: " + error.message());
  return folders;
}

}  // namespace ferry::agent
