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

  StoreResult<std::vector<Entry>> list(const Keys& keys) override {
    std::vector<Entry> entries;
    for (const auto& [key, value] : values) {
      if (key >= keys.first && key < keys.end) entries.push_back({key, value});
    }
    return entries;
  }

  StoreResult<Committed> commit(const Transaction& transaction, Duration) override {
    if (transaction.request().ByteSizeLong() > 1536 * kKiB || commits_left-- <= 0) {
      return {Refusal::kForGood, "too large"};
    }
    Committed committed{.succeeded = true};
    for (const auto& step : transaction.request().success()) {
      if (const auto read = values.find(step.range().key()); read != values.end()) {
        committed.entries.push_back({read->first, read->second});
      }
      if (step.has_put()) values[step.put().key()] = step.put().value();
      if (step.has_delete_range()) values.erase(step.delete_range().key());
    }
    return committed;
  }

  StoreResult<Committed> commit_in_group(const Transaction& transaction) override {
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

TEST_F(Records, ALeaderLoadsAllOfAWriteOrNoneOfIt) {
  using Values = std::map<std::string, std::string>;
  const std::string prefix = keys::records(CellId("cell"));
  for (const size_t job_bytes : {size_t{10}, size_t{700 * kKiB}}) {
    Values before{{prefix + "gone", "old"}, {prefix + "job/j", std::string(job_bytes, 'a')}};
    Values after{{prefix + "job/j", std::string(job_bytes, 'b')}};
    std::vector<CellRecords::Change> changes{{"gone"}};
    for (int vm = 0; vm < 300; ++vm) {
      changes.push_back(
          {"vm/" + std::to_string(vm), after[prefix + "vm/" + std::to_string(vm)] = "new"});
    }
    changes.push_back({"job/j", after[prefix + "job/j"]});
    const auto next_leader_loads = [&](int commits) {
      store.commits_left = commits;
      records.emplace(store, CellId("cell"), "term" + std::to_string(++terms));
      Values loaded;
      for (const Entry& entry : records->load().value_or(std::vector<Entry>())) {
        loaded[entry.key] = entry.value;
      }
      return loaded;
    };
    for (int commits = 0; commits < 10; ++commits) {
      for (int commits_of_next = 0; commits_of_next < 8; ++commits_of_next) {
        store.values.clear();
        next_leader_loads(1000);
        ASSERT_TRUE(records->apply({{"gone", "old"}, {"job/j", before[prefix + "job/j"]}}));
        store.commits_left = commits;
        const bool was_confirmed = records->apply(changes).has_value();
        next_leader_loads(commits_of_next);  // and is cut short too
        const Values loaded = next_leader_loads(1000);
        ASSERT_TRUE(loaded == after || (!was_confirmed && loaded == before)) << commits;
        std::vector<CellRecords::Change> erasures;
        for (const auto& [key, value] : loaded) erasures.push_back({key.substr(prefix.size())});
        ASSERT_TRUE(records->apply(erasures));
        ASSERT_EQ(store.values.size(), 1u);  // the fence
      }
    }
  }
}

TEST_F(Records, AuditEntriesAreStoredIfAndOnlyIfTheirWriteIs) {
  using Changes = std::vector<CellRecords::Change>;
  Changes many(300);
  for (size_t vm = 0; vm < many.size(); ++vm) many[vm] = {"vm/" + std::to_string(vm), "new"};
  const Changes one(many.begin(), many.begin() + 1), huge(1, {"job/j", large('a')});
  Changes many_and_huge = many;
  many_and_huge.push_back(huge[0]);
  for (const Changes& changes : {one, many, huge, many_and_huge}) {
    bool was_confirmed = false;
    for (int commits = 0; !was_confirmed; ++commits) {
      store.values.clear();
      store.commits_left = commits;
      records.emplace(store, CellId("cell"), "term" + std::to_string(++terms));
      was_confirmed = records->apply(changes, "entries").has_value();
      store.commits_left = 1000;
      const auto loaded = CellRecords(store, CellId("cell"), "next").load();
      ASSERT_TRUE(loaded);
      const size_t entries = store.list(Keys::under(keys::kAccepted))->size();
      ASSERT_EQ(entries, loaded->empty() ? 0u : 1u) << changes.size() << " after " << commits;
      ASSERT_TRUE(entries == 1 || !was_confirmed);
    }
  }
}

TEST_F(Records, AuditEntriesNeedNoChange) {
  ASSERT_TRUE(records->apply({}, "first"));
  ASSERT_TRUE(records->apply({}, "second"));
  const auto entries = store.list(Keys::under(keys::kAccepted));
  ASSERT_EQ(entries->size(), 2u);
  EXPECT_EQ(entries->back().value, "second");
}

TEST_F(Records, AnotherCellFinishesTheWriteOfOneThatIsGone) {
  std::vector<CellRecords::Change> changes(300);
  for (size_t vm = 0; vm < changes.size(); ++vm) changes[vm] = {"vm/" + std::to_string(vm), "new"};
  store.commits_left = 1;
  ASSERT_FALSE(records->apply(changes));
  store.commits_left = 1000;
  ASSERT_TRUE(CellRecords::finish_for(store, CellId("cell")));
  EXPECT_EQ(store.values.size(), changes.size() + 1);  // and the fence
}

TEST_F(Records, AWriteThatIsRefusedForGoodIsNotRepeated) {
  store.commits_left = 0;
  const StoreResult<> applied = records->apply({{"job/j", "small"}});
  ASSERT_FALSE(applied);
  EXPECT_TRUE(applied.failed_as(Refusal::kForGood));
}

}  // namespace
}  // namespace ferry::store
