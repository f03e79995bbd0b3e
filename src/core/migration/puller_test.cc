#include "core/migration/puller.h"

#include <gtest/gtest.h>

#include "core/migration/page_server.h"
#include "core/migration/testing/pair.h"

namespace ferry::migration {
namespace {

// The model guest can't show this, since each of its pages belongs to one vCPU.
TEST(Puller, TwoVcpusThatFaultOnOnePageShareAFetchAndBothWake) {
  constexpr uint64_t kPages = 100;
  const PageIndex page(7);
  const PageRanges just_it = {PageRange::of(page)};
  Gate gate{PageSet(kPages), PageSet(kPages)};
  Puller puller(testing::Pair::order_for(kPages).spec(), gate);

  puller.on_fault(page, 1);
  const std::optional<wire::Fetch> fetch = puller.next_urgent(Time());
  ASSERT_TRUE(fetch);
  puller.on_fault(page, 2);
  puller.on_fault(page, 2);  // a signal makes a waiting thread fault again
  EXPECT_FALSE(puller.next_urgent(Time()));
  EXPECT_EQ(puller.blocked_vcpus(), 2U);

  wire::Pages answer;
  answer.set_fetch(fetch->id());
  ASSERT_TRUE(puller.accept_answer(answer, just_it));
  gate.commit(gate.claim(false, just_it, {}, {}));
  EXPECT_EQ(puller.settle(fetch->id()), just_it);
  EXPECT_EQ(puller.blocked_vcpus(), 0U);
}

TEST(Ledger, AgreesAfterADirtySyncOfCopiesThatNeverCame) {
  constexpr uint64_t kPages = 100;
  testing::ModelMemory memory(kPages);
  PageSet copied(kPages);
  copied.insert({10, 20});
  PageServer server(memory, std::move(copied));
  Gate gate{PageSet(kPages), PageSet(kPages)};
  Puller puller(testing::Pair::order_for(kPages, wire::HYBRID).spec(), gate);
  memory.dirty.erase({0, kPages});

  const wire::Fetch sync = puller.next_final(1, Time()).value();
  wire::Pages answer;
  ASSERT_TRUE(server.answer(sync, answer));
  ASSERT_TRUE(puller.accept_answer(answer, {}));
  const PageRanges good = decode_ranges(answer.good(), kPages).value();
  ASSERT_EQ(good, (PageRanges{{10, 20}}));
  puller.on_dirty_sync(good);
  gate.commit(gate.claim(false, {}, {}, good));
  puller.settle(sync.id());

  EXPECT_EQ(gate.held().missing(), kPages);
  EXPECT_TRUE(server.reconcile(puller.ledger()));
}

TEST(Ledger, AgreesAfterAFaultsAnswerMetAProvisionalCopyAtTheGate) {
  constexpr uint64_t kPages = 100;
  testing::ModelMemory memory(kPages);
  PageServer server(memory, PageSet(kPages));
  Gate gate{PageSet(kPages), PageSet(kPages)};
  Puller puller(testing::Pair::order_for(kPages, wire::HYBRID).spec(), gate);
  puller.on_busy_pages({});
  const auto claim = [&](const wire::Fetch& fetch) {
    wire::Pages answer;
    const PageRanges data = server.answer(fetch, answer).value();
    const PageRanges zeros = decode_ranges(answer.zeros(), kPages).value();
    const bool hybrid = puller.accept_answer(answer, data).value() == wire::Fetch::PROVISIONAL;
    if (!hybrid) puller.on_final(data);
    if (!hybrid) puller.on_final(zeros);
    return gate.claim(hybrid, data, zeros, {});
  };

  const wire::Fetch hybrid = puller.next_precopy(1, Time(1000s)).value();
  const Install slow = claim(hybrid);
  const PageIndex page(decode_ranges(hybrid.ranges(), kPages)->front().begin);
  puller.on_fault(page, 1);
  for (int attempt = 0; attempt < 2; ++attempt) {
    const wire::Fetch urgent = puller.next_urgent(Time()).value();
    gate.commit(claim(urgent));
    puller.settle(urgent.id());
  }
  gate.commit(slow);
  puller.settle(hybrid.id());

  EXPECT_FALSE(gate.held().pages().contains(page));
  EXPECT_TRUE(server.reconcile(puller.ledger()));
}

}  // namespace
}  // namespace ferry::migration
