#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

// Reads the stream of QEMU's own pre-copy as a list of pages. Most of their data is thrown away.
namespace ferry::qemu::page_stream {

struct Block {
  std::string name;
  uint64_t bytes = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;

  // Comes once, before any page. A failure ends the reading.
  virtual Result<> on_blocks(const std::vector<Block>& blocks) = 0;
  // The page is within that block.
  virtual void on_page(size_t block, uint64_t page) = 0;
  // Where that page's data is to go, or nothing if it is of no use.
  virtual std::span<char> room_for(size_t block, uint64_t page) = 0;
};

// Waits for some bytes, and gives their count, or zero at the stream's end.
using Read = std::function<Result<size_t>(std::span<char> into)>;

// Reads to the stream's end. Gives the devices' state, in the form of xen-save-devices-state, and
// only if the last list of pages was whole. Whether that state is whole, only QEMU's status says.
//
// It fails on anything that it does not know, since a page might be hidden there.
Result<std::string> read_all(const Read& read, Listener& listener);

}  // namespace ferry::qemu::page_stream
