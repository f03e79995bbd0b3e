#include "programs/controller/cells/paging.h"

#include <gtest/gtest.h>

namespace ferry::controller {
namespace {

Answer naming(const std::vector<std::string>& names) {
  Answer answer;
  answer.mutable_names()->Add(names.begin(), names.end());
  return answer;
}

TEST(Paging, APageEndsAtItsLastNameOnlyIfMoreFollow) {
  const std::vector<Answer> cells{naming({"b", "e"}), naming({}), naming({"a", "c", "d"})};
  EXPECT_EQ(end_of_page(cells, 1), "a");
  EXPECT_EQ(end_of_page(cells, 4), "d");
  EXPECT_EQ(end_of_page(cells, 5), "");
  EXPECT_EQ(end_of_page({}, 5), "");
}

}  // namespace
}  // namespace ferry::controller
