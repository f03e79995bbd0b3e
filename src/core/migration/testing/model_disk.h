#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/migration/disk_job.h"
#include "core/migration/page_set.h"
#include "wire/control.pb.h"

namespace ferry::migration::testing {

// A guest's disk on both hosts of one move, with one byte for each block; 0 is a hole.
class ModelDisk {
 public:
  struct Copy {
    std::vector<uint8_t> cache;  // what a read gives
    std::vector<uint8_t> saved;  // what outlasts a loss of power
    wire::DiskMark::State mark = wire::DiskMark::UNMARKED;
  };

  explicit ModelDisk(uint64_t blocks);

  // The guest writes on its source, and is told that the write is saved.
  void write(uint64_t block, uint8_t value);
  void carry_out(wire::Role role, DiskJob& job, bool guest_is_stopped);
  // Promise 6, if both hosts lost power now.
  bool keeps_its_promise() const;

  std::vector<uint8_t> truth;
  Copy source;
  Copy destination;
  wire::DiskPosition noted;
  uint64_t blocks_read = 0;  // that had data
  size_t ranges_in_a_list = 100;
  std::function<bool(wire::Role, const DiskJob&)> fails = [](wire::Role, const DiskJob&) {
    return false;
  };

 private:
  void list(DiskJob& job, bool guest_is_stopped);
  void read(DiskJob& job);
  void store(const DiskJob& job);

  uint64_t open_round_ = 0;
  PageSet open_;
  PageSet closed_;
};

}  // namespace ferry::migration::testing
