#include "guest/page.h"

#include <xxhash.h>

#include <cstddef>
#include <cstring>

#include "guest/random.h"

namespace ferry::guest {
namespace {

uint64_t checksum_of(const Page& page) { return XXH3_64bits(&page, offsetof(Page, checksum)); }

}  // namespace

void Page::write(uint64_t seed, PageIndex index, uint64_t new_version) {
  number = index.value;
  version = new_version;
  Generator generator{fold(fold(seed, number), version)};
  for (uint64_t& word : payload) word = generator.next();
  checksum = checksum_of(*this);
}

bool Page::is_intact(PageIndex index) const {
  return number == index.value && checksum == checksum_of(*this);
}

bool Page::is_zero() const {
  static constexpr Page kZero{};
  return std::memcmp(this, &kZero, sizeof kZero) == 0;
}

}  // namespace ferry::guest
