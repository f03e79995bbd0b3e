#include "programs/qemu/local/file_bitmaps.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <utility>

#include "base/clock.h"
#include "programs/qemu/disks/drives.h"
#include "programs/qemu/local/bitmap_client.h"
#include "programs/qemu/local/local_files.h"
#include "wire/packet.h"

namespace ferry::qemu {
namespace {

using migration::PageRange;
using migration::PageRanges;

// QEMU reads a command byte by byte, and some of these are sent in the blackout. So names are
// short.
constexpr std::string_view kBitmapPrefix = "ferry-w";
constexpr std::string_view kScratchPrefix = "ferry-s";
constexpr const char* kCopy = "b";
constexpr const char* kListener = "ferry-nbd";

constexpr uint64_t kSectorBytes = 512;
// A merge stalls QEMU for about 2.5 ms with so many bits, which is 64 KiB for each of 1 TiB.
constexpr uint64_t kMostBits = uint64_t{1} << 24;
constexpr uint64_t kGranularityOfABase = 64 * kMiB;  // any write to it is one too many
constexpr int kTriesBeforeBrake = 4;
constexpr Duration kTimeToMerge = 500ms;

uint64_t in_sectors(uint64_t bytes) {
  return (bytes + kSectorBytes - 1) / kSectorBytes * kSectorBytes;
}

// From QEMU's refusal to merge bitmaps of different sizes. Zero for any other error.
uint64_t size_of_source_in(const std::string& error) {
  constexpr std::string_view kWords = "source size is ";
  const size_t at = error.find(kWords);
  if (at == std::string::npos) return 0;
  return std::strtoull(error.substr(at + kWords.size()).c_str(), nullptr, 10);
}

}  // namespace

Result<uint64_t> size_of(const wire::DiskFile& file) {
  const Fd opened(::open(file.path().c_str(), O_RDONLY | O_CLOEXEC));
  const off_t bytes = opened ? ::lseek(opened.get(), 0, SEEK_END) : -1;
  if (bytes < 0) return fail_with_errno("can't open " + file.path());
  return static_cast<uint64_t>(bytes);
}

Result<> FileBitmaps::begin(const wire::LocalDisks& local, const OpenedFiles& opened) {
  if (Result<> tidy = remove_leftovers(); !tidy) return tidy;
  std::vector<Tracked> all;
  uint64_t first = 0;
  for (int disk = 0; disk < local.files_size(); ++disk) {
    const wire::DiskFile& file = local.files(disk);
    const Result<uint64_t> bytes = size_of(file);
    if (!bytes) return fail(bytes.error());
    const PageRange blocks{first, first + local.blocks(disk)};
    first = blocks.end;
    const uint64_t granularity = file.kind() == wire::DiskFile::BASE
                                     ? kGranularityOfABase
                                     : std::max(kPageBytes, std::bit_ceil(*bytes) / kMostBits);
    // Each disk that has a base has a node of its own for it.
    const size_t before = all.size();
    for (const auto& [node, seen] : opened) {
      if (normal_path(seen.path) == file.path()) all.push_back({file, node, blocks, granularity});
    }
    if (all.size() == before) return fail("QEMU has not opened " + file.path());
  }
  tracked_ = std::move(all);
  for (Tracked& tracked : tracked_) {
    if (Result<> added = add_bitmap(tracked); !added) {
      end();
      return added;
    }
  }
  return {};
}

// A command whose answer was lost may have taken effect, so no name is used twice.
Result<> FileBitmaps::add_bitmap(Tracked& tracked) {
  const std::string name = fmt::format("{}{}", kBitmapPrefix, ++names_);
  const Result<> added =
      qemu_.order("block-dirty-bitmap-add",
                  {{"node", tracked.node}, {"name", name}, {"granularity", tracked.granularity}});
  if (!added) {
    has_leftovers_ = true;
    return fail(fmt::format("QEMU can't track {}: {}", tracked.file.path(), added.error()));
  }
  tracked.bitmaps.push_back(name);
  return {};
}

// The older bitmap goes on recording while it is read, which only adds bits.
Result<> FileBitmaps::collect(const Found& found) {
  if (Result<> tidy = remove_leftovers(); !tidy) return tidy;
  for (Tracked& tracked : tracked_) {
    // After a failed call it has a newer one already, which can't have missed anything.
    if (tracked.is_base() || tracked.bitmaps.size() > 1) continue;
    if (Result<> added = add_bitmap(tracked); !added) return added;
  }
  if (Result<> handed = read(/*newest_left_out=*/1, found); !handed) return handed;
  for (Tracked& tracked : tracked_) {
    if (tracked.is_base()) continue;
    remove("block-dirty-bitmap-remove",
           {{"node", tracked.node}, {"name", tracked.bitmaps.front()}});
    tracked.bitmaps.erase(tracked.bitmaps.begin());
  }
  return {};
}

Result<> FileBitmaps::peek(const Found& found) { return read(/*newest_left_out=*/0, found); }

// QEMU shows a bitmap only through NBD. It won't export the file under a qcow2, and any export
// would have it take back a disk that it has given up. So it exports copies.
Result<> FileBitmaps::read(size_t newest_left_out, const Found& found) {
  std::vector<Scratch> copies;
  Result<> done;
  for (const Tracked& tracked : tracked_) {
    if (!done || tracked.is_base()) continue;
    const Result<Scratch> copy = copy_bits(tracked, newest_left_out);
    if (copy) copies.push_back(*copy);
    if (!copy) done = fail(copy.error());
  }
  if (done && !copies.empty()) done = read_copies(copies, found);
  for (const Scratch& copy : copies) remove("blockdev-del", {{"node-name", copy.node}});
  return done;
}

// Two bitmaps merge only if their nodes have the same size, to the sector, and a qcow2 image may
// grow between any two commands.
Result<FileBitmaps::Scratch> FileBitmaps::copy_bits(const Tracked& tracked,
                                                    size_t newest_left_out) {
  Result<uint64_t> bytes = size_of(tracked.file);
  Result<Scratch> copy = fail("");
  int tries = 0;
  for (const Time give_up_at = now() + kTimeToMerge; bytes && !copy;) {
    const Scratch scratch{fmt::format("{}{}", kScratchPrefix, ++names_), in_sectors(*bytes),
                          tracked.blocks};
    const Result<> merged = merge_into(scratch, tracked, newest_left_out);
    if (merged) {
      copy = scratch;
    } else if (const uint64_t size = size_of_source_in(merged.error());
               size == 0 || now() > give_up_at) {
      bytes = fail(merged.error());
    } else {
      bytes = size;
      if (++tries == kTriesBeforeBrake) brake_(true);
    }
  }
  if (tries >= kTriesBeforeBrake) brake_(false);
  if (copy) return copy;
  return fail(fmt::format("can't find the writes to {}: {}", tracked.file.path(), bytes.error()));
}

// A failure leaves no node.
Result<> FileBitmaps::merge_into(const Scratch& scratch, const Tracked& tracked,
                                 size_t newest_left_out) {
  boost::json::array sources;
  for (size_t index = 0; index + newest_left_out < tracked.bitmaps.size(); ++index) {
    sources.push_back(
        boost::json::object{{"node", tracked.node}, {"name", tracked.bitmaps[index]}});
  }
  Result<> done = qemu_.order("blockdev-add", {{"driver", "null-co"},
                                               {"size", scratch.bytes},
                                               {"node-name", scratch.node},
                                               {"read-only", true}});
  if (done) {
    done = qemu_.order("block-dirty-bitmap-add", {{"node", scratch.node},
                                                  {"name", kCopy},
                                                  {"granularity", tracked.granularity},
                                                  {"disabled", true}});
  }
  if (done) {
    done =
        qemu_.order("block-dirty-bitmap-merge",
                    {{"node", scratch.node}, {"target", kCopy}, {"bitmaps", std::move(sources)}});
  }
  if (!done) remove("blockdev-del", {{"node-name", scratch.node}});
  return done;
}

// QEMU has one NBD server, which libvirt's backups want too. So ours lasts only for this call. Its
// stop also waits until its exports are gone, and their nodes can be deleted.
Result<> FileBitmaps::read_copies(const std::vector<Scratch>& copies, const Found& found) {
  const Result<Fd> listener = wire::listen_on_path(socket_, SOCK_STREAM);
  if (!listener) return fail(listener.error());
  Result<> done = qemu_.give_fd(kListener, listener->get());
  if (done) {
    const boost::json::object address{{"type", "fd"},
                                      {"data", boost::json::object{{"str", kListener}}}};
    done = qemu_.order("nbd-server-start", {{"addr", address}});
  }
  if (!done) {
    // Only the answer may have been lost.
    if (done.error().find("already running") == std::string::npos) {
      may_serve_ = has_leftovers_ = true;
    }
    return fail("QEMU can't show its bitmaps: " + done.error());
  }
  for (const Scratch& copy : copies) {
    if (done) done = read_copy(copy, found);
  }
  if (!qemu_.order("nbd-server-stop")) may_serve_ = has_leftovers_ = true;
  ::unlink(socket_.c_str());
  return done;
}

Result<> FileBitmaps::read_copy(const Scratch& copy, const Found& found) {
  Result<> exported =
      qemu_.order("block-export-add", {{"type", "nbd"},
                                       {"id", copy.node},
                                       {"node-name", copy.node},
                                       {"bitmaps", boost::json::array(1, Json(kCopy))}});
  if (!exported) return exported;
  Result<Fd> socket = wire::connect_to_path(socket_, SOCK_STREAM);
  if (!socket) return fail(socket.error());
  Result<PageRanges> written =
      read_exported_bitmap(std::move(*socket), copy.node, kCopy, copy.bytes);
  if (!written) return fail(written.error());
  if (!written->empty() && written->back().end > copy.blocks.size()) {
    return fail("a local disk has grown since the move was offered");
  }
  for (PageRange& range : *written) {
    range = {copy.blocks.begin + range.begin, copy.blocks.begin + range.end};
  }
  found(*written);
  return {};
}

Result<> FileBitmaps::check_bases() {
  if (std::ranges::none_of(tracked_, &Tracked::is_base)) return {};
  const Result<Json> nodes = drives::list_nodes(qemu_);
  if (!nodes) return fail(nodes.error());
  for (const Tracked& tracked : tracked_) {
    bool is_clean = !tracked.is_base();
    for (const Json& node : items_at(*nodes, "")) {
      if (text_at(node, "/node-name") != tracked.node) continue;
      for (const Json& bitmap : items_at(node, "/dirty-bitmaps")) {
        is_clean |=
            text_at(bitmap, "/name") == tracked.bitmaps.front() && number_at(bitmap, "/count") == 0;
      }
    }
    if (!is_clean) return fail(tracked.file.path() + " has changed since the move began");
  }
  return {};
}

void FileBitmaps::end() {
  for (const Tracked& tracked : std::exchange(tracked_, {})) {
    for (const std::string& name : tracked.bitmaps) {
      remove("block-dirty-bitmap-remove", {{"node", tracked.node}, {"name", name}});
    }
  }
}

void FileBitmaps::start_afresh() {
  tracked_.clear();
  has_leftovers_ = true;
}

void FileBitmaps::remove(std::string_view command, boost::json::object arguments) {
  has_leftovers_ |= !qemu_.order(command, std::move(arguments));
}

bool FileBitmaps::is_in_use(const std::string& node, const std::string& bitmap) const {
  return std::ranges::any_of(tracked_, [&](const Tracked& tracked) {
    return tracked.node == node && std::ranges::count(tracked.bitmaps, bitmap) > 0;
  });
}

// A server that exports anything else is libvirt's.
Result<> FileBitmaps::stop_leftover_server() {
  const Result<Json> exports = qemu_.call("query-block-exports");
  if (!exports) return fail(exports.error());
  const auto is_ours = [](const Json& one) {
    return text_at(one, "/id").starts_with(kScratchPrefix);
  };
  // That fails if there is none.
  if (std::ranges::all_of(items_at(*exports, ""), is_ours)) {
    std::ignore = qemu_.call("nbd-server-stop");
  }
  return {};
}

Result<> FileBitmaps::remove_leftovers() {
  if (!has_leftovers_) return {};
  const Result<Json> nodes = drives::list_nodes(qemu_);
  if (!nodes) return fail(nodes.error());
  const auto is_scratch = [](const Json& node) {
    return text_at(node, "/node-name").starts_with(kScratchPrefix);
  };
  if (may_serve_ || std::ranges::any_of(items_at(*nodes, ""), is_scratch)) {
    if (Result<> stopped = stop_leftover_server(); !stopped) return stopped;
  }
  has_leftovers_ = false;
  for (const Json& node : items_at(*nodes, "")) {
    const std::string name = text_at(node, "/node-name");
    if (is_scratch(node)) remove("blockdev-del", {{"node-name", name}});
    for (const Json& each : items_at(node, "/dirty-bitmaps")) {
      const std::string bitmap = text_at(each, "/name");
      if (!bitmap.starts_with(kBitmapPrefix) || is_in_use(name, bitmap)) continue;
      remove("block-dirty-bitmap-remove", {{"node", name}, {"name", bitmap}});
    }
  }
  if (has_leftovers_) return fail("QEMU can't remove an earlier bitmap");
  may_serve_ = false;
  return {};
}

std::set<std::string> FileBitmaps::written_nodes() const {
  std::set<std::string> nodes;
  for (const Tracked& tracked : tracked_) {
    if (!tracked.is_base()) nodes.insert(tracked.node);
  }
  return nodes;
}

}  // namespace ferry::qemu
