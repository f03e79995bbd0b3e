#include "programs/store_member/scrub.h"

#include <algorithm>

#include "base/clock.h"
#include "io/store/seal.h"

namespace ferry::store_member {
namespace {

constexpr Duration kRestBetweenPasses = 2s;
constexpr int kRestPerWork = 20;
constexpr Duration kLongestRest = 5s;
constexpr int kLongPage = 512;
constexpr size_t kSmallPageBytes = 512 * kKiB;

}  // namespace

Result<> Scrub::step(const Etcd& etcd) {
  const Time start = now();
  if (start < due_) return {};
  const auto page = etcd.read_from(last_key_ + '\0', page_size_);
  due_ = now() + std::min<Duration>(kRestPerWork * (now() - start), kLongestRest);
  size_t bytes = 0;
  if (page) {
    for (const auto& [key, value] : page->records) {
      if (!store::unseal(key, value)) return fail(store::record_called(key) + " is damaged");
      last_key_ = key;
      bytes += value.size();
    }
    if (!page->more) last_key_.clear();
  }
  const bool goes_on = page && page->more;
  page_size_ =
      goes_on && bytes < kSmallPageBytes ? std::min(2 * page_size_, kLongPage) : kShortPage;
  if (!goes_on) due_ = std::max(due_, now() + kRestBetweenPasses);
  return {};
}

}  // namespace ferry::store_member
