#include "programs/qemu/writes/page_stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace ferry::qemu::page_stream {
namespace {

constexpr std::string_view kHead{"QEVM\0\0\0\3", 8};
constexpr uint64_t kRamVersion = 4;
constexpr size_t kMostBlocks = 4096;
constexpr size_t kMostDeviceBytes = 128 * kMiB;  // twice what a guest's whole state may take
constexpr size_t kBufferBytes = 256 * kKiB;

// The first byte of each part of the stream.
constexpr uint64_t kStart = 1, kPart = 2, kEnd = 3, kDevice = 4, kConfiguration = 7, kCommand = 8;
constexpr uint64_t kFooter = 0x7e;
// The commands that say nothing of pages.
constexpr uint64_t kOpenReturnPath = 1, kPing = 2, kAdvice = 3, kSwitchoverStarts = 11;

// The stream's bytes. After the first failure every number reads as zero.
class Bytes {
 public:
  explicit Bytes(const Read& read) : read_(read) {}

  bool is_broken() const { return trouble_.has_value(); }
  std::string trouble() const { return trouble_.value_or(""); }
  void refuse(std::string why) {
    if (!trouble_) trouble_ = std::move(why);
  }

  uint64_t number(int bytes) {
    uint64_t value = 0;
    while (bytes-- > 0 && has_more()) {
      value = value << 8U | static_cast<uint8_t>(unread_.front());
      unread_.remove_prefix(1);
    }
    return is_broken() ? 0 : value;
  }

  std::string text(size_t bytes) {
    std::string all(bytes, 0);
    for (char& each : all) each = static_cast<char>(number(1));
    return all;
  }

  std::string name() { return text(number(1)); }

  void skip(uint64_t bytes) {
    while (bytes > 0 && has_more()) {
      const size_t part = std::min<uint64_t>(bytes, unread_.size());
      unread_.remove_prefix(part);
      bytes -= part;
    }
  }

  void append_rest(std::string& text) {
    do {
      text += unread_;
      if (text.size() > kMostDeviceBytes) refuse("its devices' state is too large");
    } while (!is_broken() && fill());
  }

 private:
  bool has_more() {
    if (unread_.empty() && !is_broken() && !fill()) refuse("it ended too soon");
    return !is_broken();
  }

  bool fill() {
    const Result<size_t> count = read_(buffer_);
    if (!count) refuse(count.error());
    unread_ = {buffer_.data(), count.value_or(0)};
    return !unread_.empty();
  }

  const Read& read_;
  std::vector<char> buffer_ = std::vector<char>(kBufferBytes);
  std::string_view unread_;
  std::optional<std::string> trouble_;
};

class Parser {
 public:
  Parser(const Read& read, Listener& listener) : bytes_(read), listener_(listener) {}

  Result<std::string> read_all() {
    if (bytes_.text(kHead.size()) != kHead) bytes_.refuse("it is not a plain migration stream");
    while (!bytes_.is_broken()) {
      const uint64_t kind = bytes_.number(1);
      if (kind == kDevice && has_last_pages_) break;
      read_part(kind);
    }
    std::string devices = std::string(kHead) + static_cast<char>(kDevice);
    if (!bytes_.is_broken()) bytes_.append_rest(devices);
    if (bytes_.is_broken()) return fail("QEMU's list of written pages broke: " + bytes_.trouble());
    return devices;
  }

 private:
  // Old machine types have no configuration and no footers.
  void read_part(uint64_t kind) {
    const std::optional<uint64_t> last_section = std::exchange(section_, std::nullopt);
    if (kind == kStart || kind == kPart || kind == kEnd) {
      read_section(kind);
    } else if (kind == kFooter) {
      if (bytes_.number(4) != last_section) bytes_.refuse("a footer is not its section's");
    } else if (kind == kConfiguration && !ram_) {
      bytes_.skip(bytes_.number(4));
    } else if (kind == kCommand) {
      skip_command();
    } else {
      bytes_.refuse(fmt::format("it has a part of the unexpected kind {}", kind));
    }
  }

  // QEMU counts the ballast as post-copy's. Its advice of that is empty unless RAM may follow too.
  void skip_command() {
    const uint64_t command = bytes_.number(2);
    const uint64_t length = bytes_.number(2);
    const bool is_harmless = command == kOpenReturnPath || command == kPing ||
                             command == kSwitchoverStarts || (command == kAdvice && length == 0);
    if (!is_harmless) bytes_.refuse(fmt::format("it has the unknown command {}", command));
    bytes_.skip(length);
  }

  void read_section(uint64_t kind) {
    section_ = bytes_.number(4);
    if (kind == kStart) {
      const std::string owner = bytes_.name();
      bytes_.skip(4);  // its instance
      const uint64_t version = bytes_.number(4);
      if (owner == "ram" && version == kRamVersion && !ram_) {
        ram_ = section_;
        read_blocks();
      } else if (owner == "dirty-bitmap" && !bitmaps_ && section_ != ram_) {
        bitmaps_ = section_;
      } else {
        return bytes_.refuse(fmt::format("it has the unexpected section {:?}", owner));
      }
    }
    if (section_ == ram_ && !has_last_pages_) {
      read_pages();
      has_last_pages_ = kind == kEnd;
    } else if (section_ == bitmaps_ && section_ != ram_) {
      skip_bitmaps();
    } else {
      bytes_.refuse("it goes on with a section that is not open");
    }
  }

  void read_blocks() {
    constexpr uint64_t kSizes = 4;
    const uint64_t word = bytes_.number(8);
    if (word % kPageBytes != kSizes) return bytes_.refuse("it does not list the blocks of RAM");
    for (uint64_t left = word - kSizes; left > 0 && !bytes_.is_broken();) {
      const Block block{bytes_.name(), bytes_.number(8)};
      if (block.bytes > left || block.bytes % kPageBytes != 0 || blocks_.size() == kMostBlocks ||
          std::ranges::count(blocks_, block.name, &Block::name) > 0) {
        return bytes_.refuse("its list of the blocks of RAM is wrong");
      }
      left -= block.bytes;
      blocks_.push_back(block);
    }
    if (bytes_.is_broken()) return;
    if (const Result<> known = listener_.on_blocks(blocks_); !known) bytes_.refuse(known.error());
  }

  void read_pages() {
    constexpr uint64_t kFilled = 2, kData = 8, kNoMore = 0x10, kSameBlock = 0x20;
    while (!bytes_.is_broken()) {
      const uint64_t word = bytes_.number(8);
      if (word == kNoMore) return;
      const uint64_t form = word % kPageBytes & ~kSameBlock;
      if (form != kFilled && form != kData) {
        return bytes_.refuse(fmt::format("it has a page of the unknown form {:#x}", form));
      }
      if ((word & kSameBlock) == 0) {
        block_ = std::ranges::find(blocks_, bytes_.name(), &Block::name) - blocks_.begin();
      }
      if (block_ >= blocks_.size() || word >= blocks_[block_].bytes) {
        return bytes_.refuse("it has a page that is in no block");
      }
      listener_.on_page(block_, word / kPageBytes);
      const std::span<char> room = listener_.room_for(block_, word / kPageBytes);
      if (room.empty()) {
        bytes_.skip(form == kData ? kPageBytes : 1);
      } else if (form == kData) {
        std::ranges::copy(bytes_.text(room.size()), room.begin());
      } else {
        std::ranges::fill(room, static_cast<char>(bytes_.number(1)));
      }
    }
  }

  // These are the ballast: see migration_settings.h.
  void skip_bitmaps() {
    constexpr uint64_t kNoMore = 1, kZeros = 2, kName = 4, kNode = 8, kBegins = 0x10, kBits = 0x40;
    constexpr uint64_t kMoreFlags = 0x80;
    for (uint64_t flags = 0; !bytes_.is_broken() && (flags & kNoMore) == 0;) {
      flags = bytes_.number(1);
      if ((flags & kMoreFlags) != 0) return bytes_.refuse("it has a bitmap of an unknown form");
      if ((flags & kNode) != 0) bytes_.name();
      if ((flags & kName) != 0) bytes_.name();
      if ((flags & kBegins) != 0) bytes_.skip(5);  // its granularity, and its own flags
      if ((flags & kBits) != 0) bytes_.skip(12);   // which sectors
      if ((flags & (kBits | kZeros)) == kBits) bytes_.skip(bytes_.number(8));
    }
  }

  Bytes bytes_;
  Listener& listener_;
  std::optional<uint64_t> section_;  // the id of the one that has just been read
  std::optional<uint64_t> ram_;      // the id of that section, once it has begun
  std::optional<uint64_t> bitmaps_;  // the id of that section, once it has begun
  bool has_last_pages_ = false;
  std::vector<Block> blocks_;
  size_t block_ = kMostBlocks;  // of the latest page
};

}  // namespace

Result<std::string> read_all(const Read& read, Listener& listener) {
  return Parser(read, listener).read_all();
}

}  // namespace ferry::qemu::page_stream
