#include "core/migration/disk_sender.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "wire/frame.h"

namespace ferry::migration {
namespace {

using Kind = DiskJob::Kind;

constexpr size_t kMostFetches = 128;
constexpr size_t kMostReads = 64;
constexpr size_t kRangesToListAhead = 1024;
constexpr uint64_t kFewBlocks = 256 * kKiB / kPageBytes;
constexpr uint32_t kMostFutileRounds = 5;
constexpr uint32_t kMostLongStops = 3;
constexpr uint32_t kFutileRoundsToSlow = 2;
// It may have to read a base first, and libvirt may be slow to start its QEMU.
constexpr Duration kTimeToStartGuest = 5min;

bool rise_within(const PageRanges& ranges, PageRange bounds) {
  for (const PageRange& range : ranges) {
    if (range.empty() || range.begin < bounds.begin || range.end > bounds.end) return false;
    bounds.begin = range.end;
  }
  return true;
}

PageRanges all_but(const PageRanges& ranges, PageRange bounds) {
  PageRanges rest;
  for (const PageRange& range : ranges) {
    append_range(rest, {bounds.begin, range.begin});
    bounds.begin = range.end;
  }
  append_range(rest, bounds);
  return rest;
}

wire::Cause cause_of_failed(Kind kind) {
  if (kind == Kind::kDigest) return wire::HOSTS_DISAGREE;
  return kind == Kind::kList ? wire::WRITES_UNTRACKED : wire::SOURCE_FAILED;
}

}  // namespace

Result<> DiskSender::on_synced(const wire::DiskPosition& position, Time now) {
  if (next_ || position.from() >= blocks_) return fail("a position in the disks out of turn");
  if (round_) {
    if (position.round() != round_->number + 1 || position.from() != 0 ||
        round_->sent_to < blocks_ || !reads_.empty()) {
      return fail("a round is synced that was not all sent");
    }
    is_whole_ = round_->is_last;
    judge_round(now);
    await_guest(position.lacks_guest(), now);
    round_.reset();
  }
  limit_.on_progress(now);
  next_ = position;
  return {};
}

void DiskSender::await_guest(bool is_lacking, Time now) {
  has_converged_ |= is_short_ && !is_lacking;
  if (!is_lacking) return called_at_.reset();
  if (is_short_ && !called_at_) called_at_ = now;
  if (called_at_ && now - *called_at_ > kTimeToStartGuest) {
    failure_ = because(wire::START_SLOW, "its destination");
  }
}

// For example, rounds of 900, 200, 60 and 55 MiB at 500 MiB/s are short from the last on: it took
// 0.11 s, and another would gain nothing.
void DiskSender::judge_round(Time now) {
  const uint64_t blocks = round_->data_blocks;
  const Duration took = now - round_->began_at;
  const bool has_shrunk = blocks < least_round_blocks_ / 5 * 4;
  const bool is_quick = took <= conditions_.longest_short_round;
  is_short_ = blocks <= kFewBlocks || (is_quick && !has_shrunk);
  if (is_short_) rest_until_ = now + conditions_.rest;
  if (is_short_ || round_->is_hindered) {
    futile_rounds_ = 0;
    least_round_blocks_ = is_short_ ? blocks : UINT64_MAX;
  } else if (has_shrunk) {
    futile_rounds_ = 0;
    least_round_blocks_ = blocks;
  } else if (conditions_.may_slow_writes && futile_rounds_ + 1 >= kFutileRoundsToSlow &&
             limit_.tighten(blocks * kPageBytes, took)) {
    futile_rounds_ = 0;
    least_round_blocks_ = UINT64_MAX;  // the next round was written before this limit
  } else if (++futile_rounds_ == kMostFutileRounds) {
    failure_ = because(wire::GUEST_UNMOVABLE,
                       fmt::format("it writes to its local disks as fast as they are copied: a "
                                   "round still has {} MiB, and takes {:.1f} s",
                                   blocks * kPageBytes / kMiB, to_seconds(took)));
  } else if ((has_converged_ || called_at_) && futile_rounds_ == 1) {
    least_round_blocks_ = blocks;  // a burst after short rounds is to be measured against itself
  }
}

Result<> DiskSender::on_fetch(uint32_t lane, const wire::Fetch& fetch, Time now) {
  if (fetch.disk_blocks() > wire::kMaxBulkFramePages) return fail("an oversized fetch");
  if (fetches_.size() >= kMostFetches) return fail("too many fetches at once");
  limit_.on_progress(now);
  fetches_.push_back({lane, now, fetch.id(), fetch.disk_round(), fetch.disk_blocks()});
  return {};
}

void DiskSender::on_channel_closed() {
  next_.reset();
  round_.reset();
  listing_.reset();
  fetches_.clear();
  reads_.clear();
  rest_until_.reset();
  called_at_.reset();
  work_.answers.clear();
  is_whole_ = is_short_ = false;
  least_round_blocks_ = UINT64_MAX;
}

void DiskSender::on_stop_ended() {
  is_stopped_ = is_whole_ = false;
  if (round_) round_->is_last = false;
  if (listing_) listing_->is_in_stop = false;
}

void DiskSender::on_stop_too_long() {
  if (++long_stops_ < kMostLongStops) return;
  failure_ = {wire::DESTINATION_SLOW, "the last round of its local disks was late in every stop"};
}

void DiskSender::on_job(DiskJob job) {
  if (job.kind == Kind::kRead) --unfinished_reads_;
  if (job.kind == Kind::kList && (!listing_ || listing_->job != job.id)) return;
  if (job.kind == Kind::kLimit) return limit_.on_answer(/*is_set=*/job.failure.empty());
  if (job.kind == Kind::kDigest && comparing_ != job.id) return;
  if (!job.failure.empty()) {
    if (failure_.empty()) failure_ = because(cause_of_failed(job.kind), job.failure);
    return;
  }
  if (job.kind == Kind::kDigest) comparing_ = 0;
  is_open_ |= job.kind == Kind::kOpen;
  is_marked_ |= job.kind == Kind::kMark;
  if (job.kind == Kind::kList) take_list(job);
  if (auto read = reads_.extract(job.id)) finish(std::move(read.mapped()), job);
}

// The list comes from the guest, which may say anything.
void DiskSender::take_list(const DiskJob& job) {
  const bool is_in_stop = listing_->is_in_stop;
  listing_.reset();
  if (job.to <= round_->listed_to || job.to > blocks_ ||
      !rise_within(job.data, {round_->listed_to, job.to})) {
    failure_ = because(wire::WRITES_UNTRACKED, "its list of written blocks is malformed");
    return;
  }
  round_->listed.insert(round_->listed.end(), job.data.begin(), job.data.end());
  round_->listed_to = job.to;
  round_->file_bytes = job.file_bytes;
  round_->is_last |= job.is_last && is_in_stop;
}

DiskJob& DiskSender::add_job(Kind kind) {
  return work_.jobs.emplace_back(DiskJob{.kind = kind, .id = ++jobs_});
}

DiskSender::Work DiskSender::poll(const Conditions& conditions, Time now) {
  conditions_ = conditions;
  if (rest_until_ && (now >= *rest_until_ || is_stopped_)) rest_until_.reset();
  if (failure_.empty() && conditions.may_go_on) {
    if (!std::exchange(is_opening_, true)) add_job(Kind::kOpen);
    if (has_converged_ && !std::exchange(is_marking_, true)) {
      add_job(Kind::kMark).mark = wire::DiskMark::LEAVING;
    }
    if (next_ && is_open_ && !is_whole_ && !rest_until_ &&
        (conditions.may_begin || next_->round() > 0 || next_->from() > 0) && agrees_on_bases()) {
      begin_round(now);
    }
  }
  if (round_ && round_->awaits_list) {
    round_->began_at = now;
    round_->awaits_list = round_->listed_to == round_->sent_to;
  }
  if (failure_.empty()) {
    serve_fetches();
    ask_for_list();
  }
  renew_limit(conditions, now);
  if (round_) round_->is_hindered |= conditions.is_hindered;
  return std::exchange(work_, {});
}

// A guest whose move is told to wait gets its speed back, so its rounds then say nothing.
void DiskSender::renew_limit(const Conditions& conditions, Time now) {
  if (round_ && limit_.bytes_per_s() > 0 && !conditions.may_begin) round_->is_hindered = true;
  const bool is_wanted =
      failure_.empty() && conditions.may_begin && conditions.may_go_on && !is_stopped_;
  if (limit_.poll(is_wanted, now)) add_job(Kind::kLimit).bytes_per_s = limit_.bytes_per_s();
}

Time DiskSender::deadline() const {
  return std::min(rest_until_.value_or(Time::max()), limit_.deadline());
}

// Promise 6: round 0 leaves out a base only if the destination's has the same digest as ours.
bool DiskSender::agrees_on_bases() {
  if (next_->round() > 0) return true;
  if (!std::ranges::equal(next_->bases(), claimed_.bases())) {
    *claimed_.mutable_bases() = next_->bases();
    DiskJob& job = add_job(Kind::kDigest);
    job.at = claimed_;
    comparing_ = job.id;
  }
  return comparing_ == 0;
}

// The announcement does not wait for the list, so that in a stop the fetches are there by then.
void DiskSender::begin_round(Time now) {
  round_ = Round{.number = next_->round(),
                 .sent_to = next_->from(),
                 .listed_to = next_->from(),
                 .began_at = now,
                 .awaits_list = conditions_.lists_as_it_stops,
                 .is_hindered = next_->from() > 0};
  next_.reset();
  work_.round_to_announce = round_->number;
  work_.calls_for_guest = called_at_.has_value();
}

void DiskSender::ask_for_list() {
  if (!round_ || listing_ || round_->listed_to == blocks_ ||
      round_->listed.size() >= kRangesToListAhead) {
    return;
  }
  DiskJob& job = add_job(Kind::kList);
  if (round_->number == 0) job.at = claimed_;
  job.at.set_round(round_->number);
  job.at.set_from(round_->listed_to);
  listing_ = Listing{job.id, is_stopped_};
}

DiskSender::Answer DiskSender::answer_to(const Asked& asked) {
  Answer answer{.lane = asked.lane, .asked_at = asked.at};
  answer.pages.set_fetch(asked.id);
  answer.pages.mutable_disk()->set_round(asked.round);
  return answer;
}

void DiskSender::serve_fetches() {
  for (; !fetches_.empty(); fetches_.pop_front()) {
    const Asked& asked = fetches_.front();
    Answer answer = answer_to(asked);
    if (!round_ || round_->number != asked.round || round_->sent_to == blocks_) {
      work_.answers.push_back(std::move(answer));
      continue;
    }
    Round& round = *round_;
    if (round.sent_to == round.listed_to || unfinished_reads_ >= kMostReads) return;
    PageRanges taken;
    for (uint64_t left = asked.blocks; left > 0 && !round.listed.empty();) {
      PageRange& first = round.listed.front();
      const uint64_t count = std::min(left, first.size());
      append_range(taken, {first.begin, first.begin + count});
      first.begin += count;
      left -= count;
      if (first.empty()) round.listed.pop_front();
    }
    answer.pages.mutable_disk()->set_from(round.sent_to);
    round.sent_to = round.listed.empty() ? round.listed_to : round.listed.front().begin;
    answer.pages.mutable_disk()->set_to(round.sent_to);
    if (round.sent_to == blocks_) {
      answer.pages.mutable_disk()->mutable_file_bytes()->Add(round.file_bytes.begin(),
                                                             round.file_bytes.end());
    }
    if (taken.empty()) {
      finish(std::move(answer), DiskJob());
      continue;
    }
    DiskJob& job = add_job(Kind::kRead);
    job.data = std::move(taken);
    reads_.emplace(job.id, std::move(answer));
    ++unfinished_reads_;
  }
}

// Round 0 clears all that is not data, so it does not matter what the destination had there.
void DiskSender::finish(Answer answer, const DiskJob& read) {
  wire::DiskSpan& span = *answer.pages.mutable_disk();
  const PageRanges zeros =
      span.round() == 0 ? all_but(read.data, {span.from(), span.to()}) : read.zeros;
  encode_ranges(read.data, *span.mutable_data());
  encode_ranges(zeros, *span.mutable_zeros());
  answer.blocks = read.bytes;
  round_->data_blocks += count_pages(read.data);
  work_.answers.push_back(std::move(answer));
}

}  // namespace ferry::migration
