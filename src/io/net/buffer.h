#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace ferry::net {

// Room for bytes that a lane has yet to handle or send. A lane needs it only for moments, so it is
// borrowed from the thread's spares, and given back as soon as it is empty. An idle lane has none,
// and the lanes of one thread take turns with a few buffers, which stay in the cache.
class Buffer {
 public:
  // At least this many bytes. The first `kept` are as they were, and the rest are undefined.
  std::span<std::byte> room(size_t bytes, size_t kept = 0);
  void give_back();

  std::byte* data() const { return block_.bytes.get(); }

 private:
  struct Block {
    std::unique_ptr<std::byte[]> bytes;
    size_t size = 0;
  };
  struct Spares;

  Block block_;
};

}  // namespace ferry::net
