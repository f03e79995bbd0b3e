#include "core/fleet/timing/report.h"

#include <algorithm>
#include <array>
#include <functional>
#include <string_view>
#include <tuple>

#include "core/fleet/timing/spread.h"

namespace ferry::fleet {
namespace {

using timing::Doing;
using timing::Report;

constexpr double kLeastLostS = 0.5;  // or a small guest's fixed costs would pass for slowness

constexpr std::array<std::string_view, Doing::Kind_ARRAYSIZE> kDoings{
    "sending",
    "sending for a move that was aborted",
    "paused by a fault",
    "with the job paused or held",
    "with a move prepared, and not released",
    "waiting for a destination to reserve",
    "waiting for room",
    "with no move ordered",
    "empty, and not yet called safe",
    "not counted, at a change of leader",
};
static_assert(!kDoings.back().empty());

double seconds_in(const Doings& doings, int kind) {
  return kind < doings.size() ? static_cast<double>(doings.Get(kind)) / 1e3 : 0;
}

double busy_s(const Report::Move& move) { return move.copying_s() + move.paused_s(); }

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

// Keeps the cause that has cost the most time.
template <typename Row>
void blame(Row& row, std::string_view why, double seconds) {
  if (seconds <= row.why_s()) return;
  row.set_why(std::string(why));
  row.set_why_s(seconds);
}

void join(timing::Part::Phase& sum, const timing::Part::Phase& phase) {
  sum.set_hosts(sum.hosts() + phase.hosts());
  sum.mutable_reached_ms()->MergeFrom(phase.reached_ms());
}

timing::Part join(const std::vector<timing::Part>& parts) {
  timing::Part sum;
  for (const timing::Part& part : parts) {
    sum.set_ended(sum.ended() + part.ended());
    sum.set_aborted(sum.aborted() + part.aborted());
    sum.set_completed(sum.completed() + part.completed());
    sum.set_completed_bytes(sum.completed_bytes() + part.completed_bytes());
    sum.set_copying_s(sum.copying_s() + part.copying_s());
    sum.mutable_took_ms()->MergeFrom(part.took_ms());
    sum.mutable_rates()->MergeFrom(part.rates());
    for (const Report::Move& move : part.longest_moves()) keep_if_long(sum, move);
    join(*sum.mutable_began(), part.began());
    join(*sum.mutable_emptied(), part.emptied());
    join(*sum.mutable_back(), part.back());
    add_doings(*sum.mutable_doings_ms(), part.doings_ms());
    sum.mutable_bytes_of_hosts()->MergeFrom(part.bytes_of_hosts());
    sum.set_bytes_sent(sum.bytes_sent() + part.bytes_sent());
    sum.mutable_last_hosts()->MergeFrom(part.last_hosts());
    sum.mutable_speeds()->MergeFrom(part.speeds());
    sum.mutable_suspects()->MergeFrom(part.suspects());
  }
  return sum;
}

class Reporter {
 public:
  Reporter(const api::Job& job, timing::Part whole) : job_(job), whole_(std::move(whole)) {}

  Report make(double now) && {
    report_.set_job(job_.id());
    report_.set_has_ended(job_.ended_at() > 0);
    report_.set_job_s(
        std::max((report_.has_ended() ? job_.ended_at() : now) - job_.created_at(), 0.0));
    add_phase(Report::Phase::began, "had begun to empty", whole_.began());
    add_phase(Report::Phase::emptied, "were empty", whole_.emptied());
    add_phase(Report::Phase::back, "were back", whole_.back());
    add_moves();
    add_shares();
    add_slow_hosts();
    add_last_hosts();
    add_longest_moves();
    return std::move(report_);
  }

 private:
  double since_start_s(double unix_ms) const {
    return std::max(unix_ms / 1e3 - job_.created_at(), 0.0);
  }

  void add_phase(Report::Phase::Kind kind, const char* words, const timing::Part::Phase& phase) {
    if (phase.hosts() == 0) return;
    Report::Phase& row = *report_.add_phases();
    row.set_kind(kind);
    row.set_words(words);
    row.set_hosts(phase.hosts());
    row.set_done(static_cast<uint32_t>(count_of(phase.reached_ms())));
    const auto rank = [&](double share) {
      return rank_of(phase.reached_ms(), share, phase.hosts());
    };
    if (const auto half = rank(0.5)) row.set_half_s(since_start_s(*half));
    if (const auto most = rank(0.9)) row.set_nine_tenths_s(since_start_s(*most));
    if (const auto last = rank(1)) row.set_last_s(since_start_s(*last));
    if (kind != Report::Phase::emptied || !row.has_last_s()) return;
    report_.set_tail_s(row.last_s() - row.nine_tenths_s());
    report_.set_tail_share(ratio(report_.tail_s(), row.last_s()));
  }

  void add_moves() {
    Report::Moves& moves = *report_.mutable_moves();
    moves.set_ended(whole_.ended());
    moves.set_aborted(whole_.aborted());
    moves.set_for_each_guest(ratio(whole_.completed(), job_.vms().moved()));
    moves.set_copying_at_once(ratio(whole_.copying_s(), report_.job_s()));
    if (const auto median = rank_of(whole_.took_ms(), 0.5)) moves.set_median_s(*median / 1e3);
    if (const auto slow = rank_of(whole_.took_ms(), 0.99)) moves.set_slowest_s(*slow / 1e3);
    if (const auto median = rank_of(whole_.rates(), 0.5)) moves.set_median_bytes_per_s(*median);
    if (const auto slow = rank_of(whole_.rates(), 0.1)) moves.set_slowest_bytes_per_s(*slow);
  }

  void add_shares() {
    double total_s = 0;
    for (int kind = 0; kind < Doing::Kind_ARRAYSIZE; ++kind) {
      total_s += seconds_in(whole_.doings_ms(), kind);
    }
    report_.set_emptying_at_once(ratio(total_s, report_.job_s()));
    for (int kind = 0; kind < Doing::Kind_ARRAYSIZE; ++kind) {
      const double seconds = seconds_in(whole_.doings_ms(), kind);
      if (seconds == 0) continue;
      Doing& doing = *report_.add_doings();
      doing.set_kind(static_cast<Doing::Kind>(kind));
      doing.set_words(std::string(kDoings[kind]));
      doing.set_seconds(seconds);
      doing.set_share(seconds / total_s);
    }
  }

  void add_slow_hosts() {
    const double usual = usual_speed(whole_.speeds());
    std::vector<Report::SlowHost> slow;
    for (const timing::Part::Suspect& suspect : whole_.suspects()) {
      Report::SlowHost row = suspect.host();
      if (row.bytes_per_s() >= kSlowShare * usual) continue;
      row.set_usual_bytes_per_s(usual);
      row.set_lost_s(suspect.seconds() * (1 - row.bytes_per_s() / usual));
      if (row.lost_s() >= kLeastLostS) slow.push_back(std::move(row));
    }
    std::ranges::stable_sort(slow, std::greater(), &Report::SlowHost::lost_s);
    slow.resize(std::min<size_t>(slow.size(), kSlowHostsInReport));
    report_.mutable_slow_hosts()->Assign(slow.begin(), slow.end());
  }

  void add_last_hosts() {
    std::vector<timing::HostTime> hosts(whole_.last_hosts().begin(), whole_.last_hosts().end());
    std::ranges::stable_sort(hosts, is_later);
    hosts.resize(std::min<size_t>(hosts.size(), kRowsInReport));
    for (const timing::HostTime& host : hosts) {
      Report::LastHost& row = *report_.add_last_hosts();
      row.set_host(host.host());
      row.set_began_s(since_start_s(static_cast<double>(host.began_ms())));
      if (host.empty_ms() > 0) row.set_empty_s(since_start_s(static_cast<double>(host.empty_ms())));
      row.set_bytes_moved(host.bytes_moved());
      row.set_moves(host.moves());
      row.set_aborted(host.aborted());
      if (const double sending_s = seconds_in(host.doings_ms(), Doing::sending); sending_s > 0) {
        row.set_bytes_per_s((host.bytes_moved() + host.bytes_resent()) / sending_s);
      }
      explain(host, row);
    }
  }

  // How much later than the usual host each cause has made it.
  void explain(const timing::HostTime& host, Report::LastHost& row) const {
    const double usual_began_s =
        since_start_s(rank_of(whole_.began().reached_ms(), 0.5).value_or(0));
    const double usual_bytes = rank_of(whole_.bytes_of_hosts(), 0.5).value_or(0);
    const double rate = ratio(whole_.bytes_sent(), seconds_in(whole_.doings_ms(), Doing::sending));
    blame(row, "a late start", row.began_s() - usual_began_s);
    blame(row, "more data", ratio(host.bytes_moved() - usual_bytes, rate));
    blame(row, "pages sent again", ratio(host.bytes_resent(), rate));
    blame(row, "slower moves",
          seconds_in(host.doings_ms(), Doing::sending) -
              ratio(host.bytes_moved() + host.bytes_resent(), rate));
    for (int kind = Doing::wasted; kind < Doing::Kind_ARRAYSIZE; ++kind) {
      blame(row, kDoings[kind], seconds_in(host.doings_ms(), kind));
    }
  }

  // Likewise, than the usual move. Until one has completed, that is the move itself.
  void add_longest_moves() {
    const double usual_bytes = ratio(whole_.completed_bytes(), whole_.completed());
    const auto usual_rate = rank_of(whole_.rates(), 0.5);
    for (const Report::Move& move : whole_.longest_moves()) {
      Report::Move& row = *report_.add_longest_moves() = move;
      if (move.copying_s() > 0) row.set_bytes_per_s(move.bytes_sent() / move.copying_s());
      const double rate = usual_rate.value_or(row.bytes_per_s());
      blame(row, kDoings[Doing::paused], move.paused_s());
      if (usual_bytes > 0) blame(row, "more data", ratio(move.bytes_moved() - usual_bytes, rate));
      blame(row, "pages sent again", ratio(move.bytes_sent() - move.bytes_moved(), rate));
      if (usual_rate) blame(row, "a lower rate", move.copying_s() - ratio(move.bytes_sent(), rate));
    }
  }

  const api::Job& job_;
  const timing::Part whole_;
  Report report_;
};

}  // namespace

uint64_t& at(Doings& doings, Doing::Kind kind) {
  if (doings.size() <= kind) doings.Resize(kind + 1, 0);
  return *doings.Mutable(kind);
}

void add_doings(Doings& sums, const Doings& more) {
  for (int kind = 0; kind < std::min(more.size(), int{Doing::Kind_ARRAYSIZE}); ++kind) {
    at(sums, static_cast<Doing::Kind>(kind)) += more.Get(kind);
  }
}

bool is_later(const timing::HostTime& one, const timing::HostTime& other) {
  const auto rank = [](const timing::HostTime& host) {
    return std::tuple(host.empty_ms() == 0, host.empty_ms(), ~host.began_ms());
  };
  return rank(one) > rank(other);
}

void keep_if_long(timing::Part& part, Report::Move move) {
  auto& longest = *part.mutable_longest_moves();
  longest.Add(std::move(move));
  for (int index = longest.size() - 1;
       index > 0 && busy_s(longest.Get(index)) > busy_s(longest.Get(index - 1)); --index) {
    longest.SwapElements(index, index - 1);
  }
  while (longest.size() > kRowsInReport) longest.RemoveLast();
}

double usual_speed(const timing::Spread& speeds) { return rank_of(speeds, 0.75).value_or(0); }

Report report_on(const api::Job& job, const std::vector<timing::Part>& parts, double now) {
  return Reporter(job, join(parts)).make(now);
}

}  // namespace ferry::fleet
