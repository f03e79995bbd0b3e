// A test can't count on an NFS server, so this program makes its files behave as delegated ones do
// there: no lock shows until both hosts have tried to open the file for writing. tests/stock runs
// the real thing.
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <cstdarg>

#include "base/files.h"
#include "programs/qemu/disks/disks.h"

namespace {

enum Host { kSource, kDestination };

struct Clients {
  Host acting = kSource;
  std::array<bool, 2> has_delegation{true, true};
  bool is_delegated_for_writing = false;  // to the destination
};
std::optional<Clients> nfs;

bool is_open(const char* path) {
  std::error_code ignored;
  for (int fd = 0; fd < 256; ++fd) {
    if (std::filesystem::equivalent(path, fmt::format("/proc/self/fd/{}", fd), ignored) &&
        (::syscall(SYS_fcntl, fd, F_GETFL) & O_PATH) == 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name,cert-dcl50-cpp): libc's own
extern "C" int fstatfs(int fd, struct statfs* system) noexcept {
  const long result = ::syscall(SYS_fstatfs, fd, system);
  if (nfs) system->f_type = NFS_SUPER_MAGIC;
  return static_cast<int>(result);
}

extern "C" int open(const char* path, int flags, ...) {
  if (nfs && (flags & O_ACCMODE) != O_RDONLY) {
    nfs->has_delegation.at(nfs->acting) = false;
    errno = EACCES;  // the agent may only read a disk
    return -1;
  }
  const bool is_a_disk = std::string_view(path).starts_with("/proc/self/fd/");
  if (nfs && nfs->acting == kSource && is_a_disk && !is_open(path)) {
    nfs->is_delegated_for_writing = false;
  }
  return ::openat(AT_FDCWD, path, flags, 0600);
}

extern "C" int fcntl(int fd, int command, ...) {
  va_list rest;
  va_start(rest, command);
  auto* lock = va_arg(rest, flock*);  // NOLINT(clang-analyzer-valist.Uninitialized): it is not
  va_end(rest);
  const long result = ::syscall(SYS_fcntl, fd, command, lock);
  if (nfs && command == F_OFD_GETLK &&
      (nfs->has_delegation != std::array{false, false} || nfs->is_delegated_for_writing)) {
    lock->l_type = F_UNLCK;
  }
  return static_cast<int>(result);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name,cert-dcl50-cpp)

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

TEST(DisksOnNfs, ADelegatedDiskIsKnownAndItsCopyIsRefused) {
  const fs::path folder = fs::path(testing::TempDir()) / fmt::format("ferry-nfs-{}", ::getpid());
  ASSERT_TRUE(write_file(folder / "disk", "data", Readers::kOwner));
  fs::copy(folder / "disk", folder / "copy");
  const Description offered{
      fmt::format("<domain><devices><disk><source file='{}/disk'/><target "
                  "dev='vda'/></disk></devices></domain>",
                  folder.string())};
  const VmId vm{"vm"};
  const auto find_strangers = [&] {
    return Disks::open(offered.live).value().find_strangers(offered, vm, Generation(1));
  };

  nfs.emplace();
  const Disks source = Disks::open(offered.live).value();
  EXPECT_TRUE(source.mark(vm, Generation(1), ::getpid()));
  nfs->acting = kDestination;
  EXPECT_THAT(find_strangers(), testing::IsEmpty());
  fs::rename(folder / "copy", folder / "disk");
  EXPECT_THAT(find_strangers(), testing::SizeIs(1));
  nfs.reset();
  fs::remove_all(folder);
}

TEST(DisksOnNfs, TheSourceRecallsABackingFileThatTheDestinationHoldsForWriting) {
  const fs::path base = fs::path(testing::TempDir()) / fmt::format("ferry-base-{}", ::getpid());
  ASSERT_TRUE(write_file(base, "data", Readers::kOwner));
  const Description offered{
      fmt::format("<domain><devices><disk><backingStore><source "
                  "file='{}'/></backingStore></disk></devices></domain>",
                  base.string())};
  const VmId vm{"vm"};
  Disks source = Disks::open(offered.live).value();
  const auto is_known = [&] {
    nfs->acting = kSource;
    EXPECT_TRUE(source.mark(vm, Generation(1), ::getpid()));
    nfs->acting = kDestination;
    return Disks::open(offered.live).value().find_strangers(offered, vm, Generation(1)).empty();
  };

  nfs = Clients{.is_delegated_for_writing = true};
  EXPECT_FALSE(is_known());
  nfs->acting = kSource;
  EXPECT_TRUE(source.recall_delegations());
  EXPECT_TRUE(is_known());
  nfs.reset();
  fs::remove(base);
}

}  // namespace
}  // namespace ferry::qemu
