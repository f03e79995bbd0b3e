#include "core/fleet/planner/planner.h"

#include <cmath>
#include <map>
#include <optional>
#include <queue>
#include <set>
#include <tuple>
#include <utility>
#include <variant>

#include "core/fleet/planner/links.h"
#include "core/fleet/planner/precedence.h"
#include "core/fleet/planner/room.h"
#include "core/fleet/planner/spread.h"

namespace ferry::fleet {
namespace {

using Crossing = Links::Crossing;
using Guest = Layout::Guest;
using FlowStage = Layout::Flow::Stage;

constexpr int kMostMildDoubt = 3;  // see doubt_of()

// Counts of unfinished flows, paused ones included. The ceilings apply to these.
struct Count {
  uint32_t out = 0;
  uint32_t in = 0;
};

class Planner {
 public:
  explicit Planner(const Layout& layout)
      : layout_(layout),
        room_(layout),
        spread_(layout),
        running_(layout),
        parked_(layout),
        job_flows_(layout.jobs.size()),
        host_flows_(layout.hosts.size()),
        uplink_flows_(layout.racks.size()),
        exposed_(layout.racks.size()),
        busy_s_(layout.hosts.size()),
        feeder_(layout.hosts.size(), kNone),
        queues_(layout.hosts.size()),
        backlog_(layout.hosts.size()) {
    for (const Layout::Host& host : layout.hosts) {
      if (host.stage == Layout::Host::Stage::kWaiting && host.job != kNone) {
        awaits_empty_hosts_[host.job] = layout.jobs[host.job].may_widen();
      }
    }
    if (std::ranges::any_of(layout.jobs, &Layout::Job::urgent)) {
      rescue_room_.emplace(layout, /*for_rescue=*/true);
    }
  }

  Moves plan() && {
    moves_.precedence = give_precedence(layout_);
    count_flows();
    find_room_makers();
    queue_guests();
    release_parked();
    list_destinations();
    list_emptied_hosts();
    start_guests(/*parked=*/false);
    start_guests(/*parked=*/true);
    reconsider();
    return std::move(moves_);
  }

 private:
  Index rack_of(Index host) const { return layout_.hosts[host].rack; }
  bool fills(Index job) const { return job != kNone && layout_.jobs[job].fill; }

  void count(Index source, Index destination, Index job) {
    ++all_flows_;
    if (job != kNone) ++job_flows_[job];
    ++host_flows_[source].out;
    ++host_flows_[destination].in;
    ++exposed_[rack_of(source)];
    feeder_[destination] = source;
    if (rack_of(source) == rack_of(destination)) return;
    ++exposed_[rack_of(destination)];
    ++uplink_flows_[rack_of(source)].out;
    ++uplink_flows_[rack_of(destination)].in;
  }

  void count_flows() {
    for (const Layout::Flow& flow : layout_.flows) {
      count(flow.source, flow.destination, flow.job);
      busy_s_[flow.destination] += flow.seconds_left;
      if (flow.stage == FlowStage::kRunning) running_.add(Crossing::of(flow));
      if (flow.stage == FlowStage::kStalled) cut_paths_.emplace(flow.source, flow.destination);
    }
  }

  bool path_is_cut(Index source, Index destination) const {
    return cut_paths_.contains({source, destination});
  }

  bool has_cut_path(Index source) const {
    const auto next = cut_paths_.lower_bound({source, 0});
    return next != cut_paths_.end() && next->first == source;
  }

  // The oldest go first.
  void release_parked() {
    for (Index index = 0; index < layout_.flows.size(); ++index) {
      const Layout::Flow& flow = layout_.flows[index];
      if (flow.stage != FlowStage::kParked) continue;
      const auto [source, destination, job] = std::tuple(flow.source, flow.destination, flow.job);
      const bool is_test = layout_.hosts[source].under_test && !layout_.hosts[destination].suspect;
      const bool go = layout_.hosts[source].steady && layout_.hosts[destination].steady &&
                      !path_is_cut(source, destination) &&
                      (job == kNone || !layout_.jobs[job].paused || is_test) &&
                      (fills(job) || running_.can_carry(Crossing::of(flow)));
      (go ? running_ : parked_).add(Crossing::of(flow));
      if (go) moves_.releases.push_back(index);
    }
  }

  // An evacuation moves a guest from a host in service only to make room.
  void find_room_makers() {
    const auto note = [&](Index job, Index source) {
      const Layout::Host& host = layout_.hosts[source];
      if (job != kNone && !layout_.jobs[job].rolling && host.job != job && host.open) {
        makes_room_[job] = true;
      }
    };
    for (const Guest& guest : layout_.guests) note(guest.job, guest.host);
    for (const Layout::Flow& flow : layout_.flows) {
      if (flow.stage != FlowStage::kStalled) note(flow.job, flow.source);
    }
  }

  std::optional<Wait> obstacle(const Guest& guest) const {
    if (layout_.jobs[guest.job].paused && !guest.tests_its_host) return Wait::kJobPaused;
    if (!layout_.hosts[guest.host].steady) return Wait::kSourceUnsteady;
    if (guest.under_notice) return Wait::kNotice;
    if (!layout_.is_due(guest)) return Wait::kHostsTurn;
    if (guest.awaits_its_step) return Wait::kRoomBeingMade;
    if (!guest.movable) return Wait::kGuestBusy;
    // Or it might take a hole that is only half dug, and is meant for another guest.
    if ((makes_room_[guest.job] || layout_.jobs[guest.job].awaits_freed_room) &&
        layout_.hosts[guest.host].job == guest.job) {
      return Wait::kRoomBeingMade;
    }
    return std::nullopt;
  }

  // Large guests go first: they are the hardest to place, and small ones even out the job's end.
  void queue_guests() {
    for (Index index = 0; index < layout_.guests.size(); ++index) {
      const Guest& guest = layout_.guests[index];
      const std::optional<Wait> wait = obstacle(guest);
      moves_.waits.push_back(wait.value_or(Wait::kNotPlanned));
      if (wait) continue;
      if (!guest.unfit_kinds.empty()) restrictions_.insert(guest.unfit_kinds);
      queues_[guest.host].push_back(index);
      backlog_[guest.host] += guest.pages;
    }
    // Or a guest that could go to a canary would take the only room of one that can't.
    const bool has_canary = std::ranges::any_of(layout_.hosts, &Layout::Host::is_canary);
    for (std::vector<Index>& queue : queues_) {
      std::ranges::stable_sort(queue, std::greater<>(), [&](Index index) {
        const Guest& guest = layout_.guests[index];
        return std::tuple(guest.priority, has_canary && guest.avoids_canaries, guest.pages);
      });
    }
  }

  // Hosts from which a guest would have to move again come last, so that a search can stop before
  // them.
  void list_destinations() {
    uint64_t smallest = UINT64_MAX;
    for (const std::vector<Index>& queue : queues_) {
      for (const Index guest : queue) smallest = std::min(smallest, layout_.guests[guest].pages);
    }
    for (const Layout::Straggler& straggler : layout_.stragglers) {
      smallest = std::min(smallest, straggler.guest.pages);
    }
    for (const bool waiting : {false, true}) {
      for (Index index = 0; index < layout_.hosts.size(); ++index) {
        const Layout::Host& host = layout_.hosts[index];
        if (!host.open || host.free_pages < smallest) continue;
        if (waiting == (host.stage == Layout::Host::Stage::kWaiting))
          destinations_.push_back(index);
      }
    }
  }

  // The source with the greatest key goes first. In order, the key has: urgency and priority; the
  // rack where a switch's reboot would freeze the fewest guests; the fewest flows, so that no host
  // takes every slot; and the longest backlog, which bounds the job's time. A host that is sending
  // may still prepare its next move, or the longest backlog would get only every other turn.
  //
  // A wide roll has more senders than links. While it has hosts to begin, the one that is nearest
  // to empty goes first, or they would all end together and then queue for their patches.
  auto urgency(Index source, bool parked) const {
    const int64_t flows = parked ? 0 : host_flows_[source].out;
    const Guest& next = layout_.guests[queues_[source].front()];
    const auto nearness = awaits_empty_hosts_[next.job]
                              ? std::pair(-flows, -static_cast<int64_t>(backlog_[source]))
                              : std::pair<int64_t, int64_t>();
    return std::tuple(std::tuple(layout_.jobs[next.job].urgent, next.priority, nearness),
                      -int64_t{exposed_[rack_of(source)]}, -flows, backlog_[source],
                      kNone - source);
  }

  void start_guests(bool parked) {
    refusals_.clear();
    std::priority_queue<decltype(urgency(0, false))> sources;
    for (Index host = 0; host < queues_.size(); ++host) {
      if (!queues_[host].empty()) sources.push(urgency(host, parked));
    }
    while (!sources.empty()) {
      const auto top = sources.top();
      sources.pop();
      const Index source = kNone - std::get<4>(top);
      const bool outdated = top != urgency(source, parked);
      if (outdated || (start_one(source, parked) && !queues_[source].empty())) {
        sources.push(urgency(source, parked));
      }
    }
  }

  bool start_one(Index source, bool parked) {
    std::vector<Index>& queue = queues_[source];
    for (auto entry = queue.begin(); entry != queue.end(); ++entry) {
      const Guest& guest = layout_.guests[*entry];
      if (parked && (fills(guest.job) || guest.tests_its_host)) continue;
      Links& links = parked ? parked_ : running_;
      const Choice choice = choose(guest, links);
      if (const Wait* wait = std::get_if<Wait>(&choice)) {
        if (!parked) moves_.waits[*entry] = *wait;
        continue;
      }
      const Index destination = std::get<Index>(choice);
      moves_.starts.push_back({*entry, destination, parked, spread_.narrows(guest, destination)});
      spread_.place(guest, destination);
      links.add(Crossing::of(guest, destination));
      count(source, destination, guest.job);
      busy_s_[destination] += pace_of(layout_, guest, destination).seconds(guest.pages);
      room_.place(guest, destination);
      added_vcpus_[destination] += guest.vcpus;
      if (rescue_room_) rescue_room_->place(guest, destination);
      for (const Index budget : guest.budgets) --budgets_[budget];
      backlog_[source] -= guest.pages;
      queue.erase(entry);
      return true;
    }
    return false;
  }

  using Choice = std::variant<Index, Wait>;

  struct Option {
    Index host = kNone;
    int doubt = INT32_MAX;
    double seconds = 0;  // once the move has started
  };

  // What a search has found for one guest.
  struct Found {
    Index sound = kNone;  // the best host, if it is not grey and can take the guest now
    Option grey;          // the quickest of the grey hosts that can
    Option busy;          // of the hosts that can't yet, the one where the guest would be soonest
    uint32_t busy_hosts = 0;
    Wait wait = Wait::kNoRoom;
  };

  // The budget is looked at last, so that the cell claims places only for guests that could start.
  Choice choose(const Guest& guest, const Links& links) {
    const Choice choice = choose_destination(guest, links);
    const auto is_spent = [&](Index budget) { return budgets_[budget] == 0; };
    const bool held_back =
        std::holds_alternative<Index>(choice) && std::ranges::any_of(guest.budgets, is_spent);
    return held_back ? Wait::kBudget : choice;
  }

  Choice choose_destination(const Guest& guest, const Links& links) {
    const Layout::Job& job = layout_.jobs[guest.job];
    if (!below(all_flows_, layout_.max_in_flight)) return Wait::kJobCeiling;
    if (!below(job_flows_[guest.job] + job.used_elsewhere, job.max_in_flight)) {
      return Wait::kJobCeiling;
    }
    if (!below(host_flows_[guest.host].out, job.max_per_host)) return Wait::kHostCeiling;
    if (!job.fill && !guest.tests_its_host && !links.can_send(guest.host)) return Wait::kSourceLink;

    // Room and links only shrink within a pass, so once a guest is refused, every guest like it is
    // too. What a source has had of its paths holds only for that source.
    const Layout::Host& source = layout_.hosts[guest.host];
    const bool ordinary = guest.destination == kNone && guest.barred.empty() &&
                          !guest.keeps_spread && !guest.avoids_canaries && guest.tried.empty() &&
                          !source.open;
    const bool is_particular =
        !source.paths.empty() || source.sent_mbit > 0 || has_cut_path(guest.host);
    const std::tuple likes(rack_of(guest.host), is_particular ? guest.host : kNone, guest.job,
                           guest.pages, guest.label, guest.unfit_kinds, guest.selection,
                           guest.seats, std::ilogb(1 + guest.written_mbit), guest.precopies);
    const auto known = ordinary ? refusals_.find(likes) : refusals_.end();
    const Found found = known != refusals_.end() ? known->second : search(guest, links);
    if (found.sound != kNone) return found.sound;

    // A grey host is taken only if the guest would be there sooner than by waiting for another.
    // Nothing is prepared on one, since a better host may be free by the time that it could start.
    const bool is_ahead = &links == &parked_;
    const Option& grey = found.grey;
    const Option& busy = found.busy;
    if (!is_ahead && grey.host != kNone && has_slot(guest, grey.host, links) &&
        std::pair(grey.doubt, grey.seconds) <= std::pair(busy.doubt, busy.seconds + wait_s(busy))) {
      if (known == refusals_.end()) return grey.host;
      refusals_.erase(known);
      return choose_destination(guest, links);
    }
    if (ordinary) refusals_.emplace(likes, found);
    // The next source has this one ahead of it.
    if (!is_ahead && busy.host != kNone && std::exchange(last_to_wait_, guest.host) != guest.host) {
      busy_s_[busy.host] += busy.seconds / std::max(found.busy_hosts, 1U);
    }
    return found.wait;
  }

  // An uplink may be what is busy, and the move on it takes about as long as this one would.
  double wait_s(const Option& option) const {
    return option.host == kNone ? 0 : std::max(busy_s_[option.host], option.seconds);
  }

  // A straggler is left only for a host that the guest would then really be sent to.
  void reconsider() {
    const Links idle(layout_);
    for (Index index = 0; index < layout_.stragglers.size(); ++index) {
      const auto& [flow, guest, worth_s] = layout_.stragglers[index];
      if (layout_.jobs[guest.job].paused || !layout_.hosts[guest.host].steady) continue;
      const Found found = search(guest, idle);
      const Index host = found.sound != kNone ? found.sound : found.busy.host;
      if (host == kNone || doubt_of(guest, host) > doubt_of(guest, layout_.flows[flow].destination))
        continue;
      const Pace pace = pace_of(layout_, guest, host);
      const double others_s = feeder_[host] == guest.host ? 0 : busy_s_[host];
      if (pace.is_grey() || others_s + pace.seconds(guest.pages) >= worth_s) continue;
      moves_.leaves.push_back(index);
      room_.place(guest, host);
    }
  }

  bool has_slot(const Guest& guest, Index host, const Links& links) const {
    const Layout::Job& job = layout_.jobs[guest.job];
    const Index from = rack_of(guest.host);
    const Index to = rack_of(host);
    return below(host_flows_[host].in, job.max_per_host) &&
           (from == to || (below(uplink_flows_[from].out, job.max_per_rack) &&
                           below(uplink_flows_[to].in, job.max_per_rack))) &&
           (job.fill || guest.tests_its_host || links.can_carry(Crossing::of(guest, host)));
  }

  // How many vCPUs each of the host's CPUs would have. It is a whole number, and at least 1, so
  // that only a real difference outweighs what follows it in cost().
  uint32_t vcpus_per_cpu(const Guest& guest, Index index) const {
    const Layout::Host& host = layout_.hosts[index];
    if (host.cpus == 0) return 1;
    const uint32_t vcpus = host.used_vcpus + added_vcpus_[index] + guest.vcpus;
    return std::max((vcpus + host.cpus / 2) / host.cpus, 1U);
  }

  // Among equally suitable hosts, the one with the least cost wins. A move inside a rack is
  // cheaper, as it takes no uplink and only one switch can freeze it.
  auto cost(const Guest& guest, Index host, int halvings) const {
    // With `fill` no link is looked at, so spreading the load must come before all else.
    const uint32_t crowd = fills(guest.job) ? host_flows_[host].in : 0;
    const bool follows_own = host_flows_[host].in == 1 && feeder_[host] == guest.host;
    const uint32_t rivals = follows_own ? 0 : host_flows_[host].in;
    // Small guests would otherwise cut the empty hosts into pieces that no large guest fits.
    const uint64_t gap = layout_.jobs[guest.job].is_short_of_room ? room_.free_pages(host) : 0;
    return std::tuple(crowd, halvings, gap, rack_of(host) != rack_of(guest.host), rivals,
                      vcpus_per_cpu(guest, host), exposed_[rack_of(host)],
                      UINT64_MAX - room_.free_pages(host));
  }

  // Whether a guest that could run anywhere would take a host that more demanding guests need.
  bool takes_scarce_kind(const Guest& guest, const Layout::Host& host) const {
    return guest.unfit_kinds.empty() &&
           std::ranges::any_of(restrictions_, [&](const std::vector<Index>& unfit_kinds) {
             return !contains(unfit_kinds, host.kind);
           });
  }

  // Whether the guest's roll is about to patch a host to which it could go and keep its spread.
  bool is_room_coming(const Guest& guest) const {
    return layout_.jobs[guest.job].rolling && std::ranges::any_of(emptied_, [&](Index host) {
             return layout_.hosts[host].job == guest.job && !spread_.narrows(guest, host) &&
                    layout_.can_run_on(guest, host);
           });
  }
  bool awaits_room(const Guest& guest) const {
    return guest.destination == kNone && is_room_coming(guest);
  }

  void list_emptied_hosts() {
    std::vector<bool> has_guests(layout_.hosts.size());
    for (const Guest& guest : layout_.guests) has_guests[guest.host] = true;
    for (Index index = 0; index < layout_.hosts.size(); ++index) {
      const Layout::Host& host = layout_.hosts[index];
      const bool is_next = host.stage == Layout::Host::Stage::kEmptying && host.steady &&
                           !host.blocked && !has_guests[index];
      if (!host.kept_closed && (is_next || host.stage == Layout::Host::Stage::kDown)) {
        emptied_.push_back(index);
      }
    }
  }

  // How much there is against a host's patch, or its rack. No gain in time makes up for that.
  int doubt_of(const Guest& guest, Index index) const {
    const Layout::Host& host = layout_.hosts[index];
    return 4 * host.suspect + 2 * spread_.narrows(guest, index) +
           layout_.is_last_resort(guest.job, host);
  }

  // Such a move would also take the room that another rack needs to keep its own guests.
  bool is_slow_crossing(const Guest& guest, Index host) const {
    return layout_.crossings_are_slow && guest.precopies && layout_.jobs[guest.job].rolling &&
           rack_of(host) != rack_of(guest.host);
  }

  // A guest waits for a link to the right kind of host rather than take a free link to a worse
  // kind: one that would move it again, or whose room others need.
  Found search(const Guest& guest, const Links& links) const {
    Found found;
    const auto note = [&](Wait nearer) { found.wait = std::min(found.wait, nearer); };
    int best_kind = INT32_MAX;
    Index& best = found.sound;
    decltype(cost(guest, 0, 0)) best_cost;

    for (const Index index : destinations_) {
      if (index == guest.host || !room_.fits(guest, index)) continue;
      const Layout::Host& host = layout_.hosts[index];
      const int kind_at_best = 4 * (host.stage == Layout::Host::Stage::kWaiting);
      if (kind_at_best > best_kind) break;
      // Most hosts would lose even at full speed, so their pace need not be worked out.
      if (kind_at_best == best_kind && best != kNone && cost(guest, index, 0) >= best_cost)
        continue;
      if (guest.destination != kNone && guest.destination != index) continue;
      if (!layout_.can_run_on(guest, index)) {
        note(Wait::kIncompatible);
        continue;
      }
      if (room_.clashes(guest.label, index)) {
        note(Wait::kAntiAffinity);
        continue;
      }
      const bool narrows = spread_.narrows(guest, index);
      if (narrows && (guest.keeps_spread || awaits_room(guest))) {
        note(is_room_coming(guest) ? Wait::kRoomComing : Wait::kSpread);
        continue;
      }
      const Room::Harm harm = room_.harm(guest, index);
      // An urgent job takes the room that is kept for other jobs, but only if it finds no other.
      const bool is_held = (layout_.jobs[guest.job].urgent ? rescue_room_->harm(guest, index)
                                                           : harm) == Room::Harm::kToLarger;
      if (is_held && guest.destination == kNone) {
        note(Wait::kRoomHeld);
        continue;
      }
      if (host.is_canary && guest.avoids_canaries) {
        note(layout_.stays_untried(host) ? Wait::kUntriedPatch : Wait::kCanary);
        continue;
      }
      if (host.suspect && !layout_.jobs[guest.job].urgent) {
        note(Wait::kPatchInDoubt);
        continue;
      }
      if (!host.steady || path_is_cut(guest.host, index) || contains(guest.barred, index)) {
        note(Wait::kDestinationsUnsteady);
        continue;
      }
      note(Wait::kDestinationsBusy);

      const Pace pace = pace_of(layout_, guest, index);
      // A host that the operator or a trial has chosen is the only choice, however grey.
      const bool is_grey = pace.is_grey() && guest.destination == kNone;
      // One that fails again and again must not keep the guest from the hosts that are in doubt.
      const int doubt = std::max(doubt_of(guest, index), pace.is_hopeless() ? kMostMildDoubt : 0);
      const int kind = 16 * doubt + 8 * is_grey + kind_at_best +
                       2 * (harm != Room::Harm::kHarmless || takes_scarce_kind(guest, host)) +
                       is_slow_crossing(guest, index);
      if (kind < best_kind) {
        best_kind = kind;
        best = kNone;
      }
      if (kind > best_kind && !is_grey) continue;
      const Option option{index, doubt, pace.seconds(guest.pages) * (kind_at_best > 0 ? 2 : 1)};
      if (!has_slot(guest, index, links)) {
        found.busy_hosts += !is_grey;
        if (std::pair(doubt, option.seconds + wait_s(option)) <
            std::pair(found.busy.doubt, found.busy.seconds + wait_s(found.busy))) {
          found.busy = option;
        }
        continue;
      }
      if (is_grey) {
        if (std::pair(doubt, option.seconds) < std::pair(found.grey.doubt, found.grey.seconds)) {
          found.grey = option;
        }
        continue;
      }
      if (best != kNone && cost(guest, index, pace.halvings()) >= best_cost) continue;
      best = index;
      best_cost = cost(guest, index, pace.halvings());
    }
    return found;
  }

  const Layout& layout_;
  std::vector<uint32_t> budgets_ = layout_.budgets;
  std::vector<bool> makes_room_ = std::vector<bool>(layout_.jobs.size());
  std::vector<bool> awaits_empty_hosts_ = std::vector<bool>(layout_.jobs.size());
  std::vector<uint32_t> added_vcpus_ = std::vector<uint32_t>(layout_.hosts.size());
  Room room_;
  Spread spread_;
  std::optional<Room> rescue_room_;  // if any job is urgent
  Links running_;
  Links parked_;  // one more set of flows may be prepared behind those that run

  uint32_t all_flows_ = 0;
  std::vector<uint32_t> job_flows_;
  std::vector<Count> host_flows_;
  std::vector<Count> uplink_flows_;
  std::vector<uint32_t> exposed_;  // flows with an end in each rack
  std::vector<double>
      busy_s_;  // how long the guests that go to each host, or wait for it, will take
  std::vector<Index> feeder_;  // a host that sends to each host
  std::set<std::pair<Index, Index>> cut_paths_;

  std::vector<std::vector<Index>> queues_;  // each host's guests, in the order that they should go
  std::vector<uint64_t> backlog_;
  std::vector<Index> destinations_;
  std::vector<Index> emptied_;  // hosts that have no guest left to start, and will open again
  std::set<std::vector<Index>> restrictions_;  // the unfit kinds of the guests in those queues
  std::map<std::tuple<Index, Index, Index, uint64_t, Label, std::vector<Index>, Index, wire::Seats,
                      int, bool>,
           Found>
      refusals_;
  Index last_to_wait_ = kNone;  // a source
  Moves moves_;
};

}  // namespace

Moves plan_moves(const Layout& layout) { return Planner(layout).plan(); }

std::string describe(Wait wait, const std::string& misfit) {
  return misfit.empty() ? std::string(describe(wait)) : misfit;
}

std::string_view describe(Wait wait) {
  switch (wait) {
    case Wait::kNotPlanned:
      return "it has not been planned yet";
    case Wait::kJobPaused:
      return "its job is paused or held, or waits for its turn";
    case Wait::kNotice:
      return "its notice period has not ended";
    case Wait::kHostsTurn:
      return "its host's turn has not come";
    case Wait::kSourceUnsteady:
      return "its host is silent, flapping, quarantined or off its main network";
    case Wait::kGuestBusy:
      return "it is starting, being verified, or just out of a failed move";
    case Wait::kBudget:
      return "it waits for a place in its disruption budget";
    case Wait::kJobCeiling:
      return "as many are in flight as the ceiling allows";
    case Wait::kHostCeiling:
      return "its host is sending as many as the ceiling allows";
    case Wait::kSourceLink:
      return "its host's link is busy";
    case Wait::kDestinationsBusy:
      return "the links to the hosts that suit it are busy";
    case Wait::kDestinationsUnsteady:
      return "the hosts with room for it are silent or flapping";
    case Wait::kCanary:
      return "the hosts with room for it are canaries, which its policy keeps it from";
    case Wait::kUntriedPatch:
      return "each host with room was the canary of a roll that did not finish, and its policy "
             "keeps it away until that host is rolled again";
    case Wait::kPatchInDoubt:
      return "the hosts with room for it have a patch that is in doubt";
    case Wait::kRoomBeingMade:
      return "other guests are moving to make room";
    case Wait::kRoomComing:
      return "it waits for a host to be patched, so that its group stays spread over the racks";
    case Wait::kSpread:
      return "each host with room would gather its group in one rack, which its policy forbids";
    case Wait::kRoomHeld:
      return "the room left is needed for guests that are harder to place";
    case Wait::kAntiAffinity:
      return "each host with room has a guest with its anti-affinity label";
    case Wait::kIncompatible:
      return "no host with room can take it";
    case Wait::kNoRoom:
      return "no host in service has room for it";
    case Wait::kHostStuck:
      return "it would fit by itself, but the guests of its host don't all fit elsewhere";
  }
  return {};
}

}  // namespace ferry::fleet
