#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"
#include "base/mutex.h"
#include "io/disks/disk_files.h"
#include "io/disks/named_copy.h"
#include "wire/disks.h"

namespace ferry::disks {

// A host's pools of local disks. Each copy of a guest's disks has a folder in one of them, with its
// mark (docs/internals/disks.md). Three rules keep every other file from harm:
//
// - A pool has the one host and name that its file `owner` gives, so no folder has two keepers.
// - Only create() gives files to write, and only in a folder that was made for that very copy.
// - Only a folder whose mark says SET_ASIDE is ever deleted, or one that has only second names for
//   a real VM's true files. NamedCopy has the rules for those.
//
// view() never waits for a disk, and may be called on any thread. Of the others, refresh(),
// create() and reopen() share one thread. The three that change marks or paths share another, so
// that no deletion can delay them, since a stopped guest waits for a mark.
class Pools {
 public:
  static constexpr Duration kGracePeriod = 24h;

  Pools(HostId owner, const std::map<std::string, std::filesystem::path>& folders,
        std::vector<std::string> device_folders = {});

  wire::PoolsView view() const;

  // Reads the marks that it has yet to read, deletes what is due, and measures the room.
  void refresh(Duration unix_now);
  // Makes a copy with that mark, ARRIVING or CURRENT. It also opens one that was made for the same
  // migration. A mark that `is_sources` is put on a real VM's own files, which it opens to read.
  Result<DiskFiles> create(const wire::DiskMark& mark);
  // The same, but fails if that copy is gone: a process may have its files open, and would never
  // see new ones.
  Result<DiskFiles> reopen(const wire::DiskMark& mark);
  // Opens the true copy, for reading. On any thread.
  Result<DiskFiles> read(const std::string& vm, uint64_t generation) const;

  // On any thread. It does not look whether that copy exists.
  Result<NamedCopy> named_copy(const wire::DiskMark& mark) const;

  // For a migration. LEAVING applies to the guest's true copy, and the other two states to the copy
  // that `arrived_by` names.
  Result<> set_mark(const wire::DiskMark& next);
  // Puts the files of a real VM's ARRIVING copy at their paths.
  Result<> publish(const wire::DiskMark& mark);
  // Does nothing if the copy's mark is no longer `old`. A real VM's files are then at their paths
  // only if it is CURRENT or UNMARKED.
  Result<> replace_mark(const wire::DiskMark& old, wire::DiskMark::State state, Duration unix_now);

 private:
  struct Pool {
    std::filesystem::path folder;
    bool is_read = false;
    bool is_known = false;  // it hides no copy of ours
    std::string trouble = "it has yet to be read";
    uint64_t free_bytes = 0;
  };
  using Marks = std::map<std::filesystem::path, wire::DiskMark>;  // by the copy's folder

  Result<std::filesystem::path> folder_of(const std::string& pool) const;
  Result<> check_owner(const std::string& name, const std::filesystem::path& pool) const;
  bool is_never_used(const std::string& name, const std::filesystem::path& pool) const;
  Result<> read_marks(const std::string& name, const std::filesystem::path& pool);
  Marks marks_in(const std::filesystem::path& pool) const;
  Result<int64_t> measure(const std::string& name, const std::filesystem::path& pool);
  Result<> make_room(const wire::LocalDisks& disks, const std::filesystem::path& pool);
  std::optional<Marks::value_type> find_true_copy(const std::string& vm, uint64_t generation) const;
  Result<> make_folder(const std::filesystem::path& folder, const wire::DiskMark& mark);
  Result<DiskFiles> create_named(const wire::DiskMark& mark, const std::filesystem::path& pool);
  Result<> set_leaving(const wire::DiskMark& next);
  Result<> move_files(const wire::DiskMark& old, wire::DiskMark::State state) const;
  Result<> save(const std::filesystem::path& folder, const wire::DiskMark& mark);
  bool may_delete(const std::filesystem::path& folder, const wire::DiskMark& mark) const;
  Result<> erase(const std::filesystem::path& folder);

  const HostId owner_;
  const std::vector<std::string> device_folders_;
  mutable Mutex mutex_;  // never held while a disk is waited for
  std::map<std::string, Pool> pools_ FERRY_GUARDED_BY(mutex_);
  Marks marks_ FERRY_GUARDED_BY(mutex_);
  // The copies whose storage may have another mark than `marks_`.
  std::set<std::filesystem::path> unsure_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::disks
