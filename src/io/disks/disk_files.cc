#include "io/disks/disk_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <iterator>
#include <utility>

#include "base/check.h"
#include "base/files.h"

namespace ferry::disks {
namespace {

using migration::DiskBlock;
using migration::DiskJob;
using migration::PageRange;
using migration::PageRanges;

constexpr size_t kMostRangesListed = 4096;
constexpr const char* kPositionFile = "position";
constexpr DiskBlock kZeros{};

off_t offset_of(uint64_t block) { return static_cast<off_t>(block * kPageBytes); }

// `call` is pread or pwrite.
template <typename Call, typename Byte>
Result<> transfer(Call call, int fd, Byte* bytes, size_t size, off_t offset) {
  while (size > 0) {
    const ssize_t count = call(fd, bytes, size, offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return fail_with_errno("a local disk has failed");
    if (count == 0) return fail("a local disk is shorter than it should be");
    bytes += count;
    offset += count;
    size -= static_cast<size_t>(count);
  }
  return {};
}

// Leaves alone the bytes beyond the file's end. A read that ends within a block has met that end,
// and a direct read from there would be refused.
Result<> read_to_end(int fd, std::byte* bytes, size_t size, off_t offset) {
  while (size > 0) {
    const ssize_t count = ::pread(fd, bytes, size, offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return fail_with_errno("a local disk has failed");
    if (count == 0 || static_cast<size_t>(count) % kPageBytes != 0) break;
    bytes += count;
    offset += count;
    size -= static_cast<size_t>(count);
  }
  return {};
}

Result<> write_zeros(int fd, off_t offset, size_t bytes) {
  // A block device that can't discard has only the second.
  for (const int how : {FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE}) {
    if (::fallocate(fd, how | FALLOC_FL_KEEP_SIZE, offset, static_cast<off_t>(bytes)) == 0) {
      return {};
    }
    if (errno != EOPNOTSUPP) return fail_with_errno("a local disk has failed");
  }
  for (size_t at = 0; at < bytes; at += kPageBytes) {
    Result<> done =
        transfer(::pwrite, fd, kZeros.bytes.data(), std::min<size_t>(bytes - at, kPageBytes),
                 offset + static_cast<off_t>(at));
    if (!done) return done;
  }
  return {};
}

Result<uint64_t> size_of(int fd) {
  struct stat about{};
  if (::fstat(fd, &about) != 0) return fail_with_errno("a local disk has failed");
  return static_cast<uint64_t>(about.st_size);
}

size_t bytes_before(uint64_t end, off_t offset, size_t bytes) {
  return std::min<uint64_t>(bytes, end - std::min(end, static_cast<uint64_t>(offset)));
}

Result<Fd> open_file(const std::filesystem::path& path, uint64_t blocks, DiskFiles::Use use) {
  using Use = DiskFiles::Use;
  int flags = O_CLOEXEC | O_NOFOLLOW | (use == Use::kRead ? O_RDONLY : O_RDWR);
  if (use == Use::kCreate) flags |= O_CREAT;
  Fd file(::open(path.c_str(), flags | (use == Use::kRead ? O_DIRECT : 0), 0600));
  // Where nobody can write past the cache, it is never stale.
  if (!file && errno == EINVAL) file = Fd(::open(path.c_str(), flags, 0600));
  struct stat about{};
  if (!file || ::fstat(file.get(), &about) != 0) {
    return fail_with_errno("can't open " + path.string());
  }
  if (use == Use::kCreate && about.st_size == 0) {
    if (::ftruncate(file.get(), offset_of(blocks)) != 0 || ::fsync(file.get()) != 0) {
      return fail_with_errno("can't make " + path.string());
    }
  } else if (about.st_size != offset_of(blocks)) {
    return fail(path.string() + " is not of its disk's size");
  }
  return file;
}

}  // namespace

std::filesystem::path DiskFiles::path_of(const std::filesystem::path& folder, int disk) {
  return folder / ("disk" + std::to_string(disk));
}

Result<DiskFiles> DiskFiles::open(const std::filesystem::path& folder,
                                  const wire::LocalDisks& disks, Use use) {
  DiskFiles all;
  all.folder_ = folder;
  uint64_t first = 0;
  for (int disk = 0; disk < disks.blocks_size(); ++disk) {
    Result<Fd> file = open_file(path_of(folder, disk), disks.blocks(disk), use);
    if (!file) return fail(file.error());
    all.files_.push_back({std::move(*file), {first, first + disks.blocks(disk)}});
    first += disks.blocks(disk);
  }
  if (use == Use::kCreate) {
    if (const Result<> synced = sync_to_disk({folder}); !synced) return fail(synced.error());
  }
  return all;
}

DiskFiles DiskFiles::of(const std::filesystem::path& folder, const wire::LocalDisks& disks,
                        std::vector<Fd> fds) {
  DiskFiles all;
  all.folder_ = folder;
  uint64_t first = 0;
  for (int disk = 0; disk < disks.files_size(); ++disk) {
    all.files_.push_back({std::move(fds.at(static_cast<size_t>(disk))),
                          {first, first + disks.blocks(disk)},
                          disks.files(disk)});
    first += disks.blocks(disk);
  }
  return all;
}

size_t DiskFiles::File::within_size(off_t offset, size_t bytes) const {
  if (!named || is(wire::DiskFile::GROWING)) return bytes;
  return bytes_before(named->bytes(), offset, bytes);
}

Result<> DiskFiles::for_each_part(const PageRanges& ranges, const Visit& visit) const {
  for (const PageRange& range : ranges) {
    FERRY_CHECK(range.end <= files_.back().blocks.end);
    for (const File& file : files_) {
      const PageRange part{std::max(range.begin, file.blocks.begin),
                           std::min(range.end, file.blocks.end)};
      if (part.empty()) continue;
      Result<> done =
          visit(file, offset_of(part.begin - file.blocks.begin), part.size() * kPageBytes);
      if (!done) return done;
    }
  }
  return {};
}

// SEEK_HOLE scans to the next hole, however far, under a lock that the guest's writes need. So it
// is used once for each extent of round 0, and never for the ranges of a later round.
Result<> DiskFiles::find_data(DiskJob& job) const {
  job.data.clear();
  job.to = job.at.from();
  for (int disk = 0; disk < std::ssize(files_); ++disk) {
    const File& file = files_[static_cast<size_t>(disk)];
    const bool is_there_already = disk < job.at.bases_size() && !job.at.bases(disk).empty();
    if (is_there_already || file.is(wire::DiskFile::DEVICE)) {
      // A device does not tell of its holes.
      if (!is_there_already) migration::append_range(job.data, {job.to, file.blocks.end});
      job.to = std::max(job.to, file.blocks.end);
    }
    while (job.to < file.blocks.end) {
      if (job.data.size() >= kMostRangesListed) return {};
      const off_t data = ::lseek(file.fd.get(), offset_of(job.to - file.blocks.begin), SEEK_DATA);
      if (data < 0 && errno == ENXIO) {
        job.to = file.blocks.end;
        break;
      }
      const off_t hole = data < 0 ? data : ::lseek(file.fd.get(), data, SEEK_HOLE);
      if (hole < 0) return fail_with_errno("can't find the data of a local disk");
      const uint64_t first = static_cast<uint64_t>(data) / kPageBytes;
      const uint64_t end = (static_cast<uint64_t>(hole) + kPageBytes - 1) / kPageBytes;
      // It may have become a hole between the two calls.
      job.to = std::min(file.blocks.begin + std::max(end, first + 1), file.blocks.end);
      migration::append_range(job.data, {file.blocks.begin + first, job.to});
    }
  }
  return {};
}

Result<> DiskFiles::read(DiskJob& job) const {
  const PageRanges wanted = std::exchange(job.data, {});
  const auto blocks = std::make_shared<std::vector<DiskBlock>>(migration::count_pages(wanted));
  // Safe: the parts add up to the vector's size, and a block has no padding.
  auto* next = reinterpret_cast<std::byte*>(blocks->data());
  Result<> done = for_each_part(wanted, [&](const File& file, off_t offset, size_t bytes) {
    std::byte* into = std::exchange(next, next + bytes);
    return file.named ? read_to_end(file.fd.get(), into, bytes, offset)
                      : transfer(::pread, file.fd.get(), into, bytes, offset);
  });
  if (!done) return done;

  size_t seen = 0;
  size_t kept = 0;
  for (const PageRange& range : wanted) {
    for (uint64_t block = range.begin; block < range.end; ++block, ++seen) {
      const bool is_zero = std::memcmp(&(*blocks)[seen], &kZeros, sizeof kZeros) == 0;
      migration::append_range(is_zero ? job.zeros : job.data, {block, block + 1});
      if (is_zero) continue;
      if (kept != seen) (*blocks)[kept] = (*blocks)[seen];
      ++kept;
    }
  }
  blocks->resize(kept);
  job.bytes = blocks;
  return {};
}

Result<> DiskFiles::write(const DiskJob& job) const {
  FERRY_CHECK(migration::count_pages(job.data) == (job.bytes ? job.bytes->size() : 0));
  // Safe: as in read().
  const auto* next = job.bytes ? reinterpret_cast<const std::byte*>(job.bytes->data()) : nullptr;
  // Other VMs may use a base once round 0 has ended.
  const auto is_shared = [&](const File& file) {
    return !file.fd || (file.is(wire::DiskFile::BASE) && job.at.round() > 0);
  };
  const Result<> done =
      for_each_part(job.data, [&](const File& file, off_t offset, size_t bytes) -> Result<> {
        if (is_shared(file)) return fail("the source has sent blocks for a base that is in place");
        return transfer(::pwrite, file.fd.get(), std::exchange(next, next + bytes),
                        file.within_size(offset, bytes), offset);
      });
  if (!done) return done;
  return for_each_part(job.zeros, [&](const File& file, off_t offset, size_t bytes) {
    return is_shared(file) ? Result<>() : clear(file, offset, bytes);
  });
}

// What lies beyond a file's end is zeros already, and stays so if the file grows.
Result<> DiskFiles::clear(const File& file, off_t offset, size_t bytes) {
  size_t length = file.within_size(offset, bytes);
  if (file.is(wire::DiskFile::GROWING)) {
    const Result<uint64_t> size = size_of(file.fd.get());
    if (!size) return fail(size.error());
    length = bytes_before(*size, offset, bytes);
  }
  return length == 0 ? Result<>() : write_zeros(file.fd.get(), offset, length);
}

// The source took these sizes after the round was closed. So whatever this cuts off was written
// later, and comes again in the next round.
Result<> DiskFiles::set_sizes(const std::vector<uint64_t>& file_bytes) const {
  if (file_bytes.size() != files_.size()) return fail("the source has not told its files' sizes");
  for (size_t disk = 0; disk < files_.size(); ++disk) {
    const File& file = files_[disk];
    const wire::DiskFile& named = file.named.value();
    const uint64_t bytes = file_bytes[disk];
    const bool grows = file.is(wire::DiskFile::GROWING);
    if (grows ? bytes > file.blocks.size() * kPageBytes : bytes != named.bytes()) {
      return fail("the size of " + named.path() + " has changed");
    }
    if (grows && size_of(file.fd.get()).value_or(UINT64_MAX) != bytes &&
        ::ftruncate(file.fd.get(), static_cast<off_t>(bytes)) != 0) {
      return fail_with_errno("can't set the size of " + named.path());
    }
  }
  return {};
}

// Promise 6: the data first, and only then the note. The note is only for the next agent, since a
// loss of power ends the move, so it is not synced.
Result<> DiskFiles::sync(const DiskJob& job) const {
  const bool ends_round = job.at.from() == 0;
  if (ends_round && files_.front().named) {
    if (Result<> set = set_sizes(job.file_bytes); !set) return set;
  }
  for (const File& file : files_) {
    if (!file.fd) continue;
    if (::fdatasync(file.fd.get()) != 0) return fail_with_errno("can't sync a local disk");
    // A copy must not push the host's other files out of the cache.
    if (job.at.round() == 0) ::posix_fadvise(file.fd.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return write_file(folder_ / kPositionFile, job.at.SerializeAsString(), Readers::kOwner);
}

Result<wire::DiskPosition> DiskFiles::position_in(const std::filesystem::path& folder) {
  const auto text = read_file_if_present(folder / kPositionFile);
  if (!text) return fail(text.error());
  wire::DiskPosition position;
  if (!position.ParseFromString(text->value_or(""))) {
    return fail((folder / kPositionFile).string() + " is damaged");
  }
  return position;
}

}  // namespace ferry::disks
