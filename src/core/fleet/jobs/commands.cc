#include "core/fleet/jobs/commands.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include "core/fleet/dispatch/dry_run.h"
#include "core/fleet/jobs/approvals.h"
#include "core/fleet/jobs/domains.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/health.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/notices.h"
#include "core/fleet/jobs/objection.h"
#include "core/fleet/jobs/pending.h"
#include "core/fleet/jobs/replies.h"
#include "core/fleet/jobs/steering.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/model/compatibility.h"
#include "core/fleet/model/grants.h"
#include "core/fleet/model/guest_labels.h"
#include "core/fleet/model/hosts_down.h"
#include "core/fleet/observe/observer.h"
#include "core/fleet/status/job_views.h"
#include "wire/disks.h"
#include "wire/domain_names.h"
#include "wire/features.h"
#include "wire/machine.h"
#include "wire/overcommit.h"
#include "wire/regions.h"

namespace ferry::fleet {
namespace {

using api::Command;
using api::Reply;
using Error = Reply::Error;
using Wish = VmIntent::Wish;
using Request = api::JobRequest;
using google::protobuf::util::MessageDifferencer;

constexpr uint32_t kMaxMemoryMib = 4096 * 1024;
constexpr uint32_t kMaxVcpus = 256;

// An error reply, unless `found` is exactly one guest.
std::optional<Reply> check_unique(const Members<Vm>& found, const std::string& name) {
  if (found.empty()) return refuse(Error::not_found, "there is no VM '{}'", name);
  if (found.size() == 1) return std::nullopt;
  std::vector<std::string> choices;
  for (const Vm* vm : found) choices.push_back(vm->spec->vm() + " on " + vm->host().name());
  return refuse(Error::conflict, "{} guests are called {}, so give a uid: {}", found.size(), name,
                fmt::join(choices, ", "));
}

std::optional<Reply> check_migrate(const Model& model, const Request& request) {
  if (request.hosts_size() > 0) return refuse(Error::invalid, "a migrate job takes no hosts");
  const Members<Vm> found = model.vms_called(request.vm());
  if (auto refusal = check_unique(found, request.vm())) return refusal;
  const Vm* vm = *found.begin();
  if (vm->status->recorded.life != Life::ALIVE || vm->status->moving) {
    return refuse(Error::conflict, "{} is {}", request.vm(),
                  api::Vm::State_Name(*vm->status->state));
  }
  if (vm->status->recorded.generation == 0) {
    return refuse(Error::unavailable, "{} has yet to answer its host", request.vm());
  }
  for (const auto& [id, job] : model.jobs()) {
    if (job.active() && job.record->vm() == vm->id) {
      return refuse(Error::conflict, "job {} is already moving {}", id, request.vm());
    }
  }
  if (const std::string why = vm->treatment->why_forbidden(); !why.empty()) {
    return refuse(Error::impossible, "{} can't be moved: {}", request.vm(), why);
  }
  if (request.destination().empty()) return std::nullopt;
  if (!model.hosts().contains(request.destination())) {
    return refuse(Error::impossible, "{}'s cell has no host '{}'", request.vm(),
                  request.destination());
  }
  if (request.destination() == vm->host().id) {
    return refuse(Error::conflict, "{} is already on {}", request.vm(), request.destination());
  }
  return std::nullopt;
}

std::optional<Reply> check_hosts(const Model& model, const Request& request) {
  if (request.hosts_size() == 0 || !request.vm().empty() || !request.destination().empty()) {
    return refuse(Error::invalid, "this kind of job takes hosts, and no vm or destination");
  }
  bool any = false;
  for (const auto& [id, host] : model.hosts()) {
    if (!covers(request, host)) continue;
    any = true;
    const Job* owner = model.job_of(host);
    if (owner == nullptr) continue;
    const bool may_be_taken = request.kind() == Request::evacuate &&
                              (owner->is(Request::rolling) || !owner->may_start_moves());
    if (!may_be_taken || !request.urgent()) {
      return refuse(Error::conflict, "{} is part of job {}{}", id, owner->id,
                    may_be_taken ? "; an urgent evacuation would take it from that" : "");
    }
    if (host.status->state == api::patching || host.phase() == Phase::LATCHING) {
      return refuse(Error::conflict, "{} is empty already, and job {} is patching it", id,
                    owner->id);
    }
  }
  if (!any) return refuse(Error::not_found, "none of those hosts is known");
  return std::nullopt;
}

bool could_patch_nothing(const Model& model, const Job& proposed) {
  bool any = false;
  for (const auto& [name, host] : model.hosts()) {
    if (!covers(proposed.request(), host) || shows_level(proposed.request(), host)) continue;
    double wait_s = 0;
    for (const Vm* vm : *host.vms) wait_s = std::max<double>(wait_s, notice_s(proposed, *vm));
    if (!lacks_time_to_patch(model, proposed, wait_s)) return false;
    any = true;
  }
  return any && window_left_s(model, proposed) > 0;
}

Reply submit(Model& model, const Command::SubmitJob& command) {
  const Request& request = command.request();
  if (!Request::Kind_IsValid(request.kind()) || !api::Mode_IsValid(request.mode())) {
    return refuse(Error::invalid, "the kind or the mode is unknown");
  }
  // The dry run of a repeated request may come just after the first was accepted, and must not
  // conflict with it.
  if (request.dry_run() && model.jobs().contains(command.id())) return {};
  if (!request.dry_run()) {
    if (!is_valid_name(command.id())) return refuse(Error::invalid, "the job's id is not valid");
    if (const Job* first = find(model.jobs(), command.id())) {
      const api::Job& view = first->record->view();
      const Request& asked = view.has_first_request() ? view.first_request() : view.request();
      if (MessageDifferencer::Equals(asked, request)) return show(model, *first);
      return refuse(Error::conflict, "that key was used for a different request");
    }
  }
  const bool migrate = request.kind() == Request::migrate;
  if (auto refusal = migrate ? check_migrate(model, request) : check_hosts(model, request)) {
    return *refusal;
  }

  records::Job record;
  api::Job& view = *record.mutable_view();
  view.set_id(command.id());
  view.set_kind(request.kind());
  *view.mutable_request() = request;
  view.set_created_by(command.created_by());
  view.set_created_at(model.unix_time());
  *view.mutable_cells() = command.cells();
  view.set_after_cell(command.after_cell());
  record.mutable_timing();
  record.set_takes_turns(command.takes_turns());
  record.set_awaits_news(command.is_late());
  record.set_store(model.leadership.store);
  record.set_demands_word(!request.patch_level().empty());
  record.set_demands_word_after_boot(request.kind() == Request::rolling);
  if (request.kind() == Request::rolling) excuse_earlier_harm(model, record);
  const auto share = [](uint32_t part, uint32_t whole) { return part > 0 ? part : whole; };
  record.set_max_in_flight(share(command.max_in_flight(), request.max_in_flight()));
  set_share_of_hosts_down(record, share(command.max_hosts_down(), request.max_hosts_down()));
  if (migrate) {
    const Vm& vm = **model.vms_called(request.vm()).begin();
    record.set_vm(vm.spec->vm());
    record.set_generation(vm.status->recorded.generation);
  }

  if (request.dry_run()) {
    const Job proposed = Model::propose(record);
    if (request.must_fit() && !command.is_late() && could_patch_nothing(model, proposed)) {
      return refuse(Error::impossible, "nothing was started, since {}",
                    why_no_first_patch(proposed));
    }
    Reply reply;
    *reply.mutable_plan() = dry_run(model, proposed);
    if (const std::string why = why_destination_is_closed(model, proposed); !why.empty()) {
      for (api::Waiting& guest : *reply.mutable_plan()->mutable_unplaced()) guest.set_reason(why);
    }
    return reply;
  }
  // A store that was half written or rolled back may still tie hosts to this id.
  for (const auto& [id, host] : model.hosts()) {
    if (host.attempt().job == command.id()) model.edit(host).attempt.job.clear();
  }
  Reconciler(model).forget_traces_of_job(command.id());
  const Job& stored = model.add_job(record);
  for (const auto& [id, host] : model.hosts()) {
    if (covers(request, host)) join(model, stored, host);
  }
  reconcile(model);
  guard(model, stored);
  return show(model, stored);
}

// A host that keeps a namesake comes last. It may yet take the VM, as its census may be a little
// old.
const Host* roomiest_host(Model& model, const wire::VmSpec& spec, const std::string& workload) {
  const std::string uuid = spec.has_machine() ? wire::uuid_of(workload) : "";
  const Host* best = nullptr;
  std::tuple<bool, bool, uint64_t> most;
  for (const auto& [id, host] : model.hosts()) {
    const uint64_t memory = host.status->recorded.memory_pages;
    const std::string_view there = wire::uuid_in(host.report->census(), spec.name());
    const std::tuple room(!spec.has_machine() || there.empty() || there == uuid,
                          !is_last_resort(model, host),
                          memory - std::min(memory, host.status->used_pages));
    if (room <= most || !objection(model, host, spec).empty()) continue;
    best = &host;
    most = room;
  }
  return best;
}

// For an error message: why the first host in service can't take the guest, in brackets.
std::string example_objection(const Model& model, const wire::VmSpec& spec) {
  for (const auto& [id, host] : model.hosts()) {
    if (!host.status->reachable || !host.status->takes_guests) continue;
    return fmt::format(" ({} {})", id, objection(model, host, spec));
  }
  return "";
}

void date_labels(Model& model, const Vm& vm) {
  model.edit(vm).relabelled_at = std::max(model.unix_time(), vm.intent->relabelled_at + 1e-3);
}

// A VM that is started again keeps whatever the request leaves out.
void inherit(const wire::VmSpec& old, const api::VmRequest& request, wire::VmSpec& spec) {
  if (request.labels().empty()) *spec.mutable_labels() = old.labels();
  if (request.priority() == 0) spec.set_priority(old.priority());
  if (request.anti_affinity().empty()) spec.set_anti_affinity(old.anti_affinity());
  if (request.host_selector().empty()) spec.set_host_selector(old.host_selector());
  if (!request.has_huge_pages()) spec.set_huge_pages(old.huge_pages());
  spec.set_restarted_as(old.restarted_as());
}

// Unless a running domain is enrolled, its UUID is learned once it runs.
void note_domain(VmIntent& intent, const api::VmRequest& request, const Host& host, bool enrols) {
  intent.was_released = false;
  intent.release_failure.clear();
  intent.domain_uuid = enrols ? wire::uuid_in(host.report->census(), request.id()) : "";
  if (wire::is_running_domain_workload(request.workload())) {
    intent.owners_stay = request.workload() == wire::running_domain_workload(/*owners_stay=*/true);
  }
}

// A guest with huge pages takes all of its memory on its next host. Hosts that overcommit count on
// a running domain not to, and a host that doesn't will keep room for it to grow.
bool should_stay_sparse(const Model& model, const wire::VmSpec& spec) {
  return wire::pooled_pages(spec.regions()) == 0 &&
         std::ranges::any_of(model.hosts(), [](const auto& entry) {
           return wire::overcommits(entry.second.report->hypervisor());
         });
}

Reply create(Model& model, const api::VmRequest& request) {
  if (!is_valid_name(request.id())) {
    return refuse(Error::invalid, "a name has 1 to 63 letters, digits, '-', '_' or '.'");
  }
  if (request.memory_mib() == 0 || request.memory_mib() > kMaxMemoryMib ||
      request.vcpus() > kMaxVcpus || request.anti_affinity().size() > kMaxNameBytes) {
    return refuse(Error::invalid,
                  "a VM has 1 to {} MiB, up to {} vCPUs and a label of up to {} bytes",
                  kMaxMemoryMib, kMaxVcpus, kMaxNameBytes);
  }
  wire::VmSpec spec;
  spec.set_name(request.id());
  spec.set_pages(request.memory_mib() * kMiB / kPageBytes);
  spec.set_vcpus(std::max(request.vcpus(), 1u));
  spec.set_huge_pages(!request.has_huge_pages() || request.huge_pages());
  spec.set_priority(request.priority());
  spec.set_anti_affinity(request.anti_affinity());
  *spec.mutable_labels() = request.labels();
  std::ranges::sort(*spec.mutable_labels());
  spec.set_host_selector(request.host_selector());
  if (request.has_machine()) *spec.mutable_machine() = request.machine();
  *spec.mutable_regions() = request.regions();
  if (request.disk_mib() > 0 || !request.pool().empty()) {
    if (request.has_machine()) {
      return refuse(Error::invalid, "only a model can have a local disk that is not in its XML");
    }
    spec.mutable_disks()->set_pool(request.pool().empty() ? "local" : request.pool());
    spec.mutable_disks()->add_blocks(request.disk_mib() * kMiB / kPageBytes);
    if (const Result<> sound = wire::check_disks(spec.disks()); !sound) {
      return refuse(Error::invalid, "{}", sound.error());
    }
  }
  const bool enrols =
      request.has_machine() && (wire::is_running_domain_workload(request.workload()) ||
                                request.workload() == wire::kRestoringDomain);
  if (request.has_machine()) wire::note_domain_name(wire::name_in_xml(request.workload()), spec);
  const Members<Vm> earlier = model.vms_called(request.id());
  const Vm* again = find(model.vms(), request.uid());
  // A domain runs though its guest has shut down, as after `virsh snapshot-revert` or `migrate`.
  const Host* named = find(model.hosts(), request.host());
  for (const Vm* first : earlier) {
    if (enrols && request.uid().empty() && named != nullptr &&
        may_have_started_on(*named, *first)) {
      again = first;
    }
  }
  if (again != nullptr || !request.uid().empty()) {
    if (again == nullptr || again->name() != request.id()) {
      return refuse(Error::not_found, "there is no VM '{}' with that uid", request.id());
    }
    if (!again->spec->has_machine() || !request.has_machine()) {
      return refuse(Error::invalid, "only a real VM can be started again");
    }
    inherit(*again->spec, request, spec);
  }
  if (const Result<> sound = wire::check_regions(spec); !sound) {
    return refuse(Error::invalid, "{}", sound.error());
  }
  if (treatment_of(model.rules(), spec).keeps_giant_pages) {
    return refuse(Error::impossible, "{}", wire::kNeedsSmallerPages);
  }
  spec.set_request_digest(label_of(request.host() + "/" + request.workload()));

  for (const Vm* first : earlier) {
    if (first == again && is_off(*first)) continue;
    if (first != again && has_failed_for_good(*first)) continue;
    wire::VmSpec asked = *first->spec;
    asked.clear_vm();
    asked.set_name(first->name());
    if (asked.restarted_as() > 0 &&
        Grant::differ_only_in_seal(asked.request_digest(), spec.request_digest())) {
      asked.set_request_digest(spec.request_digest());
    }
    const bool is_same = enrols ? asked.request_digest() == spec.request_digest() &&
                                      std::ranges::equal(asked.labels(), spec.labels())
                                : MessageDifferencer::Equals(asked, spec);
    if (earlier.size() == 1 && first->status->is_alive() && is_same) {
      return show(model, *first);
    }
    return refuse(Error::conflict, "there is already a VM '{}'", request.id());
  }

  // An old store may not know that it has been started already.
  if (again && (!again->status->is_settled() || !again->status->has_only_handed_over_images ||
                !(Observer::has_followed(*again) || model.cell->resynced))) {
    return refuse(Error::unavailable,
                  "a host may still have {}, and has yet to say that it has not", request.id());
  }

  if (again) spec.set_restarted_as(again->status->recorded.generation + 1);
  const Host* host =
      request.host().empty() ? roomiest_host(model, spec, request.workload()) : named;
  if (host == nullptr) {
    return request.host().empty()
               ? refuse(Error::impossible, "no host in service can take {}{}", request.id(),
                        example_objection(model, spec))
               : refuse(Error::not_found, "there is no host '{}'", request.host());
  }
  if (again && contains(again->status->other_images, host)) {
    return refuse(Error::conflict,
                  "{} keeps an old image of {}: start it on another host, or delete it first",
                  host->name(), request.id());
  }
  if (enrols) {
    const Result<> known = wire::take_outline(host->report->census(), spec);
    if (!known) return refuse(Error::conflict, "{} {}", host->name(), known.error());
    if (!again && !request.has_huge_pages()) spec.set_huge_pages(!should_stay_sparse(model, spec));
  }
  if (const std::string why = objection(model, *host, spec); !why.empty()) {
    return refuse(host->status->reachable ? Error::impossible : Error::unavailable, "{} {}",
                  host->name(), why);
  }
  for (const Vm* failed : earlier) {
    if (failed != again) model.edit(*failed).wish = Wish::kDelete;
  }
  if (again) {
    spec.set_vm(again->spec->vm());
    const Grant grant{again->intent->grant_key, spec.restarted_as(), host->id};
    spec.set_request_digest(grant.seal(spec.request_digest()));
    Observer(model).expect_again(*again, spec, *host);
    VmIntent& intent = model.edit(*again);
    intent.wish = Wish::kCreate;
    intent.workload = request.workload();
    note_domain(intent, request, *host, enrols);
    if (!request.labels().empty()) date_labels(model, *again);
    return show(model, *again);
  }
  spec.set_vm(model.random_id("g"));
  const Vm& vm = Observer(model).expect_guest(spec, *host);
  model.edit(vm) = {.wish = Wish::kCreate, .workload = request.workload()};
  model.edit(vm).grant_key = model.leadership.random() | 1;
  note_domain(model.edit(vm), request, *host, enrols);
  return show(model, vm);
}

Reply verify(Model& model, const Vm& vm) {
  if (const api::Vm::State state = *vm.status->state; state != api::Vm::running) {
    return refuse(Error::conflict, "{} is {}", vm.name(), api::Vm::State_Name(state));
  }
  if (!vm.status->verification.pending()) model.edit(vm).verification = model.random_id("v");
  return show(model, vm);
}

// A move that is under way holds places in the budgets of the old labels, so it must end first.
Reply relabel(Model& model, const Vm& vm, const Command::LabelVm& change) {
  if (vm.status->moving || vm.status->recorded.life != Life::ALIVE) {
    return refuse(Error::conflict, "{} is {}", vm.name(), api::Vm::State_Name(*vm.status->state));
  }
  if (!Observer::knows_labels(vm)) {
    return refuse(Error::unavailable,
                  "no host has reported {} since the store was restored, so its labels may be old",
                  vm.name());
  }
  const Result<wire::Labels> labels =
      wire::change_labels(vm.spec->labels(), change.set(), change.remove());
  if (!labels) return refuse(Error::invalid, "{}", labels.error());
  Observer(model).relabel(vm, *labels);
  model.recheck_orders(vm.host());
  date_labels(model, vm);
  return show(model, vm);
}

// Its destination waits for ever for such a guest, if its source could not take it back.
bool hangs_as_it_loads(const Migration* move) {
  const MigrationStatus& status = *move->status;
  if (!status.in_flight() || !(status.committed || status.source_gone)) return false;
  const auto* image = move->destination->image(move->spec.vm().vm(), move->spec.generation() + 1);
  return image != nullptr && image->state() == wire::GuestReport::INCOMING &&
         image->condition().trouble() == wire::GuestCondition::UNRESPONSIVE;
}

Reply destroy(Model& model, const Vm& vm) {
  if (vm.status->moving && std::ranges::none_of(*vm.migrations, hangs_as_it_loads)) {
    return refuse(Error::conflict, "{} is migrating; try again when it has stopped", vm.name());
  }
  if (vm.status->state == api::Vm::conflict) {
    return refuse(Error::conflict, "hosts contradict each other about {}; settle that first",
                  vm.name());
  }
  // Take the view first: the guest may be erased as soon as its status is worked out.
  Reply reply = show(model, vm);
  reply.mutable_vm()->set_state(api::Vm::deleting);
  reply.mutable_vm()->clear_reason();
  model.edit(vm).wish = Wish::kDelete;
  model.save(vm);
  return reply;
}

Reply settle(Model& model, const Vm& vm, const std::string& name) {
  const Host* host = find(model.hosts(), name);
  if (host == nullptr || !Observer(model).settle(vm, *host)) {
    return refuse(Error::conflict, "host '{}' has no claim to {}", name, vm.name());
  }
  return show(model, vm);
}

Reply cordon(Model& model, const Host& host, const std::string& reason) {
  cordon_host(model, host, reason.empty() ? "an operator cordoned it" : reason);
  return show(model, host);
}

// An operator says that the host's failure need not keep it closed. If it had passed its health
// command, it goes back on trial. Otherwise its roll still counts it as failed.
void pardon(Model& model, const Host& host) {
  model.edit(host).holds.lift(Hold::kFailure, model.unix_time());
  const Job* job = host.status->job;
  if (job == nullptr) {
    Attempt& attempt = model.edit(host).attempt;
    const Failure failure = std::exchange(attempt.visit.failure, {});
    if (!failure.reason.empty()) attempt.for_report.pardoned_failure = failure.reason;
  } else if (host.phase() == Phase::FAILED && host.attempt().has_passed_its_check() &&
             !has_lost_level(*job, host)) {
    transition(model, host, Turn::kPardon);
    model.edit(host).attempt.before.pages = 0;  // whatever memory it has left will do
  }
}

// While a job is at work on the host, this lifts only an operator's own cordon, and a quarantine.
Reply uncordon(Model& model, const Host& host) {
  const Job* job = host.status->job;
  const bool is_at_work = job && (job->is(Request::evacuate) ||
                                  (host.phase() != Phase::WAITING && host.phase() < Phase::DONE));
  const bool would_change =
      host.holds().has(Hold::kOperator) && !host.holds().has(Hold::kEvacuation);
  if (is_at_work && !host.status->recorded.quarantined && !would_change) {
    return refuse(Error::conflict, "job {} is emptying {}", job->id, host.id);
  }
  model.edit(host).holds.lift(Hold::kOperator, model.unix_time());
  if (!is_at_work) {
    model.edit(host).holds.lift(Hold::kEvacuation, model.unix_time());
    date_operators_word(model, host);
    pardon(model, host);
  }
  Observer(model).lift_quarantine(host);
  reconcile(model);
  if (!is_at_work) return_to_service(model, host);
  if (host.intent->reopening) model.edit(host).reopening->set_by_operator(true);
  return show(model, host);
}

Reply declare_dead(Model& model, const Host& host, uint64_t incarnation) {
  if (incarnation != 0 && incarnation != host.status->recorded.incarnation) {
    return refuse(Error::conflict, "that is not {}'s latest boot", host.id);
  }
  if (host.status->reachable) {
    return refuse(Error::conflict, "{} is reporting, so it is not dead", host.id);
  }
  Observer(model).declare_dead(host);
  return show(model, host);
}

Reply patched(Model& model, const Host& host) {
  if (host.status->job && host.phase() == Phase::PATCHING) {
    model.edit(host).attempt.visit.run = Attempt::Run::kDone;
  } else if (!view_of(model, host).patched() && host.phase() != Phase::CHECKING) {
    return refuse(Error::conflict, "no job is waiting for {} to be patched", host.id);
  }
  if (host.status->job && is_down(host)) record_vouching(model, host);
  return show(model, host);
}

template <typename Action>
Reply with_vm(Model& model, const std::string& name, Action action, const auto&... more) {
  // The API gives the id, once it has seen that the request can mean no other guest.
  if (const Vm* vm = find(model.vms(), name)) return action(model, *vm, more...);
  const Members<Vm> found = model.vms_called(name);
  const std::optional<Reply> refusal = check_unique(found, name);
  return refusal ? *refusal : action(model, **found.begin(), more...);
}

template <typename Action>
Reply with_host(Model& model, const std::string& name, Action action, const auto&... more) {
  const Host* host = find(model.hosts(), name);
  return host && !host->status->retired ? action(model, *host, more...)
                                        : refuse(Error::not_found, "there is no host '{}'", name);
}

template <typename Action>
Reply with_job(Model& model, const std::string& id, Action action, const auto&... more) {
  const Job* job = find(model.jobs(), id);
  return job ? action(model, *job, more...) : refuse(Error::not_found, "there is no job '{}'", id);
}

}  // namespace

Reply carry_out(Model& model, const Command& command) {
  if (!model.cell->ready) {
    return refuse(Error::unavailable, "cell {} has a new leader, which is waiting for its hosts",
                  model.leadership.cell.value);
  }
  switch (command.command_case()) {
    case Command::kSubmitJob:
      return submit(model, command.submit_job());
    case Command::kPauseJob:
      return with_job(model, command.pause_job(), steer_in_turn, api::Job::paused,
                      command.steering());
    case Command::kResumeJob:
      return with_job(model, command.resume_job(), steer_in_turn, api::Job::running,
                      command.steering());
    case Command::kCancelJob:
      return with_job(model, command.cancel_job(), steer, api::Job::cancelling);
    case Command::kChangeJob:
      return with_job(model, command.change_job().job(), change_job, command.change_job());
    case Command::kJobNews:
      return with_job(model, command.job_news().job(), hear_other_cells, command.job_news());
    case Command::kRetryHost:
      return with_host(model, command.retry_host(), retry_host);
    case Command::kSkipHost:
      return with_host(model, command.skip_host(), skip_host);
    case Command::kAbortMigration:
      return abort_move(model, command.abort_migration());
    case Command::kCreateVm:
      return create(model, command.create_vm());
    case Command::kVerifyVm:
      return with_vm(model, command.verify_vm(), verify);
    case Command::kLabelVm:
      return with_vm(model, command.label_vm().vm(), relabel, command.label_vm());
    case Command::kDeleteVm:
      return with_vm(model, command.delete_vm(), destroy);
    case Command::kReleaseVm:
      return with_vm(model, command.release_vm(), release);
    case Command::kSettleVm:
      return with_vm(model, command.settle_vm().vm(), settle, command.settle_vm().host());
    case Command::kCordonHost:
      return with_host(model, command.cordon_host().host(), cordon, command.cordon_host().reason());
    case Command::kUncordonHost:
      return with_host(model, command.uncordon_host(), uncordon);
    case Command::kHostPatched:
      return with_host(model, command.host_patched(), patched);
    case Command::kDeclareDead:
      return with_host(model, command.declare_dead().host(), [&](Model&, const Host& host) {
        return declare_dead(model, host, command.declare_dead().incarnation());
      });
    case Command::kShowOffer:
      return show_offer(model, command.show_offer());
    case Command::kApproveMigration:
      return approve_move(model, command.approve_migration());
    case Command::kRefuseMigration:
      return refuse_move(model, command.refuse_migration());
    case Command::kNoteRefusal:
      return {};
    case Command::COMMAND_NOT_SET:
      break;
  }
  return refuse(Error::invalid, "the command is unknown");
}

}  // namespace ferry::fleet
