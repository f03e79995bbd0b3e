#include "tests/sim/placements.h"

#include "tests/sim/world.h"

namespace ferry::sim {
namespace {

using Policy = api::Rules::Policy;
using Request = api::JobRequest;

constexpr std::string_view kRules = "a move's rules";
constexpr std::string_view kNowhere = "fits nowhere";
constexpr Duration kWaitForSilentHost = 60s;
// A verdict rests on the last plan, so it may miss room that is newer than this.
constexpr Duration kNewRoom = 2s;

}  // namespace

Placements::Placements(World& world) : world_(world) {
  Random& random = world.random;
  for (size_t number = 0; world.mix.policies && number < World::kMostGuests; ++number) {
    if (random.percent(40)) continue;
    Policy& policy = policies_.emplace_back();
    policy.set_name(fmt::format("vm{}", number));
    policy.set_selector("name=" + policy.name());
    if (random.percent(30)) policy.set_hosts(draw_selector());
    if (random.percent(30)) policy.set_notice_s(random.between(1, 6));
    if (random.percent(30)) policy.set_if_unmovable(Policy::skip_host);
    policy.set_never_canary(random.percent(40));
    policy.set_never_move(random.percent(10));
  }
}

void Placements::drop_notices() {
  for (Policy& policy : policies_) policy.clear_notice_s();
}

std::string Placements::draw_selector() const {
  const uint64_t node = world_.random.below(world_.mix.hosts);
  const std::string_view relation = world_.random.percent(60) ? "!=" : "=";
  return world_.random.percent(50) ? fmt::format("name{}h{}", relation, node)
                                   : fmt::format("rack{}r{}", relation, node / 2);
}

const Policy& Placements::policy_of(const fleet::Vm& vm) const {
  const auto found = std::ranges::find(policies_, vm.name(), &Policy::name);
  return found == policies_.end() ? Policy::default_instance() : *found;
}

bool Placements::allows(const fleet::Job& job, const fleet::Vm& vm, const std::string& host) const {
  const wire::Labels none;
  const std::string rack = fmt::format("r{}", world_.machine(host).node / 2);
  const wire::Labelled subject{none, host, rack};
  const Request& request = job.request();
  return !policy_of(vm).never_move() && wire::selects(policy_of(vm).hosts(), subject) &&
         wire::selects(request.destination_selector(), subject) &&
         (request.destination().empty() || request.destination() == host);
}

void PlacementCheck::check_move(const fleet::Model& model, const fleet::Migration& move) const {
  const fleet::Job& job = model.jobs().at(move.spec.job());
  const fleet::Vm& vm = **move.vm;
  const fleet::Host& to = *move.destination;
  const Policy& policy = world_.placements.policy_of(vm);
  const auto require = [&](bool holds, std::string_view objection) {
    demand(holds, kRules, "{} sends {} to {}, though {}", job.id, vm.name(), to.id, objection);
  };
  require(world_.placements.allows(job, vm, to.name()), "a policy or a selector forbids that");
  require(to.status->takes_guests && !to.holds().any(), "that host is closed");
  const auto is_its_own = [&](const fleet::Migration* other) {
    return model.job_of(*other) == &job && !other->status->one_sided;
  };
  const uint32_t ceiling = job.request().max_in_flight();
  require(ceiling == 0 || std::ranges::count_if(model.totals->in_flight, is_its_own) <= ceiling,
          "it is at its ceiling");
  const records::StepAside& step = vm.intent->step_aside;
  if (step.job() == job.id && step.generation() == move.spec.generation()) {
    world_.reach("guest stepped aside");
  }
  if (job.request().urgent()) return;
  if (policy.notice_s() > 0) {
    const records::Notice& notice = vm.intent->notice;
    require(notice.job() == job.id && model.unix_time() >= notice.given_at() + policy.notice_s(),
            "its notice has not run out");
  }
  const fleet::Job* roll = to.status->job;
  const bool is_canary = roll && roll->request().canary_hosts() > 0 && to.is_soaking() &&
                         !world_.widths.is_proven(std::string(roll->id), to.name());
  require(!is_canary || !policy.never_canary(), "that is a canary");
}

void PlacementCheck::check_verdict(const fleet::Model& model, const fleet::Job& job,
                                   Time seen_at) const {
  world_.reach("guests fitted nowhere");
  for (const api::Waiting& waiting : job.record->view().waiting()) {
    const fleet::Members<fleet::Vm> named = model.vms_called(waiting.vm());
    if (named.size() != 1) continue;
    const fleet::Vm& vm = **named.begin();
    if (world_.checker.has_outrun_its_links(vm.spec->vm()) &&
        waiting.reason().find("as fast as they are copied") != std::string::npos) {
      continue;
    }
    for (const auto& [name, host] : model.hosts()) {
      if (&host == &vm.host() || !world_.placements.allows(job, vm, name)) continue;
      const auto require = [&](bool holds, std::string_view objection) {
        demand(holds, kNowhere, "{} gives up on {}, though {} {}", job.id, vm.name(), host.id,
               objection);
      };
      require(host.status->reachable || model.now() - seen_at >= kWaitForSilentHost, "is silent");
      const Offer& offer = offers_.at(name);
      if (model.awake() - offer.since < kNewRoom) continue;
      require(offer.coming_from == nullptr || offer.coming_from == &job ||
                  vm.spec->pages() > host.status->recorded.memory_pages,
              "is down for a patch");
      // A roll begins only a host that it can empty.
      require(offer.free_pages < vm.spec->pages() || job.is(Request::rolling) ||
                  world_.placements.policy_of(vm).never_canary(),
              "has room");
    }
  }
}

void PlacementCheck::note_offer(const fleet::Model& model, const fleet::Host& host) {
  const fleet::HostStatus& status = *host.status;
  const fleet::Job* roll = status.job;
  const uint64_t memory = status.recorded.memory_pages;
  const bool is_open = status.takes_guests && status.steady && !host.is_on_fallback();
  const bool is_coming = roll && roll->state() == api::Job::running &&
                         !roll->record->view().stuck() && host.phase() == fleet::Phase::PATCHING &&
                         !host.holds().any() && !status.declared_dead;
  const Offer offer{is_open ? memory - std::min(memory, status.used_pages) : 0,
                    is_coming ? roll : nullptr, model.awake()};
  Offer& last = offers_.try_emplace(host.name(), offer).first->second;
  if (last.free_pages != offer.free_pages || last.coming_from != offer.coming_from) last = offer;
}

void PlacementCheck::operator()(const fleet::Model& model) {
  for (const auto& [name, host] : model.hosts()) note_offer(model, host);
  const bool has_looked = std::exchange(has_looked_, true);
  for (const fleet::Migration* move : model.totals->in_flight) {
    if (moves_.emplace(move->id).second && has_looked && move->intent->ours()) {
      check_move(model, *move);
    }
  }
  for (const auto& [id, job] : model.jobs()) {
    if (job.active()) {
      jobs_.try_emplace(id, model.now());
    } else if (const auto seen = jobs_.extract(id)) {
      if (job.record->view().reason().find("fit nowhere") == std::string::npos) continue;
      check_verdict(model, job, seen.mapped());
    }
  }
}

}  // namespace ferry::sim
