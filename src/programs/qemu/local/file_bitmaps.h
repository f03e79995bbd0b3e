#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "core/migration/page_range.h"
#include "programs/qemu/disks/disks.h"
#include "programs/qemu/links/qmp.h"
#include "wire/disks.h"

namespace ferry::qemu {

// Finds the writes to a VM's local files, by a dirty bitmap on the node of each *file*. That node
// lies beneath qcow2 and encryption, so it sees their own writes too, and no format is understood.
//
// Promise 6: each file has a bitmap that records at every moment, and one is removed only after
// its bits have been handed out. A call that fails half way thus loses no write, and may be made
// again. QEMU sets a bit when a write has ended, so one that is under way goes to the newer bitmap.
class FileBitmaps {
 public:
  // Spaces the VM's writes out, or lets them go again.
  using Brake = std::function<void(bool on)>;
  // Gets rising ranges of blocks, as disks.proto numbers them.
  using Found = std::function<void(const migration::PageRanges& written)>;

  // `socket` is a path at which QEMU's NBD server may listen for a moment.
  FileBitmaps(Qmp& qemu, std::filesystem::path socket, Brake brake)
      : qemu_(qemu), socket_(std::move(socket)), brake_(std::move(brake)) {}

  // Nothing may be tracked. After a failure, nothing is.
  Result<> begin(const wire::LocalDisks& local, const OpenedFiles& opened);
  // Hands out all that was written since begin() or the last collect(), and perhaps more.
  Result<> collect(const Found& found);
  // The same, in fewer commands, since the next call hands it all out again. For a stopped VM.
  Result<> peek(const Found& found);
  // Fails if QEMU has written to a base since begin(), as a block commit does.
  Result<> check_bases();
  void end();

  // QEMU may have bitmaps, nodes or a server of Ferry's that serve no purpose.
  bool has_leftovers() const { return has_leftovers_; }
  // Takes all of them for such, and asks QEMU nothing.
  void start_afresh();
  Result<> remove_leftovers();

  std::set<std::string> written_nodes() const;

 private:
  struct Tracked {
    wire::DiskFile file;
    std::string node;
    migration::PageRange blocks;
    uint64_t granularity = 0;
    std::vector<std::string> bitmaps;  // the older first, if there are two

    bool is_base() const { return file.kind() == wire::DiskFile::BASE; }
  };
  // A node that stores nothing, and has a copy of one file's bits.
  struct Scratch {
    std::string node;
    uint64_t bytes = 0;
    migration::PageRange blocks;
  };

  Result<> add_bitmap(Tracked& tracked);
  Result<> read(size_t newest_left_out, const Found& found);
  Result<Scratch> copy_bits(const Tracked& tracked, size_t newest_left_out);
  Result<> merge_into(const Scratch& scratch, const Tracked& tracked, size_t newest_left_out);
  Result<> read_copies(const std::vector<Scratch>& copies, const Found& found);
  Result<> read_copy(const Scratch& copy, const Found& found);
  Result<> stop_leftover_server();
  void remove(std::string_view command, boost::json::object arguments);
  bool is_in_use(const std::string& node, const std::string& bitmap) const;

  Qmp& qemu_;
  const std::filesystem::path socket_;
  const Brake brake_;
  std::vector<Tracked> tracked_;
  uint64_t names_ = 0;  // that it has made up
  bool has_leftovers_ = false;
  bool may_serve_ = false;  // an NBD server of ours is among those
};

// Of the file at that path, or of the device.
Result<uint64_t> size_of(const wire::DiskFile& file);

}  // namespace ferry::qemu
