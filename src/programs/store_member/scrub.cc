#include "programs/store_member/scrub.h"

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/log.h"
#include "io/store/seal.h"

namespace ferry::store_member {
namespace {

constexpr Duration kRestBetweenPasses = 2s;
constexpr int kRestPerWork = 20;
constexpr Duration kLongestRest = 5s;
constexpr int kLongPage = 512;
constexpr size_t kSmallPageBytes = 512 * kKiB;

}  // namespace

// A member that is silent, or has yet to reach the page's revision, has no say until the next pass.
bool Scrub::is_outvoted(const EtcdPage& page, const std::vector<Etcd>& others, size_t majority) {
  const bool is_first_page = last_key_.empty();
  const std::set<std::string> agreed_so_far = std::exchange(agreeing_, {});
  if (others.size() < majority) return false;
  std::vector<std::vector<EtcdPage::Record>> versions;
  for (const Etcd& other : others) {
    const auto theirs = other.read_from(last_key_ + '\0', page_size_, page.latest_revision);
    if (!theirs) continue;
    if (theirs->records != page.records) {
      if (witnesses_.contains(theirs->member)) versions.push_back(theirs->records);
    } else if (is_first_page || agreed_so_far.contains(theirs->member)) {
      agreeing_.insert(theirs->member);
      if (!page.more && witnesses_.insert(theirs->member).second) {
        log_info("records_agree", {{"member_id", theirs->member}});
      }
    }
  }
  return std::ranges::any_of(versions, [&](const auto& version) {
    return std::cmp_greater_equal(std::ranges::count(versions, version), majority);
  });
}

Result<> Scrub::step(const Etcd& own, const std::vector<Etcd>& others, size_t majority) {
  const Time start = now();
  if (start < due_) return {};
  const auto page = own.read_from(last_key_ + '\0', page_size_, Etcd::kLatest);
  size_t bytes = 0;
  if (page) {
    for (const auto& [key, value, written_at] : page->records) {
      if (!store::unseal(key, value)) return fail(store::record_called(key) + " is damaged");
      bytes += value.size();
    }
    if (is_outvoted(*page, others, majority)) {
      return fail("its records differ from those of a majority");
    }
    last_key_ = page->more && !page->records.empty() ? page->records.back().key : "";
  }
  due_ = now() + std::min<Duration>(kRestPerWork * (now() - start), kLongestRest);
  const bool goes_on = page && page->more;
  page_size_ =
      goes_on && bytes < kSmallPageBytes ? std::min(2 * page_size_, kLongPage) : kShortPage;
  if (!goes_on) due_ = std::max(due_, now() + kRestBetweenPasses);
  return {};
}

}  // namespace ferry::store_member
