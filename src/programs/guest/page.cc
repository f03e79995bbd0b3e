#include "programs/guest/page.h"

#include <xxhash.h>

#include <cstddef>
#include <cstring>

#include "programs/guest/random.h"

namespace ferry::guest {
namespace {

uint64_t checksum_of(const Page& page, PageIndex index) {
  return fold(XXH3_64bits(&page, offsetof(Page, checksum)), index.value);
}

using Cell = __uint128_t;
constexpr uint64_t kCellBytes = sizeof(Cell);

Cell draw_cell(Generator& generator) {
  const Cell low = generator.next();
  return low | Cell{generator.next()} << 64;
}

// Writes the part that this version replaces, over whatever else lies there.
void write_part(Page& page, const Texture& texture, PageIndex index, uint64_t version) {
  const uint64_t key = fold(texture.seed, index.value);
  Generator generator{key};
  std::array<Cell, 8> phrases{};
  for (Cell& phrase : phrases) phrase = draw_cell(generator);

  // In 256ths of a byte. The cells' own numbers of bytes are rounded so as to keep that mean.
  const auto repeated = static_cast<uint64_t>(texture.repeated_percent / 100 * kCellBytes * 256);
  const uint64_t cells = texture.write_bytes / kCellBytes;
  const uint64_t first = version % (kPageBytes / texture.write_bytes) * cells;
  generator = {fold(key, version)};
  for (uint64_t cell = first; cell < first + cells; ++cell) {
    const uint64_t bytes = repeated * (cell + 1) / 256 - repeated * cell / 256;
    const Cell mask = bytes < kCellBytes ? (Cell{1} << (8 * bytes)) - 1 : ~Cell{0};
    const Cell random = draw_cell(generator);
    const Cell value = (phrases[static_cast<size_t>(random % 8)] & mask) | (random & ~mask);
    // Safe: a part is inside the page, which is plain bytes.
    std::memcpy(reinterpret_cast<char*>(&page) + cell * kCellBytes, &value, kCellBytes);
  }
}

void write_names(Page& page, const Texture& texture, PageIndex index, uint64_t version) {
  page.number = index.value;
  (texture.writes_parts() ? page.payload.back() : page.version) = version;
}

}  // namespace

Contents Contents::after(Write write, uint64_t step) const {
  switch (write) {
    case Write::kWhole:
      return {.version = (version == 0 ? step : version) + 1};
    case Write::kZeros:
      return {};
    case Write::kFewBytes:
      return {.version = version, .mark = step + 1};
    case Write::kNone:
      break;
  }
  return *this;
}

uint64_t Contents::fingerprint() const { return mark == 0 ? version : fold(version, mark); }

void Page::write(const Texture& texture, PageIndex index, Contents contents) {
  if (contents.version == 0) {
    *this = {};
  } else if (texture.repeated_percent == 0 && !texture.writes_parts()) {
    // Every release makes these same bytes, so such a guest can move between any two.
    write_names(*this, texture, index, contents.version);
    Generator generator{fold(fold(texture.seed, number), version)};
    for (uint64_t& word : payload) word = generator.next();
  } else {
    // Versions before the first wrap round, which keeps their order of parts.
    for (uint64_t age = 0; age < kPageBytes / texture.write_bytes; ++age) {
      write_part(*this, texture, index, contents.version - age);
    }
    write_names(*this, texture, index, contents.version);
  }
  if (contents != Contents{}) write_mark(index, contents.mark);
}

void Page::advance(const Texture& texture, PageIndex index, uint64_t new_version) {
  if (!texture.writes_parts()) return write(texture, index, {.version = new_version});
  write_part(*this, texture, index, new_version);
  write_names(*this, texture, index, new_version);
  write_mark(index, 0);
}

void Page::write_mark(PageIndex index, uint64_t new_mark) {
  mark = new_mark;
  checksum = checksum_of(*this, index);
}

bool Page::is_intact(PageIndex index) const { return checksum == checksum_of(*this, index); }

bool Page::is_zero() const {
  static constexpr Page kZero{};
  return std::memcmp(this, &kZero, sizeof kZero) == 0;
}

}  // namespace ferry::guest
