#include "programs/agent/guest_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

#include "base/files.h"
#include "base/log.h"
#include "core/migration/orders.h"

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

fs::path held_file(pid_t pid, GuestFd which) {
  return fmt::format("/proc/{}/fd/{}", pid, static_cast<int>(which));
}

fs::file_type type_of(const fs::path& path) {
  std::error_code ignored;
  return fs::symlink_status(path, ignored).type();
}

// The start of a plain file, or nothing if it is another kind. A guest may have chosen the file, so
// it could be huge, or a pipe, which could block for ever.
Result<std::string> read_start(const fs::path& path) {
  constexpr size_t kMostBytes = 64 * kKiB;
  std::error_code ignored;
  if (!fs::is_regular_file(path, ignored)) return std::string();
  const Fd file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  if (!file) return fail_with_errno("can't read " + path.string());
  std::array<char, kMostBytes> bytes;  // NOLINT(*-member-init): the kernel fills it
  const ssize_t count = ::pread(file.get(), bytes.data(), bytes.size(), 0);
  return std::string(bytes.data(), std::max<ssize_t>(count, 0));
}

Result<std::string> read_held_identity(pid_t pid) {
  return read_start(held_file(pid, GuestFd::kSealedIdentity));
}

wire::Report parse_identity(const std::string& bytes) {
  wire::Report identity;
  const bool is_sound = identity.ParseFromString(bytes) && !identity.guests().empty() &&
                        migration::check_spec(identity.guests(0).spec());
  return is_sound ? identity : wire::Report();
}

std::string name_of_folder(const wire::Report& identity) {
  return folder_name(identity.guests(0).spec(), Generation(identity.guests(0).generation()));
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

std::string folder_name(const wire::VmSpec& spec, Generation generation) {
  return fmt::format("{}{}{}.{}", spec.name(), spec.name().empty() ? "" : "@", spec.vm(),
                     generation.value);
}

bool may_be_guests_folder(const fs::path& folder) {
  const std::string ending = folder.extension();
  if (type_of(folder) != fs::file_type::directory || ending.size() < 2 ||
      ending.find_first_not_of("0123456789", 1) != std::string::npos) {
    return false;
  }
  const wire::Report identity = read_identity(folder);
  return identity.guests().empty() || name_of_folder(identity) == folder.filename();
}

std::string read_plain_file(const fs::path& path) {
  return type_of(path) == fs::file_type::regular ? read_start(path).value_or("") : "";
}

Result<Fd> seal_identity(const wire::Report& identity) {
  constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE | F_SEAL_SEAL;
  Fd file(::memfd_create("ferry-identity", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || !identity.SerializeToFileDescriptor(file.get()) ||
      ::fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    return fail_with_errno("can't write the guest's identity");
  }
  return file;
}

wire::Report read_identity(const fs::path& folder) {
  return parse_identity(read_plain_file(folder / "identity"));
}

Fd open_held_file(pid_t pid, GuestFd which, int flags) {
  return Fd(::open(held_file(pid, which).c_str(), flags | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
}

Result<bool> is_guest_of(const fs::path& folder, pid_t pid) {
  const Result<std::string> held = read_held_identity(pid);
  if (!held) return fail(held.error());
  return !held->empty() && read_plain_file(folder / "identity") == *held;
}

Result<bool> restore_folder(const fs::path& folder, const LiveGuest& guest) {
  const pid_t pid = guest.pid;
  std::error_code ignored;
  if (type_of(folder) != fs::file_type::directory) fs::remove(folder, ignored);
  bool restored = false;
  for (const auto& [name, text] :
       {std::pair("identity", guest.identity.SerializeAsString()), {"pid", std::to_string(pid)}}) {
    if (read_plain_file(folder / name) == text) continue;
    if (type_of(folder / name) == fs::file_type::directory) fs::remove_all(folder / name, ignored);
    const Result<> written = write_file(folder / name, text, Readers::kOwner);
    if (!written) return fail(written.error());
    restored = true;
  }
  // A socket's file can't be made again, but the removed one still takes connections.
  const fs::path socket = folder / "socket";
  const fs::path held = held_file(pid, GuestFd::kSocketFile);
  if (type_of(socket) != fs::file_type::socket && fs::read_symlink(socket, ignored) != held) {
    fs::remove_all(socket, ignored);
    if (::symlink(held.c_str(), socket.c_str()) != 0) {
      return fail_with_errno("can't restore " + folder.string());
    }
    restored = true;
  }
  if (restored) log_warning("guest_folder_restored", {{"folder", folder.string()}});
  return restored;
}

Result<LiveGuests> find_live_guests(const fs::path& guests) {
  LiveGuests live;
  std::error_code error;
  const fs::path canonical = fs::canonical(guests, error);
  for (fs::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    const pid_t pid = std::atoi(entry->path().filename().c_str());
    const fs::path folder = pid > 0 ? folder_of(pid, canonical) : fs::path();
    if (folder.empty()) continue;
    const Result<std::string> held = read_held_identity(pid);
    if (!held && !folder_of(pid, canonical).empty()) return fail(held.error());
    // A guest can put any file in place of its sealed copy, but it can't open another's folder or
    // image. So an identity counts only if it names one of those two. The folder may have been
    // renamed.
    std::error_code ignored;
    const fs::path image = fs::read_symlink(held_file(pid, GuestFd::kImage), ignored);
    for (const wire::Report& identity :
         {read_identity(folder), parse_identity(held.value_or(""))}) {
      if (identity.guests().empty()) continue;
      const fs::path name = name_of_folder(identity);
      if (name == folder.filename() || name == image.parent_path().filename()) {
        live.try_emplace(name, LiveGuest{pid, identity});
      }
    }
  }
  if (error) return fail("can't list the processes: " + error.message());
  return live;
}

}  // namespace ferry::agent
