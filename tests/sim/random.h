#pragma once

#include <bit>
#include <cstdint>
#include <iterator>
#include <random>

#include "base/units.h"

namespace ferry::sim {

// The only source of chance in a run. It avoids the standard distributions, whose results differ
// between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t word() { return engine_(); }
  uint64_t below(uint64_t bound) { return word() % bound; }
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  bool percent(uint64_t chance) { return below(100) < chance; }

  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }
  // Every order of magnitude is about as likely as the next.
  Duration scale(Duration least, Duration most) {
    while (true) {
      const auto floor = least * (int64_t{1} << below(std::bit_width<uint64_t>(most / least)));
      if (const Duration drawn = floor + up_to(floor); drawn <= most) return drawn;
    }
  }

  auto& pick(auto& items) { return *std::next(items.begin(), below(items.size())); }
  template <typename Item>
  Item one_of(std::initializer_list<Item> items) {
    return pick(items);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace ferry::sim
