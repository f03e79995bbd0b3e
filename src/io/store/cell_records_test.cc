#include "io/store/cell_records.h"

#include <gtest/gtest.h>

#include "io/store/keys.h"

namespace ferry::store {
namespace {

// Has etcd's limit on a request, and takes every condition to hold.
class FakeStore : public Client {
 public:
  Result<> reload() override { return {}; }
  uint64_t store_id() const override { return 1; }
  std::map<std::string, Result<std::string>> alarms() override { return {}; }

  Result<std::vector<Entry>> list(const Keys& keys) override {
    std::vector<Entry> entries;
    for (const auto& [key, value] : values) {
      if (key >= keys.first && key < keys.end) entries.push_back({key, value});
    }
    return entries;
  }

  Result<Committed> commit(const Transaction& transaction, Duration) override {
    if (transaction.request().ByteSizeLong() > 1536 * kKiB || commits_left-- <= 0) {
      return fail(std::string(kRefused));
    }
    for (const auto& step : transaction.request().success()) {
      if (step.has_put()) values[step.put().key()] = step.put().value();
      if (step.has_delete_range()) values.erase(step.delete_range().key());
    }
    return Committed{.succeeded = true};
  }

  Result<Committed> commit_in_group(const Transaction& transaction) override {
    return commit(transaction, kUsualPatience);
  }

  std::map<std::string, std::string> values;
  int commits_left = 1000;
};

class Records : public ::testing::Test {
 protected:
  // A new leader, which must find just this value.
  void elect(const std::string& expected) {
    store.commits_left = 1000;
    records.emplace(store, CellId("cell"), "term" + std::to_string(++terms));
    const auto entries = records->load();
    ASSERT_TRUE(entries);
    ASSERT_EQ(entries->size(), 1u);
    EXPECT_TRUE(entries->front().value == expected);
  }

  static std::string large(char first) {
    std::string value(5 * kMiB + 7, first);
    for (size_t index = 1; index < value.size(); ++index) value[index] = char(index % 251);
    return value;
  }

  FakeStore store;
  int terms = 0;
  std::optional<CellRecords> records{std::in_place, store, CellId("cell"), "term0"};
};

TEST_F(Records, AValueMayBeLargerThanARequest) {
  for (const std::string& value : {large('a'), large('b'), std::string("small"), large('c')}) {
    ASSERT_TRUE(records->apply({{"job/j", value}}));
    elect(value);
  }
  ASSERT_TRUE(records->apply({{"job/j"}}));
  EXPECT_EQ(store.values.size(), 1u);  // the fence
}

TEST_F(Records, AWriteThatIsCutShortLeavesTheOldValueWhole) {
  ASSERT_TRUE(records->apply({{"job/j", large('a')}}));
  for (int commits = 0; commits < 10; ++commits) {
    store.commits_left = commits;
    ASSERT_FALSE(records->apply({{"job/j", large('b')}}));
    elect(large('a'));
  }
  ASSERT_TRUE(records->apply({{"job/j"}}));
  EXPECT_EQ(store.values.size(), 1u);
}

TEST_F(Records, AWriteThatIsRefusedForGoodIsNotRepeated) {
  store.commits_left = 0;
  const Result<> applied = records->apply({{"job/j", "small"}});
  ASSERT_FALSE(applied);
  EXPECT_TRUE(applied.error().starts_with(Client::kRefused));
}

}  // namespace
}  // namespace ferry::store
