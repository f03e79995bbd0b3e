#include "wire/disks.h"

#include <algorithm>
#include <filesystem>
#include <numeric>
#include <set>

#include "base/ids.h"
#include "wire/texts.h"

namespace ferry::wire {
namespace {

constexpr uint64_t kBlocksInMib = kMiB / kPageBytes;
// A real VM's file is given room for its data, an eighth more, and this.
constexpr uint64_t kLeastGrowthMib = 64;

uint64_t mib_for(uint64_t blocks) { return (blocks + kBlocksInMib - 1) / kBlocksInMib; }

// The figure comes from a host, and may be anything.
uint64_t data_mib_of(const LocalDisks& disks, int index) {
  return std::min(disks.files(index).data_mib(), mib_for(disks.blocks(index)));
}

bool names_each_disk(const LocalDisks& disks) { return disks.files_size() == disks.blocks_size(); }

Result<> check_file(const DiskFile& file, uint64_t blocks) {
  const std::filesystem::path path = file.path();
  if (!path.is_absolute() || !path.has_filename() ||
      path.lexically_normal().native() != file.path() || plain_text(file.path()) != file.path()) {
    return fail("the path of a local disk is not a plain one");
  }
  if (!DiskFile::Kind_IsValid(file.kind())) return fail("a local disk is of an unknown kind");
  if (file.kind() != DiskFile::GROWING &&
      (file.bytes() == 0 || file.bytes() > blocks * kPageBytes)) {
    return fail("a disk's size is out of range");
  }
  return {};
}

}  // namespace

Result<> check_disks(const LocalDisks& disks) {
  if (!is_valid_name(disks.pool())) return fail("its pool's name is not valid");
  if (disks.blocks().empty() || disks.blocks_size() > kMostDisks ||
      (has_files(disks) && !names_each_disk(disks))) {
    return fail("the number of its local disks is out of range");
  }
  for (const uint64_t blocks : disks.blocks()) {
    if (blocks == 0 || blocks > kMostDiskBlocks) return fail("a disk's size is out of range");
  }
  if (disks.ByteSizeLong() > kMostDisksBytes) {
    return fail("its local disks are too many, or their paths too long");
  }
  std::set<std::string> paths;
  for (int index = 0; index < disks.files_size(); ++index) {
    if (Result<> sound = check_file(disks.files(index), disks.blocks(index)); !sound) return sound;
    if (!paths.insert(disks.files(index).path()).second) return fail("a disk is listed twice");
  }
  return {};
}

uint64_t blocks_of(const LocalDisks& disks) {
  return std::accumulate(disks.blocks().begin(), disks.blocks().end(), uint64_t{0});
}

uint64_t data_blocks_of(const LocalDisks& disks) {
  if (!names_each_disk(disks)) return blocks_of(disks);
  uint64_t mib = 0;
  for (int index = 0; index < disks.files_size(); ++index) mib += data_mib_of(disks, index);
  return mib * kBlocksInMib;
}

uint64_t mib_of(const LocalDisks& disks) {
  if (!names_each_disk(disks)) return mib_for(blocks_of(disks));
  uint64_t mib = 0;
  for (int index = 0; index < disks.files_size(); ++index) {
    const DiskFile::Kind kind = disks.files(index).kind();
    if (kind == DiskFile::DEVICE) continue;
    const uint64_t data = data_mib_of(disks, index);
    const uint64_t growth = kind == DiskFile::BASE ? 0 : data / 8 + kLeastGrowthMib;
    mib += std::min(data + growth, mib_for(disks.blocks(index)));
  }
  return mib;
}

bool has_a_base(const LocalDisks& disks) {
  return std::ranges::count(disks.files(), DiskFile::BASE, &DiskFile::kind) > 0;
}

bool are_same_files(const LocalDisks& one, const LocalDisks& other) {
  const auto is_same = [](const DiskFile& a, const DiskFile& b) {
    return a.path() == b.path() && a.kind() == b.kind() && a.bytes() == b.bytes();
  };
  return one.pool() == other.pool() && std::ranges::equal(one.blocks(), other.blocks()) &&
         std::ranges::equal(one.files(), other.files(), is_same);
}

}  // namespace ferry::wire
