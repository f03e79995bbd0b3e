#include "programs/guest/program.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "programs/guest/tempo.h"

namespace ferry::guest {
namespace {

constexpr uint64_t kSteps = 200'000;

std::vector<Access> accesses(const std::string& json, Shape shape, uint32_t vcpu = 0) {
  State state = boot_state(parse_workload(json).value(), shape);
  const Program program(state.workload, shape, vcpu);
  std::vector<Access> made;
  while (made.size() < kSteps) {
    made.push_back(program.next(state.vcpus[vcpu]));
    state.vcpus[vcpu].saw(made.back().page, 0);
  }
  return made;
}

// Each page's share of the accesses, busiest first.
std::vector<double> shares(const std::string& json, uint64_t pages) {
  std::vector<double> shares(pages);
  for (const Access& access : accesses(json, {pages, 1})) shares[access.page.value] += 1.0 / kSteps;
  std::ranges::sort(shares, std::greater());
  return shares;
}

TEST(Shuffle, IsAPermutationOfAnySize) {
  for (const uint64_t count : {1, 2, 3, 64, 65, 1000, 4097}) {
    std::set<uint64_t> seen;
    for (uint64_t index = 0; index < count; ++index) seen.insert(shuffle(index, count, 9));
    EXPECT_EQ(seen.size(), count);
    EXPECT_EQ(*seen.rbegin(), count - 1);
  }
}

TEST(Shuffle, ScattersNeighbours) {
  std::array<int, 16> parts{};
  for (uint64_t index = 0; index < 16'000; ++index) ++parts[shuffle(index, 1 << 27, 9) >> 23];
  for (const int part : parts) EXPECT_NEAR(part, 1000, 120);
}

TEST(Program, ZipfFollowsItsLaw) {
  for (const double skew : {0.0, 0.5, 0.99, 1.0, 1.2, 100.0}) {
    const std::vector<double> found = shares(R"({"skew": )" + std::to_string(skew) + "}", 500);
    double total = 0;
    for (int rank = 1; rank <= 500; ++rank) total += std::pow(rank, -skew);
    for (const int rank : {1, 2, 10}) {
      EXPECT_NEAR(found[rank - 1], std::pow(rank, -skew) / total, 0.003) << skew;
    }
  }
}

TEST(Program, AHotSetGetsItsShare) {
  const std::vector<double> found =
      shares(R"({"pattern": "hotset", "hot_percent": 5, "hot_access_percent": 80})", 1000);
  EXPECT_NEAR(std::accumulate(found.begin(), found.begin() + 50, 0.0), 0.8, 0.005);
}

TEST(Program, BusyPagesShift) {
  const std::vector<Access> made = accesses(R"({"skew": 100, "shift_every_s": 2})", {1 << 20, 1});
  EXPECT_EQ(made[0].page, made[3999].page);
  EXPECT_NE(made[3999].page, made[4000].page);
}

TEST(Program, RunsCoverNeighboursAndWritesHaveTheirShare) {
  const std::vector<Access> made = accesses(R"({"run_pages": 4})", {4000, 1});
  for (size_t step = 0; step < 1000; ++step) {
    EXPECT_EQ(made[step].page.value, made[step - step % 4].page.value + step % 4);
  }
  EXPECT_NEAR(std::ranges::count(made, Write::kWhole, &Access::write), 0.3 * kSteps,
              0.005 * kSteps);
}

TEST(Program, EachPageBelongsToOneVcpu) {
  for (const std::string pattern : {"uniform", "zipf", "hotset", "sequential"}) {
    std::multiset<PageIndex> owned;
    for (uint32_t vcpu = 0; vcpu < 3; ++vcpu) {
      std::set<PageIndex> touched;
      const std::string json = R"({"run_pages": 7, "pattern": ")" + pattern + "\"}";
      for (const Access& access : accesses(json, {101, 3}, vcpu)) touched.insert(access.page);
      owned.merge(touched);
    }
    EXPECT_EQ(owned.size(), 101U);
    for (uint64_t page = 0; page < 101; ++page) EXPECT_EQ(owned.count(PageIndex(page)), 1U);
  }
}

TEST(State, RefusesBadWorkloads) {
  for (const char* json :
       {"", "[", R"({"sceed": 1})", R"({"pattern": "x"})", R"({"run_pages": 0})",
        R"({"skew": "NaN"})", R"({"write_percent": 101})", R"({"write_bytes": 0})",
        R"({"write_bytes": 1000})", R"({"repeated_percent": 101})"}) {
    EXPECT_FALSE(parse_workload(json)) << json;
  }
}

TEST(State, TheLargestFitsAndComesBackWhole) {
  State state = boot_state(parse_workload(R"({"seed": 18446744073709551615})").value(),
                           {kMaxPages, kMaxVcpus});
  for (VcpuState& vcpu : state.vcpus) vcpu.steps = vcpu.run_start = vcpu.digest = UINT64_MAX;
  const State decoded = decode_state(encode_state(state)).value();
  EXPECT_EQ(decoded.workload.seed(), UINT64_MAX);
  EXPECT_EQ(decoded.vcpus, state.vcpus);
}

TEST(Tempo, ReachesItsRateThoughTimersAreLate) {
  Time now;
  Tempo tempo(20'000, now);
  int made = 0;
  for (; now < Time(1s); now = tempo.wake_time(now) + 300us) {
    for (; tempo.is_due(now); ++made) tempo.handle_access(now);
  }
  EXPECT_NEAR(made, 20'000, 20);
}

TEST(Tempo, NeverCatchesUpAfterAStall) {
  Tempo tempo(20'000, Time());
  tempo.handle_stall_end(Time(5s));
  tempo.handle_access(Time(5s));
  EXPECT_FALSE(tempo.is_due(Time(5s)));
}

}  // namespace
}  // namespace ferry::guest
