#include "programs/qemu/files.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "wire/machine.h"

namespace ferry::qemu {
namespace {

// QEMU locks byte 100 + N of a disk image while it holds permission N, and writing is permission 1.
constexpr off_t kWriterLockByte = 101;

// The byte is far from QEMU's own, and the same on every host: FNV-1a's hash of the name.
flock lock_for_mark(short type, const VmId& vm, Generation generation) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char letter : vm.value) hash = (hash ^ static_cast<uint8_t>(letter)) * 0x100000001b3;
  constexpr uint64_t kFirstByte = uint64_t{1} << 61;
  const auto byte = static_cast<off_t>(kFirstByte + (hash + generation.value) % kFirstByte);
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
}

// The layout is that of docs/interop/qcow2.txt in QEMU's source. Numbers are big-endian.
bool qcow2_names_another_file(const Fd& file) {
  constexpr size_t kVersionAt = 7;
  constexpr size_t kBackingFileOffsetAt = 8;
  constexpr size_t kIncompatibleFeaturesAt = 79;
  constexpr uint8_t kExternalDataFile = 1 << 2;
  std::array<uint8_t, 80> header{};
  std::ignore = ::pread(file.get(), header.data(), header.size(), 0);
  const auto* backing = &header[kBackingFileOffsetAt];
  return std::any_of(backing, backing + sizeof(uint64_t), std::identity()) ||
         (header[kVersionAt] > 2 && (header[kIncompatibleFeaturesAt] & kExternalDataFile) != 0);
}

}  // namespace

Result<Fd> open_allowed(const wire::Hypervisor& host, const std::string& path, int flags) {
  const std::optional<std::string> folder = wire::allowed_folder_of(host, path);
  if (!folder) return fail(path + " is not under a folder that the host allows");
  const Fd root(::open(folder->c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!root) return fail_with_errno("can't open " + *folder);
  const std::string inside = path.substr((std::filesystem::path(*folder) / "").native().size());
  const open_how how{.flags = static_cast<uint64_t>(flags | O_CLOEXEC), .resolve = RESOLVE_BENEATH};
  Fd file(static_cast<int>(::syscall(SYS_openat2, root.get(), inside.c_str(), &how, sizeof how)));
  if (file) return file;
  if (errno == EXDEV) return fail(path + " is a link that leads out of " + *folder);
  return fail_with_errno("can't open " + path);
}

Result<Fd> open_vm_file(const wire::Hypervisor& host, const std::string& path, bool writable) {
  // Without O_NONBLOCK, a named pipe would keep us waiting.
  Result<Fd> file = open_allowed(host, path, (writable ? O_RDWR : O_RDONLY) | O_NONBLOCK);
  if (!file) return file;
  struct stat status{};
  ::fstat(file->get(), &status);
  if (!S_ISREG(status.st_mode) && !S_ISBLK(status.st_mode)) return fail(path + " is not a file");
  ::fcntl(file->get(), F_SETFL, 0);
  return file;
}

Result<Fd> open_disk(const wire::Hypervisor& host, const wire::Machine::Disk& disk) {
  Result<Fd> file = open_vm_file(host, disk.path(), !disk.read_only());
  if (file && disk.format() == wire::Machine::Disk::QCOW2 && qcow2_names_another_file(*file)) {
    return fail(disk.path() + " has a backing file or an external data file");
  }
  return file;
}

Result<> mark_disk(const Fd& disk, const VmId& vm, Generation generation) {
  flock lock = lock_for_mark(F_RDLCK, vm, generation);
  if (::fcntl(disk.get(), F_OFD_SETLK, &lock) == 0) return {};
  return fail_with_errno("can't lock a disk");
}

bool has_mark(const Fd& disk, const VmId& vm, Generation generation) {
  flock lock = lock_for_mark(F_WRLCK, vm, generation);
  return ::fcntl(disk.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

bool has_writer(const Fd& disk) {
  flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kWriterLockByte, .l_len = 1};
  return ::fcntl(disk.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace ferry::qemu
