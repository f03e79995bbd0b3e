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

void Page::write(uint64_t seed, PageIndex index, Contents contents) {
  if (contents.version == 0) {
    *this = {};
  } else {
    number = index.value;
    version = contents.version;
    Generator generator{fold(fold(seed, number), version)};
    for (uint64_t& word : payload) word = generator.next();
  }
  if (contents != Contents{}) write_mark(index, contents.mark);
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
