#include "programs/controller/services/event_log.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <future>
#include <ranges>
#include <thread>

#include "io/store/keys.h"

namespace ferry::controller {
namespace {

// It judges only conditions about revisions.
class StoreInMemory : public store::Client {
 public:
  Result<> reload() override { return {}; }
  uint64_t store_id() const override { return 1; }
  std::map<std::string, Result<std::string>> alarms() override { return {}; }

  store::StoreResult<std::vector<store::Entry>> list(const store::Keys& keys) override {
    const MutexLock lock(mutex_);
    return find(keys.first, keys.end);
  }

  store::StoreResult<store::Committed> commit(const store::Transaction& transaction,
                                              Duration) override {
    const store::Committed committed = apply(transaction);
    MutexLock lock(mutex_);
    const bool is_read = transaction.request().success(0).has_range();
    const std::function<void()> task = is_read ? std::exchange(after_read_, {}) : nullptr;
    lock.unlock();
    if (task) task();
    return committed;
  }

  // Runs while the answer to the next read is on its way.
  void after_next_read(std::function<void()> task) {
    const MutexLock lock(mutex_);
    after_read_ = std::move(task);
  }

  store::StoreResult<store::Committed> commit_in_group(
      const store::Transaction& transaction) override {
    return commit(transaction, kUsualPatience);
  }

 private:
  store::Committed apply(const store::Transaction& transaction) {
    const MutexLock lock(mutex_);
    for (const etcd::Compare& compare : transaction.request().compare()) {
      const auto found = find(compare.key(), compare.range_end());
      if ((found.empty() ? 0 : found[0].written_at) != compare.mod_revision()) {
        return store::Committed();
      }
    }
    store::Committed committed{.succeeded = true, .revision = ++revision_};
    for (const etcd::RequestOp& step : transaction.request().success()) {
      const etcd::PutRequest& put = step.put();
      if (step.has_put()) entries_[put.key()] = {put.key(), put.value(), revision_};
      for (const auto& entry : find(step.range().key(), step.range().range_end())) {
        committed.entries.push_back(entry);
      }
      for (const auto& entry : find(step.delete_range().key(), step.delete_range().range_end())) {
        entries_.erase(entry.key);
      }
    }
    return committed;
  }

  std::vector<store::Entry> find(const std::string& first, const std::string& end) const {
    std::vector<store::Entry> found;
    for (const auto& [key, entry] : entries_) {
      if (key == first || (key > first && key < end)) found.push_back(entry);
    }
    return found;
  }

  Mutex mutex_;
  std::map<std::string, store::Entry> entries_;
  store::Revision revision_ = 0;
  std::function<void()> after_read_;
};

class EventLogs : public ::testing::Test {
 protected:
  static constexpr size_t kKept = 100;

  void add(const std::string& kind, int count) {
    for (; count > 0; --count) {
      api::Event event;
      event.set_kind(kind);
      event.set_nonce(++added);
      event.set_message(std::to_string(added));
      log.add_again(event);
    }
    log.flush(60s);
  }

  static std::vector<std::string> all_in(const EventLog& one, const std::string& kind = "") {
    const auto fits = [&](const api::Event& event) { return event.kind().starts_with(kind); };
    std::vector<std::string> all;
    for (EventLog::Found page{.more = true}; page.more;) {
      page = one.after(page.cursor, 3, fits);
      for (const api::Event& event : page.events) all.push_back(event.ShortDebugString());
    }
    EXPECT_EQ(one.newest(SIZE_MAX, fits).events.size(), all.size());
    return all;
  }

  // As a cell's leader does with its write. The entry's message is its nonce.
  void accept(const std::string& cell, uint64_t nonce) {
    EventBatch batch;
    api::Event& entry = *batch.add_events();
    entry.set_kind("audit");
    entry.set_nonce(nonce);
    entry.set_message(std::to_string(nonce));
    const std::string key = fmt::format("{}{}/term/{:020}", store::keys::kAccepted, cell, ++writes);
    const store::Transaction write = store::Transaction().put(key, batch.SerializeAsString());
    ASSERT_TRUE(store.commit(write, 1s));
  }

  // Has `log` add an event in the middle of a fetch, and waits until that is listed.
  void add_during_a_fetch(const std::function<void()>& before) {
    add("audit", 1);  // until it has a batch, it fetches by listing
    constexpr uint64_t kNonce = 1'000'000;
    store.after_next_read([this, before] {
      before();
      api::Event event;
      event.set_nonce(kNonce);
      event.set_message("ours");
      log.add_again(event);
    });
    const auto is_listed = std::make_shared<std::promise<void>>();
    log.when_stored(kNonce, [is_listed] { is_listed->set_value(); });
    is_listed->get_future().wait();
  }

  // What a request for the events would get now.
  static std::vector<std::string> messages_at(EventLog& one) {
    const auto is_current = std::make_shared<std::promise<bool>>();
    one.when_current([is_current](bool is) { is_current->set_value(is); });
    EXPECT_TRUE(is_current->get_future().get());
    const EventLog::Found all = one.newest(SIZE_MAX, [](const api::Event&) { return true; });
    std::vector<std::string> messages;
    for (const api::Event& event : all.events) messages.push_back(event.message());
    return messages;
  }

  bool is_any_accepted_left() {
    return !store.list(store::Keys::under(store::keys::kAccepted))->empty();
  }

  EventLog& another() {
    EventLog& one = others.emplace_back(store, "c1", kKept);
    while (!one.is_loaded()) std::this_thread::sleep_for(1ms);
    return one;
  }

  StoreInMemory store;
  EventLog log{store, "c0", kKept};
  std::deque<EventLog> others;
  uint64_t added = 0;
  uint64_t writes = 0;
};

TEST_F(EventLogs, KeepAsManyAsAskedAndAtMostOneBatchMore) {
  add("vm", kKept);
  for (int batch = 0; batch < 10; ++batch) {
    add("vm", 30);
    EXPECT_GE(all_in(log).size(), kKept);
  }
  EXPECT_LT(all_in(log).size(), kKept + 30);
}

TEST_F(EventLogs, OtherEventsPushOutNoAuditEntry) {
  add("audit", 10);
  const std::vector<std::string> trail = all_in(log, "audit");
  ASSERT_EQ(trail.size(), 10u);
  for (int batch = 0; batch < 20; ++batch) add("migration", 50);
  EXPECT_EQ(all_in(log, "audit"), trail);
  EXPECT_EQ(all_in(another()), all_in(log));
}

TEST_F(EventLogs, TheAuditTrailIsBoundedToo) {
  for (int batch = 0; batch < 50; ++batch) add("audit", 10);
  EXPECT_LT(all_in(log).size(), kKept + kKept / 5 + 10);
  EXPECT_EQ(all_in(another()), all_in(log));
  size_t stored = 0;
  const auto entries = store.list(store::Keys::under(store::keys::kAudit));
  for (const store::Entry& entry : *entries) {
    EventBatch batch;
    ASSERT_TRUE(batch.ParseFromString(entry.value));
    stored += batch.events_size();
  }
  EXPECT_LT(stored, kKept + kKept / 5 + 30);
}

TEST_F(EventLogs, EveryReaderSeesAnAcceptedEntryAtOnceAndOnlyOnce) {
  EventLog& other = another();
  std::vector<std::string> expected;
  for (uint64_t nonce = 1; nonce <= 40; ++nonce) {
    accept(nonce % 2 == 0 ? "a" : "b", nonce);
    expected.push_back(std::to_string(nonce));
    if (nonce % 4 != 0) continue;
    EXPECT_EQ(messages_at(nonce % 8 == 0 ? log : other), expected);
    EXPECT_FALSE(is_any_accepted_left());
  }
  EXPECT_EQ(messages_at(log), messages_at(other));
}

TEST_F(EventLogs, AnAcceptedEntryThatIsListedAlreadyIsOnlyErased) {
  add("audit", 1);
  accept("a", added);
  EXPECT_EQ(messages_at(log), std::vector<std::string>{"1"});
  EXPECT_FALSE(is_any_accepted_left());
}

TEST_F(EventLogs, AcceptedEntriesOfMoreCellsThanOneTransactionTakesAreAllListed) {
  constexpr size_t kCells = 256;
  for (size_t cell = 1; cell <= kCells; ++cell) accept(std::to_string(cell), cell);
  const std::vector<std::string> messages = messages_at(log);
  ASSERT_GE(messages.size(), kKept);
  for (size_t back = 0; back < kKept; ++back) {
    EXPECT_EQ(messages[messages.size() - 1 - back], std::to_string(kCells - back));
  }
  EXPECT_FALSE(is_any_accepted_left());
}

TEST_F(EventLogs, OurEventFollowsAnEntryThatWasStoredDuringAFetch) {
  add_during_a_fetch([this] { accept("a", 2); });
  EXPECT_EQ(messages_at(log), (std::vector<std::string>{"1", "2", "ours"}));
}

TEST_F(EventLogs, OurEventFollowsMoreEntriesThanOneTransactionTakes) {
  add_during_a_fetch([this] {
    for (size_t cell = 2; cell <= 256; ++cell) accept(std::to_string(cell), cell);
  });
  EXPECT_EQ(messages_at(log).back(), "ours");
}

TEST_F(EventLogs, AnOldLeadersStepOfAMoveDoesNotFollowItsEnd) {
  const auto tell = [&](uint64_t term, const std::string& move, const std::string& state) {
    api::Event event;
    event.set_kind("migration");
    event.set_nonce(++added);
    event.set_term(term);
    event.set_migration(move);
    event.set_state(state);
    log.add_again(event);
    log.flush(60s);
    return all_in(log).size();
  };
  EXPECT_EQ(tell(2, "m-1", "aborted"), 1);
  EXPECT_EQ(tell(1, "m-1", "preparing"), 1);
  EXPECT_EQ(tell(1, "m-2", "preparing"), 2);
}

TEST_F(EventLogs, ACellsStepOfAJobDoesNotFollowItsEnd) {
  const auto tell = [&](double time, const std::string& job, const std::string& state) {
    api::Event event;
    event.set_kind("job");
    event.set_nonce(++added);
    event.set_time(time);
    event.set_job(job);
    event.set_state(state);
    log.add_again(event);
    log.flush(60s);
    return all_in(log).size();
  };
  EXPECT_EQ(tell(2, "j-1", "cancelled"), 1);
  EXPECT_EQ(tell(1, "j-1", "cancelling"), 1);
  EXPECT_EQ(tell(1, "j-2", "cancelling"), 2);
  EXPECT_EQ(tell(1000, "j-1", "running"), 3);  // its key is used again
}

}  // namespace
}  // namespace ferry::controller
