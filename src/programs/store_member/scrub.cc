#include "programs/store_member/scrub.h"

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/log.h"
#include "io/store/seal.h"
#include "programs/store_member/database.h"

namespace ferry::store_member {
namespace {

constexpr Duration kRestBetweenPasses = 2s;
constexpr int kRestPerWork = 20;
constexpr Duration kLongestRest = 5s;
constexpr int kLongPage = 512;
constexpr size_t kSmallPageBytes = 512 * kKiB;

bool failed_with(const Result<EtcdPage>& answer, std::string_view words) {
  return !answer && answer.error().find(words) != std::string::npos;
}

}  // namespace

Result<EtcdPage> Scrub::read(const Etcd& member, uint64_t revision) const {
  return member.read_from(last_key_ + '\0', page_size_, revision);
}

Scrub::Answers Scrub::ask(const std::vector<Etcd>& others, const EtcdPage& page,
                          uint64_t revision) {
  Answers answers;
  for (const Etcd& other : others) {
    auto theirs = read(other, revision);
    if (theirs && theirs->store != page.store) continue;
    // This member is far behind. It may be slow, or may have been skipping writes.
    is_in_doubt_ |= failed_with(theirs, "compacted");
    answers.emplace_back(other, std::move(theirs));
  }
  return answers;
}

// A member that is silent, or has yet to reach the page's revision, must wait for the next pass.
void Scrub::note_agreement(const EtcdPage& page, const Answers& answers) {
  const bool is_first_page = last_key_.empty();
  const std::set<std::string> agreed_so_far = std::exchange(agreeing_, {});
  for (const auto& [other, theirs] : answers) {
    if (!theirs || theirs->records != page.records) continue;
    if (!is_first_page && !agreed_so_far.contains(theirs->member)) continue;
    agreeing_.insert(theirs->member);
    if (!page.more && witnesses_.insert(theirs->member).second) {
      log_info("records_agree", {{"member_id", theirs->member}});
    }
  }
}

bool Scrub::is_outvoted(const EtcdPage& page, const Answers& answers, size_t majority) {
  std::vector<std::pair<const Etcd*, const EtcdPage*>> against;
  for (const auto& [other, theirs] : answers) {
    if (!theirs || theirs->records == page.records) continue;
    is_in_doubt_ = true;
    if (differing_.insert(other.name()).second && !differed_in_last_pass_.contains(other.name())) {
      log_warning("records_differ", {{"member", other.name()}});
    }
    if (witnesses_.contains(theirs->member)) against.emplace_back(&other, &*theirs);
  }
  const auto have_a_majority = [&] {
    return std::ranges::any_of(against, [&](const auto& one) {
      const auto is_same = [&](auto& any) { return any.second->records == one.second->records; };
      return std::cmp_greater_equal(std::ranges::count_if(against, is_same), majority);
    });
  };
  if (!have_a_majority()) return false;
  // One that was only cut off has kept its say, though it may have been sent a damaged copy since.
  std::erase_if(against, [&](const auto& one) {
    const auto copy = one.first->copy_database();
    if (copy && check_copy_of_database(*copy)) return false;
    if (copy) witnesses_.erase(one.second->member);
    return true;
  });
  return have_a_majority();
}

// A member that alone has carried out a write is ahead of the others for good. So if any is behind,
// the page is compared again at a revision that all have reached.
bool Scrub::is_outvoted_earlier(const Etcd& own, const EtcdPage& page, const Answers& answers,
                                size_t majority) {
  uint64_t revision = page.latest_revision;
  std::vector<Etcd> others;
  for (const auto& [other, theirs] : answers) {
    if (theirs) others.push_back(other);
    if (!failed_with(theirs, "future revision")) continue;
    const auto latest = read(other, Etcd::kLatest);
    if (!latest || latest->store != page.store) continue;
    others.push_back(other);
    revision = std::min(revision, latest->latest_revision);
  }
  if (revision == page.latest_revision || revision == Etcd::kLatest) return false;
  const auto earlier = read(own, revision);
  return earlier && is_outvoted(*earlier, ask(others, *earlier, revision), majority);
}

// It judges only a whole copy of one moment, so neither load nor delay can pass for damage.
Result<> Scrub::check_database(const Etcd& own) {
  const Time start = now();
  if (!is_in_doubt_ || start < own_check_due_) return {};
  const auto copy = own.copy_database();
  const Result<> sound = copy ? check_copy_of_database(*copy) : Result<>();
  own_check_due_ =
      now() + (copy ? kRestPerWork * (now() - start) : Duration()) + kRestBetweenPasses;
  if (!copy) log_warning("database_not_checked", {{"reason", copy.error()}});
  if (copy && sound) log_info("database_checked", {{"bytes", copy->size()}});
  is_in_doubt_ = !copy;
  failed_own_check_ = !sound;
  return sound;
}

void Scrub::note_new_database() {
  *this = {};
  may_be_a_copy_ = true;
}

std::set<std::string> Scrub::differs_from() const {
  std::set<std::string> names = differed_in_last_pass_;
  names.insert(differing_.begin(), differing_.end());
  return names;
}

Result<> Scrub::step(const Etcd& own, const std::vector<Etcd>& others, size_t majority) {
  if (auto sound = check_database(own); !sound) return sound;
  if (witnesses_.size() >= majority) may_be_a_copy_ = false;
  // It stays a voter, so it gives up its disk only if a majority works without it.
  if (may_be_a_copy_ && !is_in_doubt_ && !differs_from().empty()) {
    return fail("it may have copied a damaged member, as another holds other records");
  }
  const Time start = now();
  if (start < due_) return {};
  const auto page = read(own, Etcd::kLatest);
  size_t bytes = 0;
  if (page) {
    for (const auto& [key, value, written_at] : page->records) {
      if (!store::unseal(key, value)) return fail(store::record_called(key) + " is damaged");
      bytes += value.size();
    }
    const Answers answers = ask(others, *page, page->latest_revision);
    note_agreement(*page, answers);
    if (is_outvoted(*page, answers, majority) ||
        is_outvoted_earlier(own, *page, answers, majority)) {
      return fail("its records differ from those of a majority");
    }
    last_key_ = page->more && !page->records.empty() ? page->records.back().key : "";
    if (last_key_.empty()) differed_in_last_pass_ = std::exchange(differing_, {});
  }
  due_ = now() + std::min<Duration>(kRestPerWork * (now() - start), kLongestRest);
  const bool goes_on = page && page->more;
  page_size_ =
      goes_on && bytes < kSmallPageBytes ? std::min(2 * page_size_, kLongPage) : kShortPage;
  if (!goes_on) due_ = std::max(due_, now() + kRestBetweenPasses);
  return {};
}

}  // namespace ferry::store_member
