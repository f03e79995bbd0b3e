#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "programs/qemu/writes/page_stream.h"

namespace ferry::qemu::page_stream {

// Writes what QEMU would, for tests.
class TestingStream {
 public:
  struct Page {
    std::string block;  // or empty, for that of the page before
    uint64_t index = 0;
    bool has_data = false;
  };
  static constexpr uint64_t kStart = 1, kPart = 2, kEnd = 3, kRam = 2;
  static constexpr std::string_view kHead{"QEVM\0\0\0\3", 8};

  explicit TestingStream(bool has_footers = true) : has_footers_(has_footers) {}

  TestingStream& put(uint64_t number, int bytes) {
    while (bytes-- > 0) text_ += static_cast<char>(number >> 8 * bytes);
    return *this;
  }
  TestingStream& add(std::string_view bytes) {
    text_ += bytes;
    return *this;
  }
  TestingStream& name(std::string_view name) { return put(name.size(), 1).add(name); }
  TestingStream& open(uint64_t id, std::string_view owner, uint64_t version) {
    return put(kStart, 1).put(id, 4).name(owner).put(0, 4).put(version, 4);
  }
  TestingStream& close(uint64_t id) { return has_footers_ ? put(0x7e, 1).put(id, 4) : *this; }

  TestingStream& begin(const std::vector<Block>& blocks) {
    add(kHead);
    if (has_footers_) put(7, 1).put(3, 4).add("q35");
    uint64_t total = 0;
    for (const Block& block : blocks) total += block.bytes;
    open(kRam, "ram", 4).put(total + 4, 8);
    for (const Block& block : blocks) name(block.name).put(block.bytes, 8);
    return put(0x10, 8).close(kRam);
  }
  TestingStream& list(const std::vector<Page>& pages, uint64_t kind = kPart) {
    put(kind, 1).put(kRam, 4);
    for (const auto& [block, index, has_data] : pages) {
      put(index * kPageBytes + (has_data ? 8 : 2) + (block.empty() ? 0x20 : 0), 8);
      if (!block.empty()) name(block);
      text_.append(has_data ? kPageBytes : 1, '\x10');
    }
    return put(0x10, 8).close(kRam);
  }
  TestingStream& end(const std::vector<Page>& pages, std::string_view devices) {
    return list(pages, kEnd).put(4, 1).add(devices);
  }

  // What has been written since the last call.
  std::string take() { return std::exchange(text_, ""); }

 private:
  bool has_footers_;
  std::string text_;
};

// Gives that text in parts of at most so many bytes.
inline Read reader_of(std::string_view text, size_t most) {
  return [text, most](std::span<char> into) mutable -> Result<size_t> {
    const size_t count = text.copy(into.data(), std::min(most, into.size()));
    text.remove_prefix(count);
    return count;
  };
}

}  // namespace ferry::qemu::page_stream
