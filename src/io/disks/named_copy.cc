#include "io/disks/named_copy.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "base/files.h"
#include "wire/disks.h"

namespace ferry::disks {
namespace {

namespace fs = std::filesystem;
using File = wire::DiskFile;
using Mark = wire::DiskMark;

constexpr const char* kBasesFile = "bases";
// QEMU locks this byte of an image for as long as it may write it.
constexpr off_t kWriterLockByte = 101;
constexpr const char* kNeedsRights = ", which may need /usr/share/ferry/local-disks.conf";

using Identity = std::pair<dev_t, ino_t>;

// Both give zeros if there is no such file.
Identity identity_of(const fs::path& path) {
  struct stat about{};
  return ::lstat(path.c_str(), &about) == 0 ? Identity(about.st_dev, about.st_ino) : Identity();
}

Identity identity_of(const Fd& file) {
  struct stat about{};
  return ::fstat(file.get(), &about) == 0 ? Identity(about.st_dev, about.st_ino) : Identity();
}

template <typename One>
bool is_same_file(const One& one, const fs::path& other) {
  const Identity identity = identity_of(one);
  return identity != Identity() && identity == identity_of(other);
}

Result<bool> is_there(const fs::path& path) {
  struct stat about{};
  if (::lstat(path.c_str(), &about) == 0) return true;
  if (errno == ENOENT) return false;
  return fail_with_errno("can't look at " + path.string());
}

bool is_being_written(const Fd& file) {
  struct flock lock{
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kWriterLockByte, .l_len = 1};
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

Result<> give_access(const Fd& file, const File::Access& access, const std::string& path) {
  struct stat about{};
  if (::fstat(file.get(), &about) != 0 || ::fchmod(file.get(), access.mode() & 0777U) != 0 ||
      ((about.st_uid != access.user() || about.st_gid != access.group()) &&
       ::fchown(file.get(), access.user(), access.group()) != 0)) {
    return fail(fail_with_errno("can't give " + path + " to its owner").value() + kNeedsRights);
  }
  return {};
}

Result<> sync_folder(const Fd& folder, const std::string& path) {
  if (::fsync(folder.get()) == 0) return {};
  return fail_with_errno("can't sync the folder of " + path);
}

std::string name_in_folder(const File& file) { return fs::path(file.path()).filename().string(); }

Failure fail_as_taken(const File& file) {
  return fail("this host has another file at " + file.path());
}

}  // namespace

bool lies_in(const fs::path& path, const fs::path& folder) {
  return path.native().starts_with((folder / "").lexically_normal().native());
}

// A device can't be told from a later one at its path, so its mark counts only until it is set
// aside. The after-move command then removes the device.
Result<> check_not_stale(const fs::path& pool, const std::string& path) {
  std::error_code error;
  const fs::path target = fs::canonical(path, error);
  for (fs::directory_iterator folder(pool, error), end; !error && folder != end;
       folder.increment(error)) {
    if (std::ranges::count(folder->path().filename().string(), '@') != 2) continue;
    const auto text = read_file_if_present(folder->path() / kMarkFile);
    if (text && !text->has_value()) continue;
    Mark mark;
    const bool is_read = text && mark.ParseFromString(text->value()) && mark.has_disks();
    if (is_read && mark.state() == Mark::CURRENT) continue;
    for (int disk = 0; disk < (is_read ? mark.disks().files_size() : wire::kMostDisks); ++disk) {
      const File& file = is_read ? mark.disks().files(disk) : File::default_instance();
      const bool is_its_file = file.kind() == File::DEVICE
                                   ? file.path() == path && mark.state() != Mark::SET_ASIDE
                                   : is_same_file(target, DiskFiles::path_of(folder->path(), disk));
      if (file.kind() == File::BASE || !is_its_file) continue;
      return fail(fmt::format("{} may be a stale copy: its mark in {} is {}", path,
                              folder->path().string(),
                              is_read ? Mark::State_Name(mark.state()) : "unreadable"));
    }
  }
  return {};
}

bool NamedCopy::is_own(int disk) const {
  return file(disk).kind() == File::FIXED || file(disk).kind() == File::GROWING;
}

// The path comes from another host, and the pool's folders may be another user's.
Result<Fd> NamedCopy::open_folder_of(int disk, Missing missing) const {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
  const std::string& path = file(disk).path();
  const fs::path within = fs::path(path).lexically_relative(place_.pool);
  if (!lies_in(path, place_.pool) || within.empty() ||
      std::ranges::count(within.begin()->string(), '@') == 2) {
    return fail(fmt::format("{} is not in the pool {}", path, mark_.disks().pool()));
  }
  Fd folder(::open(place_.pool.c_str(), kFlags));
  if (!folder) return fail_with_errno("can't open " + place_.pool.string());
  const dev_t pools_device = identity_of(folder).first;
  for (const fs::path& name : within.parent_path()) {
    const bool is_new =
        missing == Missing::kIsMade && ::mkdirat(folder.get(), name.c_str(), 0700) == 0;
    if (missing == Missing::kIsMade && !is_new && errno != EEXIST) {
      return fail_with_errno("can't make the folder of " + path);
    }
    Fd next(::openat(folder.get(), name.c_str(), kFlags | O_NOFOLLOW));
    if (!next && errno == ENOENT && missing == Missing::kIsNothing) return Fd();
    if (!next) return fail_with_errno("can't open the folder of " + path);
    if (identity_of(next).first != pools_device) {
      return fail(path + " is not on its pool's file system");
    }
    Result<> made = is_new ? give_access(next, file(disk).folder(), path) : Result<>();
    if (made && is_new) made = sync_folder(next, path);
    if (made && is_new) made = sync_folder(folder, path);
    if (!made) return fail(made.error());
    folder = std::move(next);
  }
  return folder;
}

Result<Fd> NamedCopy::open_at_path(int disk, bool is_direct) const {
  constexpr int kFlags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;  // a pipe would block
  Result<Fd> folder = open_folder_of(disk, Missing::kIsNothing);
  if (!folder || !*folder) return folder;
  const std::string name = name_in_folder(file(disk));
  Fd found(::openat(folder->get(), name.c_str(), kFlags | (is_direct ? O_DIRECT : 0)));
  // Where nobody can write past the cache, it is never stale.
  if (!found && errno == EINVAL) found = Fd(::openat(folder->get(), name.c_str(), kFlags));
  if (!found && errno == ENOENT) return Fd();
  struct stat about{};
  if (!found || ::fstat(found.get(), &about) != 0) {
    return fail_with_errno("can't open " + file(disk).path());
  }
  if (!S_ISREG(about.st_mode)) return fail(file(disk).path() + " is not a plain file");
  return found;
}

// udev names each device by a link, so that is followed.
Result<Fd> NamedCopy::open_device(int disk, int flags) const {
  const std::string& path = file(disk).path();
  const auto has_it = [&](const std::string& folder) { return lies_in(path, folder); };
  if (std::ranges::none_of(place_.device_folders, has_it)) {
    return fail(path + " is not among this host's local-devices");
  }
  std::error_code unknown;
  if (!fs::is_block_file(path, unknown)) {
    return fail(path + " is not a block device: the before-move command must make it");
  }
  Fd device(::open(path.c_str(), flags | O_CLOEXEC));
  if (!device) return fail_with_errno("can't open " + path);
  if (std::cmp_not_equal(::lseek(device.get(), 0, SEEK_END), file(disk).bytes())) {
    return fail(fmt::format("{} does not have exactly {} bytes", path, file(disk).bytes()));
  }
  return device;
}

Result<DiskFiles> NamedCopy::open_to_read() const {
  std::vector<Fd> fds;
  for (int disk = 0; disk < count(); ++disk) {
    const std::string& path = file(disk).path();
    Result<Fd> found = file(disk).kind() == File::DEVICE ? open_device(disk, O_RDONLY | O_DIRECT)
                                                         : open_at_path(disk, /*is_direct=*/true);
    if (!found) return fail(found.error());
    if (!*found) return fail(path + " is gone");
    if (file(disk).kind() == File::DEVICE) {
      const Result<bool> is_shared = has_stamp(disk, *found);
      if (!is_shared) return fail(is_shared.error());
      if (*is_shared) return fail(path + " has the destination's stamp, so both hosts share it");
    }
    if (is_own(disk)) {
      const std::string opened = fmt::format("/proc/self/fd/{}", found->get());
      const fs::path link = link_of(disk);
      if (::linkat(AT_FDCWD, opened.c_str(), AT_FDCWD, link.c_str(), AT_SYMLINK_FOLLOW) != 0 &&
          errno != EEXIST) {
        return fail(fail_with_errno("can't make a link to " + path).value() + kNeedsRights);
      }
      if (!is_same_file(*found, link)) return fail(path + " has been replaced");
    }
    fds.push_back(std::move(*found));
  }
  if (const Result<> synced = sync_to_disk({place_.folder}); !synced) return fail(synced.error());
  return DiskFiles::of(place_.folder, mark_.disks(), std::move(fds));
}

Result<> NamedCopy::compare_bases(const DiskFiles& files, const wire::DiskPosition& theirs,
                                  BaseDigests& digests) const {
  for (int disk = 0; disk < theirs.bases_size(); ++disk) {
    if (theirs.bases(disk).empty()) continue;
    if (disk >= count() || file(disk).kind() != File::BASE) {
      return fail("the destination claims to have a disk that is no base");
    }
    const Result<std::string> ours = digests.of(files.fd(static_cast<size_t>(disk)));
    if (!ours) return fail(ours.error());
    if (*ours != theirs.bases(disk)) {
      return fail("the destination has another file at " + file(disk).path());
    }
  }
  return {};
}

// It only spares a copy in vain, since publish() replaces nothing.
Result<> NamedCopy::check_paths_free(const std::vector<fs::path>& earlier) const {
  for (int disk = 0; disk < count(); ++disk) {
    if (!is_own(disk)) continue;
    const Result<Fd> found = open_at_path(disk);
    if (!found) return fail(found.error());
    const auto has_it = [&](const fs::path& link) { return is_same_file(*found, link); };
    if (*found && std::ranges::none_of(earlier, has_it)) return fail_as_taken(file(disk));
  }
  return {};
}

Result<bool> NamedCopy::has_stamp(int disk, const Fd& device) const {
  const std::string stamp = fmt::format("ferry {}\n", mark_.arrived_by());
  migration::DiskBlock first{};
  if (::pread(device.get(), &first, sizeof first, 0) < 0) {
    return fail_with_errno("can't read " + file(disk).path());
  }
  return std::memcmp(&first, stamp.data(), std::min(stamp.size(), sizeof first)) == 0;
}

// The stamp is the before-move command's word that the device is new, and for this very move. The
// copy overwrites it, so an empty file in the folder keeps that word for the next agent.
Result<Fd> NamedCopy::claim_device(int disk) const {
  Result<Fd> device = open_device(disk, O_RDWR | O_EXCL);  // which fails if it is mounted
  const Result<bool> is_claimed = is_there(link_of(disk));
  if (!is_claimed) return fail(is_claimed.error());
  if (!device || *is_claimed) return device;
  const Result<bool> is_stamped = has_stamp(disk, *device);
  if (!is_stamped) return fail(is_stamped.error());
  if (!*is_stamped) {
    return fail(file(disk).path() + " was not stamped for this move by the before-move command");
  }
  const Result<> claimed = write_file(link_of(disk), "", Readers::kOwner);
  if (!claimed) return fail(claimed.error());
  return device;
}

Result<Fd> NamedCopy::make_file(int disk, bool has_begun) const {
  const File& wanted = file(disk);
  const Result<bool> is_made = is_there(link_of(disk));
  if (!is_made) return fail(is_made.error());
  if (wanted.kind() == File::BASE && !*is_made) {
    const Result<Fd> there = open_at_path(disk);
    if (!there) return fail(there.error());
    if (*there) return Fd();
  }
  const int flags = O_RDWR | O_NOFOLLOW | O_CLOEXEC | (has_begun ? 0 : O_CREAT);
  Fd made(::open(link_of(disk).c_str(), flags, 0600));
  if (!made) return fail_with_errno("can't open the copy of " + wanted.path());
  if (has_begun) return made;
  if (wanted.kind() != File::GROWING &&
      ::ftruncate(made.get(), static_cast<off_t>(wanted.bytes())) != 0) {
    return fail_with_errno("can't make the copy of " + wanted.path());
  }
  const Result<> given = give_access(made, wanted.access(), wanted.path());
  if (!given) return fail(given.error());
  if (::fsync(made.get()) != 0) return fail_with_errno("can't make the copy of " + wanted.path());
  return made;
}

Result<DiskFiles> NamedCopy::open_to_write(bool has_begun) const {
  std::vector<Fd> fds;
  for (int disk = 0; disk < count(); ++disk) {
    Result<Fd> opened =
        file(disk).kind() == File::DEVICE ? claim_device(disk) : make_file(disk, has_begun);
    if (!opened) return fail(opened.error());
    fds.push_back(std::move(*opened));
  }
  if (const Result<> synced = sync_to_disk({place_.folder}); !synced) return fail(synced.error());
  return DiskFiles::of(place_.folder, mark_.disks(), std::move(fds));
}

Result<wire::DiskPosition> NamedCopy::digest_bases(BaseDigests& digests) const {
  wire::DiskPosition ours;
  for (int disk = 0; disk < count(); ++disk) {
    std::string& digest = *ours.add_bases();
    if (file(disk).kind() != File::BASE) continue;
    const Result<bool> is_copied = is_there(link_of(disk));
    if (!is_copied) return fail(is_copied.error());
    if (*is_copied) continue;
    const Result<Fd> base = open_at_path(disk, /*is_direct=*/true);
    if (!base) return fail(base.error());
    if (!*base) return fail(file(disk).path() + " is gone");
    const Result<std::string> found = digests.of(base->get());
    if (!found) return fail(found.error());
    digest = *found;
  }
  const std::string text = ours.SerializeAsString();
  const auto first = read_file_if_present(place_.folder / kBasesFile);
  if (!first) return fail(first.error());
  if (first->value_or(text) != text) return fail("a base has changed since the copy began");
  if (first->has_value()) return ours;
  // The copy may have been deleted meanwhile, and this would make its folder again.
  Result<> noted = fail("its copy of the disks is gone");
  if (is_there(place_.folder / kMarkFile).value_or(false)) {
    noted = write_file(place_.folder / kBasesFile, text, Readers::kOwner);
  }
  if (!noted) return fail(noted.error());
  return ours;
}

Result<bool> NamedCopy::give_path(int disk) const {
  const std::string& path = file(disk).path();
  const Result<Fd> folder = open_folder_of(disk, Missing::kIsMade);
  if (!folder) return fail(folder.error());
  const std::string name = name_in_folder(file(disk));
  if (::linkat(AT_FDCWD, link_of(disk).c_str(), folder->get(), name.c_str(), 0) != 0) {
    if (errno != EEXIST) return fail_with_errno("can't make " + path);
    if (!is_same_file(fs::path(path), link_of(disk))) return false;
  }
  if (const Result<> synced = sync_folder(*folder, path); !synced) return fail(synced.error());
  return true;
}

// Another VM may have brought the same base meanwhile. One that this host had already may have
// just been fetched, and so is synced too.
Result<> NamedCopy::publish_bases(BaseDigests& digests) const {
  if (const Result<wire::DiskPosition> same = digest_bases(digests); !same) {
    return fail(same.error());
  }
  for (int disk = 0; disk < count(); ++disk) {
    if (file(disk).kind() != File::BASE) continue;
    const Fd copied(::open(link_of(disk).c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    if (!copied && errno != ENOENT) return fail_with_errno("can't open a copied base");
    const Result<bool> is_ours = copied ? give_path(disk) : Result<bool>(false);
    if (!is_ours) return fail(is_ours.error());
    if (*is_ours) continue;
    const Result<Fd> there = open_at_path(disk, /*is_direct=*/true);
    if (!there) return fail(there.error());
    if (!*there) return fail(file(disk).path() + " is gone");
    if (copied) {
      const Result<std::string> ours = digests.of(copied.get());
      const Result<std::string> theirs = ours ? digests.of(there->get()) : ours;
      if (!theirs) return fail(theirs.error());
      if (*ours != *theirs) return fail_as_taken(file(disk));
    }
    const fs::path path = file(disk).path();
    if (Result<> synced = sync_to_disk({path, path.parent_path()}); !synced) return synced;
  }
  return {};
}

Result<> NamedCopy::publish() const {
  for (int disk = 0; disk < count(); ++disk) {
    if (!is_own(disk)) continue;
    const Result<bool> is_ours = give_path(disk);
    if (!is_ours) return fail(is_ours.error());
    if (!*is_ours) return fail_as_taken(file(disk));
  }
  return {};
}

Result<> NamedCopy::check_unwritten() const {
  for (int disk = 0; disk < count(); ++disk) {
    if (!is_own(disk)) continue;
    const Fd linked(::open(link_of(disk).c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    if (!linked && errno != ENOENT) return fail_with_errno("can't open " + link_of(disk).string());
    if (linked && is_being_written(linked)) {
      return fail(file(disk).path() + " may be a stale copy, but a QEMU is writing it");
    }
  }
  return {};
}

// Nothing is taken unless all can be.
Result<> NamedCopy::withdraw() const {
  if (Result<> unwritten = check_unwritten(); !unwritten) return unwritten;
  for (int disk = 0; disk < count(); ++disk) {
    const Result<bool> is_linked = is_own(disk) ? is_there(link_of(disk)) : Result<bool>(false);
    if (!is_linked) return fail(is_linked.error());
    if (!*is_linked) continue;
    const std::string& path = file(disk).path();
    const Result<Fd> folder = open_folder_of(disk, Missing::kIsNothing);
    if (!folder) return fail(folder.error());
    if (!*folder) continue;
    const std::string name = name_in_folder(file(disk));
    struct stat about{};
    const bool is_found = ::fstatat(folder->get(), name.c_str(), &about, AT_SYMLINK_NOFOLLOW) == 0;
    if (!is_found && errno != ENOENT) return fail_with_errno("can't look at " + path);
    if (is_found && Identity(about.st_dev, about.st_ino) == identity_of(link_of(disk)) &&
        ::unlinkat(folder->get(), name.c_str(), 0) != 0) {
      return fail_with_errno("can't take away " + path);
    }
    if (Result<> synced = sync_folder(*folder, path); !synced) return synced;
  }
  return {};
}

}  // namespace ferry::disks
