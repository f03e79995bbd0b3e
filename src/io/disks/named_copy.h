#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/disks/base_digests.h"
#include "io/disks/disk_files.h"

namespace ferry::disks {

constexpr const char* kMarkFile = "mark";

// Whether the path names something within that folder, by their texts.
bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder);

// Fails if a mark in the pool says that the file at that path is, or may be, a stale copy.
Result<> check_not_stale(const std::filesystem::path& pool, const std::string& path);

// One copy of a real VM's local files. Each file that the VM writes has two names: its path, which
// is the same on every host, and a hard link in the copy's folder. That link says which file the
// mark is about, whatever happens to the path. So these rules keep every other file from harm:
//
// - A destination writes only files that it has made in the folder, and block devices that were
//   stamped for this move. A source that finds that stamp on its own device sends nothing.
// - A path is given only by link(), which replaces nothing, and through no symbolic link.
// - A path is taken away only from the folder's own file, and not while a QEMU writes that.
// - A base is never changed or taken from its path.
//
// It has no state of its own. Any call may wait for the storage.
class NamedCopy {
 public:
  struct Place {
    std::filesystem::path pool;
    std::filesystem::path folder;  // the copy's, with its mark
    std::vector<std::string> device_folders;
  };

  NamedCopy(Place place, wire::DiskMark mark) : place_(std::move(place)), mark_(std::move(mark)) {}

  // For a source.
  Result<DiskFiles> open_to_read() const;
  // `theirs` is as DiskPosition.bases.
  Result<> compare_bases(const DiskFiles& files, const wire::DiskPosition& theirs,
                         BaseDigests& digests) const;

  // For a destination. `earlier` are the links of this host's copies that are on their way out.
  Result<> check_paths_free(const std::vector<std::filesystem::path>& earlier) const;
  Result<DiskFiles> open_to_write(bool has_begun) const;
  // Those of the bases that it had already, as DiskPosition.bases. It fails if they have changed
  // since the first call.
  Result<wire::DiskPosition> digest_bases(BaseDigests& digests) const;
  // Once round 0 is synced.
  Result<> publish_bases(BaseDigests& digests) const;

  // These two are for the files that the VM writes. Both may be repeated, and outlast a loss of
  // power once they have succeeded.
  Result<> publish() const;
  Result<> withdraw() const;
  // Fails while a QEMU writes one of them.
  Result<> check_unwritten() const;

 private:
  enum class Missing { kIsMade, kIsNothing };  // a folder on a file's way

  const wire::DiskFile& file(int disk) const { return mark_.disks().files(disk); }
  int count() const { return mark_.disks().files_size(); }
  bool is_own(int disk) const;
  std::filesystem::path link_of(int disk) const { return DiskFiles::path_of(place_.folder, disk); }
  Result<Fd> open_folder_of(int disk, Missing missing) const;
  // No descriptor, if there is nothing at its path.
  Result<Fd> open_at_path(int disk, bool is_direct = false) const;
  Result<Fd> open_device(int disk, int flags) const;
  Result<bool> has_stamp(int disk, const Fd& device) const;
  Result<Fd> claim_device(int disk) const;
  Result<Fd> make_file(int disk, bool has_begun) const;
  // False if another file has that path.
  Result<bool> give_path(int disk) const;

  Place place_;
  wire::DiskMark mark_;
};

}  // namespace ferry::disks
