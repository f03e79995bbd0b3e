#include "programs/guest/random.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ferry::guest {

uint64_t shuffle(uint64_t index, uint64_t count, uint64_t key) {
  constexpr int kRounds = 4;
  const uint64_t mask = std::bit_ceil(count) - 1;
  const int half = std::popcount(mask) / 2 + 1;
  // Each line is a bijection on the next power of two. Repeating it until the result is in range
  // makes one on [0, count), in under two turns on average.
  do {
    Generator keys{key};
    for (int round = 0; round < kRounds; ++round) {
      const uint64_t round_key = keys.next();
      index = (index * (round_key | 1) + (round_key >> 32)) & mask;
      index ^= index >> half;
    }
  } while (index >= count);
  return index;
}

Zipf::Zipf(uint64_t count, double skew)
    : count_(static_cast<double>(count)),
      skew_(skew),
      least_area_(area(1.5) - 1),
      most_area_(area(count_ + 0.5)) {}

uint64_t Zipf::draw(Generator& generator) const {
  while (true) {
    const double drawn = least_area_ + generator.fraction() * (most_area_ - least_area_);
    const double rank = std::clamp(std::round(inverse_area(drawn)), 1.0, count_);
    if (drawn >= area(rank + 0.5) - weight(rank)) return static_cast<uint64_t>(rank) - 1;
  }
}

double Zipf::weight(double x) const { return std::pow(x, -skew_); }

double Zipf::area(double x) const {
  const double power = 1 - skew_;
  return power == 0 ? std::log(x) : std::expm1(power * std::log(x)) / power;
}

double Zipf::inverse_area(double area) const {
  const double power = 1 - skew_;
  return std::exp(power == 0 ? area : std::log1p(std::max(power * area, -1.0)) / power);
}

}  // namespace ferry::guest
