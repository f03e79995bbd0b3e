#include "programs/store_member/memory_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <cstdlib>
#include <limits>

namespace ferry::store_member {
namespace {

constexpr std::string_view kFolderPrefix = "ferry-store-etcd-";

// Fails if it is another user's, or is in use.
Fd lock_folder(const std::filesystem::path& path) {
  Fd lock(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat about{};
  const bool is_ours = lock && ::fstat(lock.get(), &about) == 0 && about.st_uid == ::geteuid();
  return is_ours && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(lock) : Fd();
}

void remove_abandoned_folders(const std::filesystem::path& root) {
  std::error_code failed;
  for (const auto& entry : std::filesystem::directory_iterator(root, failed)) {
    if (!entry.path().filename().string().starts_with(kFolderPrefix)) continue;
    if (std::filesystem::is_empty(entry, failed)) continue;  // it may be about to be locked
    if (const Fd lock = lock_folder(entry)) std::filesystem::remove_all(entry, failed);
  }
}

}  // namespace

std::string MemoryFolder::root() {
  const char* named = std::getenv("FERRY_STORE_MEMORY");
  return named != nullptr ? named : "/dev/shm";
}

MemoryFolder::Space MemoryFolder::space() {
  constexpr uint64_t kNoLimit = std::numeric_limits<int64_t>::max();
  struct statfs about{};
  if (::statfs(root().c_str(), &about) != 0 || about.f_blocks == 0) return {kNoLimit, kNoLimit};
  return {about.f_blocks * about.f_bsize, about.f_bavail * about.f_bsize};
}

Result<MemoryFolder> MemoryFolder::make() {
  const std::string root = MemoryFolder::root();
  struct statfs kind{};
  if (::statfs(root.c_str(), &kind) != 0) return fail_with_errno("can't use " + root);
  if (kind.f_type != TMPFS_MAGIC) {
    return fail(root + " is not in memory; set FERRY_STORE_MEMORY to a folder in a tmpfs");
  }
  remove_abandoned_folders(root);
  std::string path = (std::filesystem::absolute(root) / kFolderPrefix).string() + "XXXXXX";
  Fd lock = ::mkdtemp(path.data()) != nullptr ? lock_folder(path) : Fd();
  if (!lock) return fail_with_errno("can't make a folder in " + root);
  return MemoryFolder(path, std::move(lock));
}

MemoryFolder::~MemoryFolder() {
  std::error_code removed_at_next_start;
  if (lock_) std::filesystem::remove_all(path_, removed_at_next_start);
}

}  // namespace ferry::store_member
