#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "core/migration/disk_job.h"

namespace ferry::disks {

// The open files of one copy of a guest's disks, as one row of blocks. Any call may wait for the
// storage. Thread-safe.
class DiskFiles {
 public:
  enum class Use {
    kRead,  // past the kernel's cache, which can be stale beside a hypervisor's direct writes
    kWrite,
    kCreate,  // and write. It makes each file that is missing or empty, all holes
  };

  static Result<DiskFiles> open(const std::filesystem::path& folder, const wire::LocalDisks& disks,
                                Use use);
  // A real VM's, with a descriptor for each. A destination has none for a base that it had already.
  static DiskFiles of(const std::filesystem::path& folder, const wire::LocalDisks& disks,
                      std::vector<Fd> fds);
  static std::filesystem::path path_of(const std::filesystem::path& folder, int disk);

  const std::filesystem::path& folder() const { return folder_; }
  int fd(size_t disk) const { return files_.at(disk).fd.get(); }

  // Each does the job of that name (disk_job.h). find_data() is for round 0 of a kList.
  Result<> find_data(migration::DiskJob& job) const;
  Result<> read(migration::DiskJob& job) const;
  Result<> write(const migration::DiskJob& job) const;
  Result<> sync(const migration::DiskJob& job) const;
  // What the last sync noted; the beginning, if there was none.
  static Result<wire::DiskPosition> position_in(const std::filesystem::path& folder);

 private:
  struct File {
    Fd fd;
    migration::PageRange blocks;
    std::optional<wire::DiskFile> named;  // a real VM's, which may end within its blocks

    bool is(wire::DiskFile::Kind kind) const { return named && named->kind() == kind; }
    // How many of those bytes lie before the end of a file whose size is fixed.
    size_t within_size(off_t offset, size_t bytes) const;
  };
  // Gets a file, an offset in it, and a number of bytes.
  using Visit = std::function<Result<>(const File& file, off_t offset, size_t bytes)>;

  Result<> for_each_part(const migration::PageRanges& ranges, const Visit& visit) const;
  static Result<> clear(const File& file, off_t offset, size_t bytes);
  Result<> set_sizes(const std::vector<uint64_t>& file_bytes) const;

  std::filesystem::path folder_;
  std::vector<File> files_;
};

}  // namespace ferry::disks
