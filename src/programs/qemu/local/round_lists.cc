#include "programs/qemu/local/round_lists.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace ferry::qemu {
namespace {

using migration::PageRange;
using migration::PageRanges;

// A range takes at most 12 bytes of a packet.
constexpr size_t kMostRangesInAList = 2048;

}  // namespace

void RoundLists::add(const PageRanges& written) {
  PageRanges both;
  both.reserve(open_.size() + written.size());
  std::ranges::merge(open_, written, std::back_inserter(both), {}, &PageRange::begin,
                     &PageRange::begin);
  open_.clear();
  for (const PageRange& range : both) {
    if (!open_.empty() && range.begin <= open_.back().end) {
      open_.back().end = std::max(open_.back().end, range.end);
    } else if (!range.empty()) {
      open_.push_back(range);
    }
  }
}

void RoundLists::close() {
  closed_ = std::exchange(open_, {});
  ++open_round_;
  is_closed_since_stop_ = has_stopped_;
}

void RoundLists::on_stop() {
  has_stopped_ = true;
  is_closed_since_stop_ = false;
}

wire::GuestStatus::DiskList RoundLists::list(uint64_t from, bool is_held) const {
  auto next = std::ranges::upper_bound(closed_, from, {}, &PageRange::end);
  PageRanges part;
  for (; next != closed_.end() && part.size() < kMostRangesInAList; ++next) {
    part.push_back({std::max(next->begin, from), next->end});
  }
  wire::GuestStatus::DiskList list;
  migration::encode_ranges(part, *list.mutable_written());
  list.set_to(next == closed_.end() ? blocks_ : next->begin);
  list.set_is_last(is_held && is_closed_since_stop_);
  return list;
}

}  // namespace ferry::qemu
