#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "core/migration/page_range.h"
#include "programs/qemu/writes/page_stream.h"

namespace ferry::qemu {

// Where each of QEMU's blocks lies in the image, by its name. Blocks such as ROMs are not there.
using BlockPlaces = std::map<std::string, migration::PageRange>;

// Which of those others are to be kept as QEMU lists them, if any; and their bytes, by their names.
using KeepsBlock = std::function<bool(const std::string& name)>;
using KeptBlocks = std::map<std::string, std::string>;

// The image's pages that QEMU has listed, and that nobody has taken yet. One thread lists them, and
// one other makes the other calls.
class WrittenPages final : public page_stream::Listener {
 public:
  explicit WrittenPages(BlockPlaces places, KeepsBlock keeps = {});

  Result<> on_blocks(const std::vector<page_stream::Block>& blocks) override;
  void on_page(size_t block, uint64_t page) override;
  std::span<char> room_for(size_t block, uint64_t page) override;

  // QEMU tracks the writes to a page only once it has listed it, so nothing is known before this.
  bool has_listed_all() const { return unlisted_ == 0; }
  // How often QEMU has listed a page, of any block.
  uint64_t count() const { return count_; }
  // Moves the bits of those pages to `dirty`, which has one for each page of the image.
  void take(migration::PageRange range, std::span<uint64_t> dirty);
  // Only once the listing has ended.
  const KeptBlocks& kept() const { return kept_; }

 private:
  const BlockPlaces places_;
  const KeepsBlock keeps_;
  const uint64_t end_;  // of the last block
  std::vector<std::atomic<uint64_t>> written_;
  std::atomic<uint64_t> unlisted_ = 0;
  std::atomic<uint64_t> count_ = 0;

  // Only the listing thread uses these.
  std::vector<std::optional<uint64_t>> first_pages_;  // by the stream's number of each block
  std::vector<bool> was_listed_;
  KeptBlocks kept_;
  std::vector<std::span<char>> rooms_;  // in kept_, by the stream's number of each block
};

}  // namespace ferry::qemu
