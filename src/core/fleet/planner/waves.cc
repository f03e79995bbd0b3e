#include "core/fleet/planner/waves.h"

#include <map>
#include <tuple>

#include "core/fleet/planner/gathering.h"
#include "core/fleet/planner/pace.h"
#include "core/fleet/planner/packing.h"
#include "core/fleet/planner/trial.h"

namespace ferry::fleet {
namespace {

using Stage = Layout::Host::Stage;
using Guests = Packing::Guests;
using Reach = Packing::Reach;

// Bounds the work of one call; hosts that are passed over are tried again as room appears.
constexpr int kMaxMisfits = 16;
// A smaller roll is unlikely to have a slow host among its last few.
constexpr uint32_t kHostsWorthScouting = 50;
constexpr uint64_t kRoomForEachScouted = 16;  // pages in hand, for each that scouts may take early
// A host that will take this many times longer than the others begins before them.
constexpr double kMuchLonger = 3;
// Times the room that all waiting hosts need. No rack then goes short if another takes its room.
constexpr uint64_t kPlentyOfRoom = 2;

uint32_t divide_up(uint32_t a, uint32_t b) { return (a + b - 1) / b; }

class WavePlanner {
 public:
  WavePlanner(const Layout& layout, Index job)
      : layout_(layout),
        job_(job),
        packing_(layout),
        stock_(layout, job),
        guests_(layout.hosts.size()),
        load_(layout.hosts.size()),
        rack_sending_(layout.racks.size()),
        rack_emptying_(layout.racks.size()),
        rack_begun_(layout.racks.size()) {}

  Wave plan() && {
    survey();
    if (!candidates_.empty() || !under_way_) {
      find_usual_time();
      if (gathers_room()) packing_.prefer_holes();
      place_those_emptying();
      const std::vector<Index> all = candidates_;
      if (wave_.give_back == kNone) choose(Reach::kUnpatched);
      if (wave_.give_back == kNone && !under_way_) {
        candidates_ = all;
        choose(Reach::kNarrowing);
      }
      if (is_time_to_scout(all)) {
        for (const Index host : all) scout(host);
      }
    }
    wave_.awaits_canary = wave_.stuck && is_room_kept_for_canary();
    wave_.stuck &= !wave_.awaits_canary;
    wave_.lacks_room = wave_.lacks_room && !is_room_kept_for_canary();
    wave_.awaits_canary |= is_kept_by_others_guest();
    return std::move(wave_);
  }

 private:
  void survey() {
    for (const Layout::Guest& guest : layout_.guests) {
      if (guest.job != job_) continue;
      guests_[guest.host].push_back(&guest);
      load_[guest.host] += guest.pages;
    }
    std::vector<bool> sending(layout_.hosts.size()), receiving(layout_.hosts.size());
    std::vector<bool> has_a_link(layout_.hosts.size());
    for (const Layout::Flow& flow : layout_.flows) {
      receiving[flow.destination] = true;
      if (flow.stage == Layout::Flow::Stage::kStalled) continue;
      if (flow.stage != Layout::Flow::Stage::kEnding) sending[flow.source] = true;
      if (flow.stage != Layout::Flow::Stage::kParked) has_a_link[flow.source] = true;
      under_way_ |= flow.job == job_;
    }

    std::vector<bool> rack_in_job(layout_.racks.size());
    for (Index index = 0; index < layout_.hosts.size(); ++index) {
      const Layout::Host& host = layout_.hosts[index];
      if (host.job != job_) continue;
      ++hosts_;
      rack_in_job[host.rack] = true;
      if (host.stage == Stage::kWaiting) {
        waiting_load_ += load_[index];
        rack_waiting_load_[host.rack] += load_[index];
        if (host.steady && !host.blocked && !receiving[index]) candidates_.push_back(index);
        continue;
      }
      ++begun_;
      ++rack_begun_[host.rack];
      if (host.stage != Stage::kSettled) expect_room_of(host);
      done_ += host.stage == Stage::kSettled;
      down_ += host.stage == Stage::kDown;
      rack_down_[host.rack] += host.stage == Stage::kDown;
      under_way_ |= host.stage == Stage::kDown;
      // A silent or blocked host doesn't hold up the others.
      if (host.stage != Stage::kEmptying || !host.steady || host.blocked) continue;
      emptying_.push_back(index);
      ++rack_emptying_[host.rack];
      long_senders_ += has_a_link[index] && sending[index] && outlasts_a_patch(host);
      if (guests_[index].empty()) under_way_ = true;
      if (!guests_[index].empty() || sending[index]) ++rack_sending_[host.rack];
    }
    racks_ = std::max<uint32_t>(1, std::ranges::count(rack_in_job, true));
  }

  void expect_room_of(const Layout::Host& host) {
    if (!host.kept_closed) rack_coming_room_[host.rack] += host.free_pages + host.used_pages;
  }

  bool is_room_kept_for_canary() const {
    const auto avoids = [&](const Layout::Guest& guest) {
      return guest.job == job_ && guest.avoids_canaries;
    };
    const auto will_open = [&](const Layout::Host& host) {
      const bool may_pass = host.is_soaking || (host.gave_way && host.job == job_);
      return host.is_canary && may_pass && !layout_.stays_untried(host) && host.open && host.steady;
    };
    return std::ranges::any_of(layout_.guests, avoids) &&
           std::ranges::any_of(layout_.hosts, will_open);
  }

  // Whether another job's guest can leave a host that is being emptied only for a canary.
  bool is_kept_by_others_guest() const {
    return std::ranges::any_of(layout_.guests, [&](const Layout::Guest& guest) {
      return guest.job != job_ && guest.avoids_canaries && contains(emptying_, guest.host) &&
             packing_.find(guest, Reach::kNarrowing) == kNone;
    });
  }

  void place_those_emptying() {
    Index misfit = kNone;
    for (const Index host : emptying_) {
      if (packing_.empty(host, guests_[host], Reach::kNarrowing)) {
        under_way_ = true;
      } else {
        misfit = host;
      }
    }
    if (!under_way_) wave_.give_back = misfit;
  }

  // How many hosts are in the first wave. Their guests move twice, but each of them makes every
  // later wave wider.
  uint32_t first_wave() const {
    const uint32_t width = std::min(std::max(racks_, hosts_ / 10), divide_up(hosts_, 4));
    const uint32_t ceiling = layout_.jobs[job_].max_hosts_down;
    return ceiling ? std::min(width, ceiling) : width;
  }

  bool gathers_room() const {
    return layout_.jobs[job_].is_short_of_room && stock_.is_worth_gathering();
  }

  bool is_half_done() const { return 2 * done_ >= hosts_; }

  // An outage freezes no guest in its pre-copy, so such moves cost no stall for being many at once.
  bool is_hurrying() const { return layout_.jobs[job_].precopies && is_half_done(); }

  bool outlasts_a_patch(const Layout::Host& host) const {
    const Layout::Job& job = layout_.jobs[job_];
    const double left_s = Pace{.mbit = layout_.mbit_of(host)}.seconds(host.used_pages);
    return job.may_widen() && host.emptying_for_s + left_s > job.patch_s;
  }

  // A roll closes twice as many hosts as may be down. Until it hurries, only half of those send.
  // That keeps the places to go down filled only if a host is emptied in the time of a patch. So
  // one that takes longer makes way for another while it is sending. A host that waits for a link,
  // a budget or a ceiling does not, so the roll stops widening where that would only make a queue.
  uint32_t most_emptying() const {
    const uint32_t width = layout_.jobs[job_].max_hosts_down;
    if (width == 0) return 0;
    return width + std::max(is_hurrying() ? width - std::min(down_, width) : 0, long_senders_);
  }

  // The hosts that send at one time are spread over the racks, so one switch freezes few guests.
  uint32_t most_senders_in_a_rack() const {
    const Layout::Job& job = layout_.jobs[job_];
    if (job.fill) return 0;
    if (long_senders_ > 0) return 2 * divide_up(most_emptying(), racks_);
    return divide_up(job.max_hosts_down, racks_) * (is_hurrying() ? 2 : 1);
  }

  // By its best rate so far; 0 if it has shown none.
  double seconds_to_empty(Index index) const {
    const double mbit = layout_.hosts[index].best_mbit;
    return mbit > 0 ? Pace{.mbit = mbit}.seconds(load_[index]) : 0;
  }

  void find_usual_time() {
    if (!layout_.jobs[job_].may_widen()) return;
    std::vector<double> times;
    for (const Index host : candidates_) {
      if (const double seconds = seconds_to_empty(host); seconds > 0) times.push_back(seconds);
    }
    if (times.empty()) return;
    const auto middle = times.begin() + std::ssize(times) / 2;
    std::ranges::nth_element(times, middle);
    usual_s_ = *middle;
  }

  // How long the host will take to empty, if that is a reason to begin it early; otherwise 0.
  // Until the last two waves, a heavy host waits, since light ones add more to the patched room.
  double head_start(Index index) const {
    const double own_s = seconds_to_empty(index);
    if (usual_s_ > 0 && own_s > kMuchLonger * usual_s_) return own_s;
    const Layout::Host& host = layout_.hosts[index];
    const double usual_mbit = layout_.mbit_of(host);
    const bool is_slow = host.best_mbit > 0 && host.best_mbit * kGrey <= usual_mbit;
    const bool is_near_end = is_hurrying() && hosts_ - begun_ <= 2 * first_wave();
    if (!is_near_end && !(is_slow && is_half_done())) return 0;
    return Pace{.mbit = is_slow ? host.best_mbit : usual_mbit}.seconds(load_[index]);
  }

  bool is_time_to_scout(const std::vector<Index>& waiting) const {
    if (!under_way_ || layout_.jobs[job_].fill || hosts_ < kHostsWorthScouting) return false;
    return (is_half_done() && 4 * (hosts_ - begun_) <= hosts_) || is_cheap_to_scout(waiting);
  }

  // Each scout leaves its room behind on a host that waits, where no wave can use it.
  bool is_cheap_to_scout(const std::vector<Index>& waiting) const {
    if (!layout_.jobs[job_].may_widen() || layout_.jobs[job_].is_short_of_room) return false;
    uint64_t pages = 0;
    for (const Index host : waiting) {
      if (!is_unmeasured(host)) continue;
      pages += std::ranges::min(guests_[host], {}, &Layout::Guest::pages)->pages;
    }
    uint64_t in_hand = 0;
    for (const Layout::Host& host : layout_.hosts) {
      if (host.job == job_ && host.stage != Stage::kWaiting) in_hand += host.free_pages;
    }
    return pages * kRoomForEachScouted <= in_hand;
  }

  bool is_unmeasured(Index index) const {
    const Layout::Host& host = layout_.hosts[index];
    return !host.has_sent && host.best_mbit == 0 && load_[index] > 0;
  }

  // Nothing shows that a host is slow until it sends. Its smallest guest must move anyway, and
  // fills a gap that the hosts being emptied don't need.
  void scout(Index index) {
    const Layout::Host& host = layout_.hosts[index];
    if (!is_unmeasured(index) || host.put_off || host.would_be_canary ||
        contains(wave_.begin, index)) {
      return;
    }
    const Layout::Guest& guest = *std::ranges::min(
        guests_[index], {},
        [](const Layout::Guest* one) { return std::pair(!one->movable, one->pages); });
    const Index destination = guest.movable ? packing_.find(guest, Reach::kPatched) : kNone;
    if (destination == kNone || layout_.hosts[destination].last_resort) return;
    packing_.place(guest, destination);
    wave_.scouts.emplace_back(&guest - layout_.guests.data(), destination);
  }

  bool would_be_empty_canary(Index index) const {
    const Layout::Host& host = layout_.hosts[index];
    if (!host.would_be_canary) return false;
    const auto [known, is_new] = stays_empty_.try_emplace(index);
    if (is_new) known->second = !could_be_tried(layout_, job_, index, UINT64_MAX);
    return known->second;
  }

  // The host with the least rank is emptied next. A canary should be able to get guests.
  // Otherwise, first come empty hosts; then those that need a head start; then those whose guests
  // can stay in their rack; then those of idle racks; then lightly loaded ones, which add most to
  // the patched room.
  auto rank(Index host) const {
    const Index rack = layout_.hosts[host].rack;
    const bool closed_canary = layout_.hosts[host].would_be_canary && !layout_.hosts[host].open;
    return std::tuple(closed_canary, would_be_empty_canary(host), layout_.hosts[host].goes_last,
                      load_[host] > 0, -head_start(host), load_[host] > packing_.patched_room(rack),
                      rack_sending_[rack], begun_ < first_wave() ? rack_begun_[rack] : 0,
                      load_[host]);
  }

  // Where moves between racks are slow, a host that needs them keeps its room closed for far
  // longer. So it waits, if its own rack is about to have more.
  bool awaits_room_in_its_rack(Index host) const {
    const Index rack = layout_.hosts[host].rack;
    return layout_.crossings_are_slow && layout_.jobs[job_].may_widen() && !gathers_room() &&
           begun_ >= first_wave() && rack_emptying_[rack] + rack_down_[rack] > 0 &&
           load_[host] > packing_.patched_room(rack) && !would_end_alone(rack);
  }

  // Whether the rack needs more than one further wave, while the roll has room to end in one.
  bool would_end_alone(Index rack) const {
    return packing_.patched_room() >= kPlentyOfRoom * waiting_load_ &&
           rack_waiting_load_[rack] > packing_.patched_room(rack) + rack_coming_room_[rack];
  }

  // Only a host that nothing else can get under way is emptied as far as `utmost`.
  void choose(Reach utmost) {
    const Layout::Job& job = layout_.jobs[job_];
    const uint32_t per_rack = most_senders_in_a_rack();
    const bool any_waits = !candidates_.empty();
    std::vector<uint32_t> allowed = job.hosts_to_begin;
    bool awaits_soak = false;
    const auto is_held_back = [&](Index host) {
      // It would only keep another host from its turn.
      if (std::ranges::any_of(guests_[host], &Layout::Guest::under_notice)) return true;
      const Index hardware = layout_.hosts[host].hardware;
      if (layout_.hosts[host].put_off) return true;
      if (allowed.empty() || (hardware < allowed.size() && allowed[hardware] > 0)) return false;
      return awaits_soak = true;
    };
    bool any_held_back = false;

    int misfits = 0;
    while (misfits < kMaxMisfits || !under_way_) {
      any_held_back |= std::erase_if(candidates_, is_held_back) > 0;
      if (!below(emptying_.size(), most_emptying())) break;
      const bool onto_unpatched = begun_ < first_wave() || !under_way_ || gathers_room();
      std::erase_if(candidates_, [&](Index host) {
        const bool crowded = !below(rack_sending_[layout_.hosts[host].rack], per_rack);
        return packing_.is_needed(host) || awaits_room_in_its_rack(host) ||
               (load_[host] > 0 && crowded && under_way_) ||
               !below(rack_emptying_[layout_.hosts[host].rack], job.max_hosts_down_per_rack) ||
               (!onto_unpatched && load_[host] > packing_.patched_room());
      });
      if (candidates_.empty()) break;

      const auto best = std::ranges::min_element(candidates_, {}, [&](Index h) { return rank(h); });
      const Index host = *best;
      candidates_.erase(best);
      const Reach usual = onto_unpatched ? Reach::kUnpatched : Reach::kPatched;
      if (packing_.empty(host, guests_[host], under_way_ ? usual : utmost)) {
        begin(host);
        if (!allowed.empty()) --allowed[layout_.hosts[host].hardware];
      } else {
        ++misfits;
      }
    }
    wave_.stuck = any_waits && !under_way_ && !any_held_back;
    wave_.lacks_room = wave_.stuck || (misfits > 0 && !under_way_ && !awaits_soak);
  }

  void begin(Index host) {
    const Index rack = layout_.hosts[host].rack;
    wave_.begin.push_back(host);
    emptying_.push_back(host);
    ++rack_emptying_[rack];
    ++begun_;
    ++rack_begun_[rack];
    waiting_load_ -= load_[host];
    rack_waiting_load_[rack] -= load_[host];
    expect_room_of(layout_.hosts[host]);
    stock_.begin(layout_.hosts[host]);
    if (load_[host] > 0) ++rack_sending_[rack];
    under_way_ = true;
  }

  const Layout& layout_;
  const Index job_;
  Packing packing_;
  RoomStock stock_;
  std::vector<Guests> guests_;
  std::vector<uint64_t> load_;
  std::vector<uint32_t> rack_sending_;
  std::vector<uint32_t> rack_emptying_;
  std::vector<uint32_t> rack_begun_;
  std::vector<uint32_t> rack_down_ = std::vector<uint32_t>(layout_.racks.size());
  std::vector<uint64_t> rack_waiting_load_ = std::vector<uint64_t>(layout_.racks.size());
  std::vector<uint64_t> rack_coming_room_ = std::vector<uint64_t>(layout_.racks.size());
  uint64_t waiting_load_ = 0;
  std::vector<Index> candidates_;
  std::vector<Index> emptying_;
  mutable std::map<Index, bool> stays_empty_;
  uint32_t hosts_ = 0;
  uint32_t racks_ = 0;
  uint32_t begun_ = 0;
  uint32_t down_ = 0;
  uint32_t done_ = 0;
  uint32_t long_senders_ = 0;  // see most_emptying()
  double usual_s_ = 0;         // in which a waiting host will be emptied; 0 = unknown
  bool under_way_ = false;     // something is happening that will change what fits
  Wave wave_;
};

}  // namespace

Wave plan_wave(const Layout& layout, Index job) { return WavePlanner(layout, job).plan(); }

void apply(const Wave& wave, Layout& layout) {
  for (const Index index : wave.begin) {
    layout.hosts[index].stage = Stage::kEmptying;
    layout.hosts[index].open = false;
  }
  for (const auto& [guest, host] : wave.scouts) layout.guests[guest].destination = host;
  if (wave.give_back == kNone) return;
  layout.hosts[wave.give_back].stage = Stage::kWaiting;
  layout.hosts[wave.give_back].open = !layout.hosts[wave.give_back].kept_closed;
}

Wait why_no_turn(const Layout& layout, const Layout::Guest& guest) {
  const Spread spread(layout);
  Wait wait = Wait::kNoRoom;
  for (Index index = 0; index < layout.hosts.size(); ++index) {
    const Layout::Host& host = layout.hosts[index];
    if (index == guest.host || !host.open || !host.steady || host.free_pages < guest.pages)
      continue;
    if (!host.nodes.fits(guest.seats)) continue;
    if (!layout.can_run_on(guest, index)) {
      wait = std::min(wait, Wait::kIncompatible);
    } else if (guest.label && contains(host.labels, guest.label)) {
      wait = std::min(wait, Wait::kAntiAffinity);
    } else if (spread.forbids(guest, index)) {
      wait = Wait::kSpread;
    } else if (guest.avoids_canaries && layout.stays_untried(host)) {
      wait = std::min(wait, Wait::kUntriedPatch);
    } else {
      return Wait::kHostStuck;
    }
  }
  return wait;
}

}  // namespace ferry::fleet
