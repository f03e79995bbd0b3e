#include "core/fleet/planner/course.h"

#include <random>
#include <ranges>

#include "core/fleet/planner/packing.h"
#include "core/fleet/planner/rehearsal.h"

namespace ferry::fleet {

using Guest = Layout::Guest;
using Stage = Layout::Host::Stage;
using Step = Course::Step;

namespace {

// These bound the work of a search for a detour. A try costs about its hosts times its guests.
constexpr size_t kMostTries = 400;
constexpr size_t kMostWork = 1'000'000;
constexpr size_t kLongestDetour = 6;

std::optional<Step> move_any_guest(Layout& layout, Index job, std::mt19937_64& dice) {
  const Packing packing(layout);
  const size_t first_guest = dice() >> 1;
  const size_t first_host = dice() >> 1;
  for (size_t guests = 0; guests < layout.guests.size(); ++guests) {
    Guest& guest = layout.guests[(first_guest + guests) % layout.guests.size()];
    if (guest.is_sick || !layout.hosts[guest.host].open) continue;
    for (size_t hosts = 0; hosts < layout.hosts.size(); ++hosts) {
      const Index index = (first_host + hosts) % layout.hosts.size();
      const Layout::Host& host = layout.hosts[index];
      if (host.open && host.steady && !host.suspect && !layout.is_last_resort(job, host) &&
          packing.fits(guest, index) && packing.suits(guest, index, Packing::Reach::kUnpatched)) {
        carry(layout, guest, index);
        return Step{Step::kMove, index, guest.id, /*steps_aside=*/true};
      }
    }
  }
  return std::nullopt;
}

// Also gives the id of each guest, by its number in the rehearsal.
std::pair<Rehearsal, std::vector<uint64_t>> rehearse_rest(Layout& at_rest, Index job) {
  const auto rest = std::ranges::stable_partition(at_rest.guests, [&](const Guest& guest) {
    const Layout::Host& host = at_rest.hosts[guest.host];
    return host.job == job && host.stage != Stage::kSettled;
  });
  std::vector<uint64_t> ids(at_rest.guests.size());
  std::ranges::transform(at_rest.guests, ids.begin(), &Guest::id);
  const std::vector<Guest> bystanders(rest.begin(), rest.end());
  at_rest.guests.erase(rest.begin(), rest.end());
  return {rehearse(at_rest, job, bystanders), std::move(ids)};
}

// Changes the layout as the course will.
void run_course(Layout& at_rest, const Course& course) {
  for (const Step& step : course.steps) {
    Layout::Host& host = at_rest.hosts[step.host];
    if (step.kind == Step::kMove) {
      const auto guest = std::ranges::find(at_rest.guests, step.guest, &Guest::id);
      if (guest != at_rest.guests.end()) carry(at_rest, *guest, step.host);
      continue;
    }
    host.stage = step.kind == Step::kPatch ? Stage::kSettled : Stage::kWaiting;
    host.open = !host.kept_closed;
  }
}

// Stops at the first job that has no course.
template <typename Jobs>
std::vector<Course> chart_in_turn(const Jobs& jobs) {
  std::vector<Course> courses;
  for (const JobAtRest& next : jobs) {
    Layout layout = next.layout;
    for (const Course& earlier : courses) run_course(layout, earlier);
    std::optional<Course> course = chart_course(std::move(layout), next.job);
    if (!course) break;
    course->turn = courses.size();
    courses.push_back(std::move(*course));
  }
  return courses;
}

}  // namespace

std::optional<Course> chart_course(Layout at_rest, Index job) {
  const auto [rehearsal, ids] = rehearse_rest(at_rest, job);
  if (!rehearsal.unplaced.empty()) return std::nullopt;

  Course course{.hosts = at_rest.hosts.size()};
  auto turn = rehearsal.turns.begin();
  for (size_t done = 0;; ++done) {
    for (; turn != rehearsal.turns.end() && turn->after_moves == done; ++turn) {
      course.steps.push_back({turn->is_patched ? Step::kPatch : Step::kGiveBack, turn->host});
    }
    if (done == rehearsal.moves.size()) return course;
    const Rehearsal::Move& move = rehearsal.moves[done];
    course.steps.push_back({Step::kMove, move.destination, ids[move.guest], move.steps_aside});
  }
}

std::vector<Course> chart_courses(const std::vector<JobAtRest>& jobs) {
  std::vector<Course> courses = chart_in_turn(jobs);
  if (courses.size() < jobs.size() && jobs.size() > 1) {
    courses = chart_in_turn(jobs | std::views::reverse);
    std::ranges::reverse(courses);
  }
  return courses.size() == jobs.size() ? courses : std::vector<Course>();
}

std::pair<size_t, std::vector<uint64_t>> left_without_room(const std::vector<JobAtRest>& jobs) {
  if (!chart_courses(jobs).empty()) return {};
  const std::vector<Course> courses = chart_in_turn(jobs);
  Layout layout = jobs[courses.size()].layout;
  for (const Course& earlier : courses) run_course(layout, earlier);
  const auto [rehearsal, ids] = rehearse_rest(layout, jobs[courses.size()].job);
  std::vector<uint64_t> left(rehearsal.unplaced.size());
  std::ranges::transform(rehearsal.unplaced, left.begin(),
                         [&](const auto& one) { return ids[one.guest]; });
  return {courses.size(), left};
}

std::optional<Course> find_detour(const Layout& at_rest, Index job) {
  const size_t size = 1 + at_rest.hosts.size() * at_rest.guests.size();
  const size_t tries = std::clamp<size_t>(kMostWork / size, 1, kMostTries);
  std::mt19937_64 dice(size);
  for (size_t tried = 0; tried < tries; ++tried) {
    Layout layout = at_rest;
    // A course has an end, so this can't push a guest to and fro for ever.
    for (Guest& guest : layout.guests) guest.may_step_aside = !guest.is_sick;
    std::vector<Step> detour;
    while (detour.size() * tries < tried * kLongestDetour) {
      const std::optional<Step> step = move_any_guest(layout, job, dice);
      if (!step) break;
      detour.push_back(*step);
    }
    if (tried > 0 && detour.empty()) break;
    if (std::optional<Course> course = chart_course(std::move(layout), job)) {
      course->steps.insert(course->steps.begin(), detour.begin(), detour.end());
      return course;
    }
  }
  return std::nullopt;
}

void add_starts(Layout& at_rest, const Layout& layout, const Moves& moves, bool make_room) {
  for (Index index = 0; index < layout.guests.size(); ++index) {
    const auto start = std::ranges::find(moves.starts, index, &Moves::Start::guest);
    if (start == moves.starts.end() && !make_room) continue;
    const auto guest = std::ranges::find(at_rest.guests, layout.guests[index].id, &Guest::id);
    if (guest == at_rest.guests.end()) continue;
    guest->owed_step = start == moves.starts.end() ? layout.guests[index].destination : kNone;
    if (start == moves.starts.end()) continue;
    guest->may_step_aside &= !make_room;
    carry(at_rest, *guest, start->destination);
  }
}

Wave follow_with_hosts(Course& course, const Layout& layout, Index job) {
  Wave wave;
  std::vector<uint32_t> allowed = layout.jobs[job].hosts_to_begin;
  for (; !course.steps.empty() && wave.give_back == kNone; course.steps.pop_front()) {
    const Step& step = course.steps.front();
    const Layout::Host& host = layout.hosts[step.host];
    if (step.kind == Step::kMove) {
      const auto guest = std::ranges::find(layout.guests, step.guest, &Guest::id);
      wave.awaits_canary = host.is_canary && guest != layout.guests.end() && guest->avoids_canaries;
      break;
    }
    if (step.kind == Step::kGiveBack && host.stage == Stage::kEmptying) wave.give_back = step.host;
    if (step.kind != Step::kPatch || host.stage != Stage::kWaiting) continue;
    if (host.hardware < allowed.size() && allowed[host.hardware]-- == 0) break;
    wave.begin.push_back(step.host);
  }
  return wave;
}

// The steps that are named together may start in any order, so none counts on another's room, and
// only one changes a spread.
std::vector<Index> follow_with_guests(const Course& course, Layout& layout, Index job,
                                      std::span<const Guest> bystanders) {
  for (Guest& guest : layout.guests) guest.awaits_its_step = guest.job == job;
  layout.guests.reserve(layout.guests.size() + bystanders.size());  // a Packing points to them
  Packing packing(layout);
  std::vector<Index> joined;
  std::vector<Label> labels;
  for (const Step& step : course.steps) {
    if (step.kind != Step::kMove || !layout.hosts[step.host].open) break;
    auto guest = std::ranges::find_if(
        layout.guests, [&](const Guest& one) { return one.id == step.guest && one.job == job; });
    if (guest == layout.guests.end()) {
      const auto bystander = std::ranges::find(bystanders, step.guest, &Guest::id);
      if (bystander == bystanders.end() || packing.mark() > 0) break;
      joined.push_back(bystander - bystanders.begin());
      guest = layout.guests.insert(guest, *bystander);
      guest->awaits_its_step = true;
    }
    if (!guest->awaits_its_step || !packing.fits(*guest, step.host) ||
        contains(labels, guest->label)) {
      break;
    }
    if (guest->label) labels.push_back(guest->label);
    packing.place(*guest, step.host);
    guest->destination = step.host;
    guest->awaits_its_step = false;
  }
  return joined;
}

std::optional<Step> take_step(Course& course, const Guest& guest, Index destination) {
  const auto found = std::ranges::find(course.steps, guest.id, &Step::guest);
  if (found == course.steps.end() || found->host != destination) return std::nullopt;
  const Step step = *found;
  course.steps.erase(found);
  return step;
}

}  // namespace ferry::fleet
