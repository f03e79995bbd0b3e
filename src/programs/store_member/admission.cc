#include "programs/store_member/admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/clock.h"

namespace ferry::store_member {
namespace {

constexpr Duration kLongestStep = 1s;
constexpr int kLongPage = 2048;
constexpr size_t kSmallPageBytes = 512 * kKiB;

}  // namespace

Result<EtcdPage> Admission::read(const Etcd& member, uint64_t revision) const {
  return member.read_from(last_key_ + '\0', page_size_, revision);
}

Result<bool> Admission::is_same(const Etcd& own, const EtcdPage& page, const Etcd& voter) const {
  Result<EtcdPage> ours = page;
  Result<EtcdPage> theirs = read(voter, page.latest_revision);
  // The voter is behind, and may stay so if either has judged a write wrongly.
  if (!theirs && theirs.error().find("future revision") != std::string::npos) {
    theirs = read(voter, Etcd::kLatest);
    if (theirs) ours = read(own, theirs->latest_revision);
    if (theirs && ours && ours->records == theirs->records && ours->records != page.records) {
      return fail("it is behind");
    }
  }
  if (!theirs) return fail(theirs.error());
  if (!ours) return fail(ours.error());
  if (theirs->store != ours->store) return fail("it is in another store");
  return theirs->records == ours->records && theirs->more == ours->more;
}

Result<Admission::Verdict> Admission::step(const Etcd& own, std::vector<Etcd> voters,
                                           size_t needed) {
  for (const Time deadline = now() + kLongestStep; !is_at_end_;) {
    if (now() > deadline) return Verdict::kUnfinished;
    const auto page = read(own, Etcd::kLatest);
    std::ranges::stable_partition(voters, [&](auto& any) { return any.name() != last_silent_; });
    size_t agreeing = 0;
    std::vector<std::string> differing;
    std::string trouble = page ? "too few are listed" : page.error();
    for (const Etcd& voter : voters) {
      if (!page || agreeing >= needed) break;
      if (const Result<bool> same = is_same(own, *page, voter); !same) {
        last_silent_ = voter.name();
        trouble = voter.name() + ": " + same.error();
      } else if (*same) {
        ++agreeing;
      } else {
        differing.push_back(voter.name());
      }
    }
    const bool is_alone = !voters.empty() && differing.size() == voters.size();
    if (!page || (agreeing < needed && !is_alone)) {
      if (!differing.empty()) {
        if (agreeing == 0 && differing.size() >= needed) return Verdict::kOutvoted;
        return fail(fmt::format("it may have copied a damaged member, as {} holds other records",
                                fmt::join(differing, " and ")));
      }
      page_size_ = std::max(1, page_size_ / 4);  // it may have been too large to send in time
      return fail("its records have yet to be compared with the voters'; " + trouble);
    }
    size_t bytes = 0;
    for (const auto& record : page->records) bytes += record.value.size();
    if (bytes < kSmallPageBytes) page_size_ = std::min(2 * page_size_, kLongPage);
    is_at_end_ = !page->more || page->records.empty();
    if (!is_at_end_) last_key_ = page->records.back().key;
    if (is_alone) return Verdict::kDiffersFromAll;
  }
  return Verdict::kAgrees;
}

}  // namespace ferry::store_member
