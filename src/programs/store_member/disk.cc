#include "programs/store_member/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/files.h"

namespace ferry::store_member {

namespace fs = std::filesystem;

Result<Disk> Disk::open(const fs::path& folder) {
  std::error_code reported_by_open;
  fs::create_directories(folder, reported_by_open);
  Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::access(folder.c_str(), W_OK) != 0) {
    return fail_with_errno("can't use " + folder.string());
  }
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return fail("a store member is running on " + folder.string() + "; stop it first");
  }
  // Files that root left here would stop the service from starting.
  if (struct stat about; ::fstat(lock.get(), &about) == 0 && about.st_uid != ::geteuid()) {
    return fail("run this as the owner of " + folder.string() + ", such as with runuser");
  }
  Disk disk(folder, std::move(lock));
  fs::remove_all(disk.scratch_folder());
  return disk;
}

uint64_t Disk::store() const {
  return std::strtoull(read_file(folder_ / "current/store").value_or("").c_str(), nullptr, 10);
}

Result<> Disk::replace(uint64_t store) {
  if (fs::exists(etcd_folder() / "member/wal")) {
    fs::remove_all(folder_ / "previous");
    fs::rename(folder_ / "current", folder_ / "previous");
  }
  fs::remove_all(folder_ / "current");
  const auto number = folder_ / "current/store";
  if (auto noted = write_file(number, std::to_string(store), Readers::kEveryone); !noted) {
    return noted;
  }
  if (fs::exists(scratch_folder())) fs::rename(scratch_folder(), etcd_folder());
  return sync_to_disk({number, folder_ / "current", folder_});
}

Result<> Disk::mark_as_founder() {
  return write_file(folder_ / "current/founder", "", Readers::kEveryone);
}

bool Disk::take_founder_mark() {
  return fs::remove(folder_ / "current/founder") && sync_to_disk({folder_ / "current"});
}

}  // namespace ferry::store_member
