// Joins the cells' parts into the table of where a job's time went. Its words and its reasons are
// those of the lab's own table (tests/lab/timing).
#pragma once

#include <vector>

#include "core/fleet/api.pb.h"
#include "core/fleet/timing.pb.h"

namespace ferry::fleet {

constexpr int kRowsInReport = 5;  // of its last hosts, and of its longest moves
constexpr int kSlowHostsInReport = 10;
constexpr double kSlowShare = 0.5;  // of the usual speed

// `job` is the whole job, and `now` a Unix time.
timing::Report report_on(const api::Job& job, const std::vector<timing::Part>& parts, double now);

// The rest is shared with the cells, so that each keeps the rows that the whole may need.

// Milliseconds, by Doing::Kind.
using Doings = google::protobuf::RepeatedField<uint64_t>;
uint64_t& at(Doings& doings, timing::Doing::Kind kind);
void add_doings(Doings& sums, const Doings& more);

// Hosts that are not yet empty come last of all, and of those the one that began first.
bool is_later(const timing::HostTime& one, const timing::HostTime& other);
// By its time in copying and paused. To wait behind another move is what it was prepared for.
void keep_if_long(timing::Part& part, timing::Report::Move move);
// A quarter of the hosts are quicker, so one sound host of two is enough to show the other up.
double usual_speed(const timing::Spread& speeds);

}  // namespace ferry::fleet
