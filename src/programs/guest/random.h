#pragma once

// Seeded draws that take constant time and space, and never depend on the standard library's
// distributions, which differ between versions.

#include <cstdint>

namespace ferry::guest {

constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// SplitMix64's finaliser: a bijection in which every bit of the input moves every bit of the
// output.
constexpr uint64_t scramble(uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

// Folds one more value into a seed or a digest.
constexpr uint64_t fold(uint64_t into, uint64_t value) {
  return scramble(scramble(into + kGoldenRatio) + value);
}

struct Generator {
  uint64_t state = 0;

  uint64_t next() { return scramble(state += kGoldenRatio); }
  uint64_t below(uint64_t bound) { return (static_cast<__uint128_t>(next()) * bound) >> 64; }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double percent) { return fraction() * 100 < percent; }

  bool operator==(const Generator&) const = default;
};

// Where `index` lands in the key's shuffle of [0, count).
uint64_t shuffle(uint64_t index, uint64_t count, uint64_t key);

// Draws a rank in [0, count) with a weight of (rank + 1) ^ -skew, by Hörmann and Derflinger's
// rejection-inversion.
class Zipf {
 public:
  Zipf(uint64_t count, double skew);

  uint64_t draw(Generator& generator) const;

 private:
  double weight(double x) const;
  double area(double x) const;  // the integral of the weight from 1 to x
  double inverse_area(double area) const;

  double count_;
  double skew_;
  double least_area_;
  double most_area_;
};

}  // namespace ferry::guest
