#pragma once

#include <filesystem>
#include <functional>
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
  };
  // Gets a file, an offset in it, and a number of bytes.
  using Visit = std::function<Result<>(int fd, off_t offset, size_t bytes)>;

  Result<> for_each_part(const migration::PageRanges& ranges, const Visit& visit) const;

  std::filesystem::path folder_;
  std::vector<File> files_;
};

}  // namespace ferry::disks
