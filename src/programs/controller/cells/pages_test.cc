#include "programs/controller/cells/pages.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>

namespace ferry::controller {
namespace {

using Names = std::vector<std::string>;  // one cell's, in order

constexpr size_t kCells = 12;
constexpr size_t kNames = 12'000;

std::vector<Names> deal(const std::function<size_t(size_t)>& cell_of) {
  std::vector<Names> cells(kCells);
  for (size_t n = 0; n < kNames; ++n) cells[cell_of(n)].push_back(fmt::format("{:05}", n));
  return cells;
}

Question::List sampled_page(const std::vector<Names>& cells) {
  Question::List page;
  page.set_limit(501);
  std::vector<Answer> samples;
  for (Names names : cells) {
    names.resize(std::min(names.size(), names_to_sample(page)));
    samples.push_back(sample_of(names));
  }
  page.set_up_to(end_of_page(samples, page));
  return page;
}

Answer listing(const Names& names, const std::string& up_to) {
  Answer answer;
  for (const std::string& name : names) {
    if (name <= up_to) answer.add_vms()->set_id(name);
  }
  return answer;
}

TEST(Pages, EndALittleBeyondTheirLastItemHoweverTheNamesAreSpread) {
  for (const auto& cells : {deal([](size_t n) { return n % kCells; }),
                            deal([](size_t n) { return n * kCells / kNames; })}) {
    const Question::List page = sampled_page(cells);
    EXPECT_GT(page.up_to(), "00550");
    EXPECT_LT(page.up_to(), "00700");
    std::vector<Answer> answers(cells.size());
    for (size_t n = 0; n < cells.size(); ++n) answers[n] = listing(cells[n], page.up_to());
    EXPECT_TRUE(is_page_full(answers, page));
  }
}

TEST(Pages, HaveNoEndIfTheSamplesAreTooFew) {
  const Question::List page = sampled_page({Names(300, "a"), Names(230, "b")});
  EXPECT_EQ(page.up_to(), "");
  EXPECT_TRUE(is_page_full({}, page));
}

// One cell has lost items since its sample, and has more beyond "c". The other lists too much.
TEST(Pages, AreNotFilledByItemsBeyondTheirEnd) {
  Question::List page;
  page.set_limit(3);
  page.set_up_to("c");
  EXPECT_FALSE(is_page_full({listing({"a", "d"}, "c"), listing({"b", "x", "y"}, "z")}, page));
  EXPECT_TRUE(is_page_full({listing({"a", "c"}, "c"), listing({"b", "x", "y"}, "z")}, page));
}

}  // namespace
}  // namespace ferry::controller
