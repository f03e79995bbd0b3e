#include "fleet/commands.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include "fleet/adoption.h"
#include "fleet/dispatch.h"
#include "fleet/events.h"
#include "fleet/evidence.h"
#include "fleet/jobs.h"
#include "fleet/verdicts.h"
#include "fleet/views.h"
#include "wire/machine.h"

namespace ferry::fleet {
namespace {

using api::Command;
using api::Reply;
using Error = Reply::Error;
using Request = api::JobRequest;
using google::protobuf::util::MessageDifferencer;

constexpr uint32_t kMaxMemoryMib = 4096 * 1024;
constexpr uint32_t kMaxVcpus = 256;

template <typename... Args>
Reply refuse(Error::Code code, fmt::format_string<Args...> format, Args&&... args) {
  Reply reply;
  reply.mutable_error()->set_code(code);
  reply.mutable_error()->set_message(fmt::format(format, std::forward<Args>(args)...));
  return reply;
}

Reply show(const Inventory& inventory, const Job& job) {
  Reply reply;
  *reply.mutable_job() = view_of(inventory, job, Query());
  return reply;
}

Reply show(const Inventory& inventory, const Vm& vm) {
  Reply reply;
  *reply.mutable_vm() = view_of(inventory, vm);
  return reply;
}

Reply show(const Inventory& inventory, const Host& host) {
  Reply reply;
  *reply.mutable_host() = view_of(inventory, host);
  return reply;
}

// Says why not, unless `found` is exactly one guest.
std::optional<Reply> check_unique(const Members<Vm>& found, const std::string& name) {
  if (found.empty()) return refuse(Error::not_found, "there is no VM '{}'", name);
  if (found.size() == 1) return std::nullopt;
  std::vector<std::string> choices;
  for (const Vm* vm : found) choices.push_back(vm->id().value + " on " + vm->record.host());
  return refuse(Error::conflict, "{} guests are called {}, so give a uid: {}", found.size(), name,
                fmt::join(choices, ", "));
}

std::optional<Reply> check_migrate(const Inventory& inventory, const Request& request) {
  if (request.hosts_size() > 0) return refuse(Error::invalid, "a migrate job takes no hosts");
  const Members<Vm> found = inventory.vms_called(request.vm());
  if (auto refusal = check_unique(found, request.vm())) return refusal;
  const Vm* vm = *found.begin();
  if (vm->record.life() != Life::ALIVE || !vm->migrations.empty()) {
    return refuse(Error::conflict, "{} is {}", request.vm(),
                  api::Vm::State_Name(state_of(inventory, *vm)));
  }
  if (vm->record.generation() == 0) {
    return refuse(Error::unavailable, "{} has yet to answer its host", request.vm());
  }
  for (const auto& [id, job] : inventory.jobs) {
    if (job.active() && job.record.vm() == vm->name) {
      return refuse(Error::conflict, "job {} is already moving {}", id.value, request.vm());
    }
  }
  if (request.destination().empty()) return std::nullopt;
  if (!inventory.hosts.contains(HostId(request.destination()))) {
    return refuse(Error::impossible, "{}'s cell has no host '{}'", request.vm(),
                  request.destination());
  }
  if (request.destination() == vm->record.host()) {
    return refuse(Error::conflict, "{} is already on {}", request.vm(), request.destination());
  }
  return std::nullopt;
}

std::optional<Reply> check_hosts(const Inventory& inventory, const Request& request) {
  if (request.hosts_size() == 0 || !request.vm().empty() || !request.destination().empty()) {
    return refuse(Error::invalid, "this kind of job takes hosts, and no vm or destination");
  }
  bool any = false;
  for (const auto& [id, host] : inventory.hosts) {
    if (!covers(request, host)) continue;
    any = true;
    if (inventory.job_of(host)) {
      return refuse(Error::conflict, "{} is part of job {}", id.value, host.record.job());
    }
  }
  if (!any) return refuse(Error::not_found, "none of those hosts is known");
  return std::nullopt;
}

Reply submit(Inventory& inventory, const Command::SubmitJob& command) {
  const Request& request = command.request();
  if (!Request::Kind_IsValid(request.kind()) || !api::Mode_IsValid(request.mode())) {
    return refuse(Error::invalid, "the kind or the mode is unknown");
  }
  // A repeat's rehearsal may come just after the first request, and must not clash with it.
  if (request.dry_run() && inventory.jobs.contains(JobId(command.id()))) return {};
  if (!request.dry_run()) {
    if (!is_valid_name(command.id())) return refuse(Error::invalid, "the job's id is not valid");
    if (const Job* first = find(inventory.jobs, JobId(command.id()))) {
      if (MessageDifferencer::Equals(first->request(), request)) return show(inventory, *first);
      return refuse(Error::conflict, "that key was used for a different request");
    }
  }
  const bool migrate = request.kind() == Request::migrate;
  if (auto refusal =
          migrate ? check_migrate(inventory, request) : check_hosts(inventory, request)) {
    return *refusal;
  }

  Job job;
  api::Job& view = *job.record.mutable_view();
  view.set_id(command.id());
  view.set_kind(request.kind());
  *view.mutable_request() = request;
  view.set_created_by(command.created_by());
  view.set_created_at(inventory.unix_time());
  *view.mutable_cells() = command.cells();
  view.set_after_cell(command.after_cell());
  const auto share = [](uint32_t part, uint32_t whole) { return part > 0 ? part : whole; };
  job.record.set_max_in_flight(share(command.max_in_flight(), request.max_in_flight()));
  job.record.set_max_hosts_down(share(command.max_hosts_down(), request.max_hosts_down()));
  if (migrate) {
    const Vm& vm = **inventory.vms_called(request.vm()).begin();
    job.record.set_vm(vm.id().value);
    job.record.set_generation(vm.record.generation());
  }

  if (request.dry_run()) {
    Reply reply;
    *reply.mutable_plan() = dry_run(inventory, job);
    return reply;
  }
  // A store that was half written or rolled back may still tie hosts to this id.
  for (auto& [id, host] : inventory.hosts) {
    if (host.record.job() == command.id()) host.record.clear_job();
  }
  Job& stored = inventory.jobs[job.id()] = job;
  for (auto& [id, host] : inventory.hosts) join_covering_job(inventory, host);
  set_state(inventory, stored, api::Job::running);
  return show(inventory, stored);
}

Reply steer(Inventory& inventory, const std::string& id, api::Job::State state) {
  Job* job = find(inventory.jobs, JobId(id));
  if (job == nullptr) return refuse(Error::not_found, "there is no job '{}'", id);
  const bool already = job->state() == state ||
                       (state == api::Job::cancelling && job->state() == api::Job::cancelled);
  if (!already && job->state() >= api::Job::cancelling) {
    return refuse(Error::conflict, "job {} is {}", id, api::Job::State_Name(job->state()));
  }
  if (!already) set_state(inventory, *job, state);
  return show(inventory, *job);
}

Reply release(Inventory& inventory, const std::string& id) {
  Job* job = find(inventory.jobs, JobId(id));
  if (job == nullptr) return refuse(Error::not_found, "there is no job '{}'", id);
  job->record.mutable_view()->clear_after_cell();
  inventory.save(*job);
  return show(inventory, *job);
}

// Why a host can't take a new guest; empty if it can.
std::string objection(const Inventory& inventory, const Host& host, const wire::VmSpec& spec) {
  if (!inventory.reachable(host)) return "is unreachable";
  if (!inventory.takes_guests(host)) return "is not in service";
  if (inventory.used_pages(host) + spec.pages() > host.record.memory_pages()) return "has no room";
  if (!spec.anti_affinity().empty() &&
      contains(inventory.labels(host), label_of(spec.anti_affinity()))) {
    return "has a guest with that anti-affinity label";
  }
  const Result<wire::VmSpec> pinned = wire::pin_machine(spec, host.report.hypervisor());
  if (!pinned) return "can't run it: " + pinned.error();
  return "";
}

Host* roomiest_host(Inventory& inventory, const wire::VmSpec& spec) {
  Host* best = nullptr;
  uint64_t most = 0;
  for (auto& [id, host] : inventory.hosts) {
    const uint64_t memory = host.record.memory_pages();
    const uint64_t room = memory - std::min(memory, inventory.used_pages(host));
    if (room <= most || !objection(inventory, host, spec).empty()) continue;
    best = &host;
    most = room;
  }
  return best;
}

// Of the first host that is in service, in brackets.
std::string example_objection(const Inventory& inventory, const wire::VmSpec& spec) {
  for (const auto& [id, host] : inventory.hosts) {
    if (!inventory.reachable(host) || !inventory.takes_guests(host)) continue;
    return fmt::format(" ({} {})", id.value, objection(inventory, host, spec));
  }
  return "";
}

Reply create(Inventory& inventory, const api::VmRequest& request) {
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
  if (request.has_machine()) *spec.mutable_machine() = request.machine();
  if (const Result<> valid = wire::check_machine(spec); !valid) {
    return refuse(Error::invalid, "{}", valid.error());
  }

  const Members<Vm> earlier = inventory.vms_called(request.id());
  for (const Vm* first : earlier) {
    if (first->record.life() == Life::FAILED && first->copies.empty() &&
        first->migrations.empty()) {
      continue;
    }
    wire::VmSpec asked = first->record.spec();
    asked.clear_vm();
    asked.set_name(first->label());
    if (asked.has_machine() && is_pinned_from(asked.machine(), spec.machine())) {
      *asked.mutable_machine() = spec.machine();
    }
    if (earlier.size() == 1 && first->is_alive() && MessageDifferencer::Equals(asked, spec)) {
      return show(inventory, *first);
    }
    return refuse(Error::conflict, "there is already a VM '{}'", request.id());
  }

  Host* host = request.host().empty() ? roomiest_host(inventory, spec)
                                      : find(inventory.hosts, HostId(request.host()));
  if (host == nullptr) {
    return request.host().empty()
               ? refuse(Error::impossible, "no host in service can take {}{}", request.id(),
                        example_objection(inventory, spec))
               : refuse(Error::not_found, "there is no host '{}'", request.host());
  }
  if (const std::string why = objection(inventory, *host, spec); !why.empty()) {
    return refuse(inventory.reachable(*host) ? Error::impossible : Error::unavailable, "{} {}",
                  host->record.name(), why);
  }
  for (Vm* failed : earlier) inventory.erase(*failed);
  spec.set_vm(inventory.random_name("g"));
  Vm& vm = inventory.add_vm(wire::pin_machine(spec, host->report.hypervisor()).value());
  vm.tracked = vm.asked_here = true;
  inventory.place(vm, *host, host->record.incarnation(), 0);
  set_life(inventory, vm, Life::CREATING, "");
  vm.workload = request.workload();
  return show(inventory, vm);
}

Reply verify(Inventory& inventory, Vm& vm) {
  if (const api::Vm::State state = state_of(inventory, vm); state != api::Vm::running) {
    return refuse(Error::conflict, "{} is {}", vm.label(), api::Vm::State_Name(state));
  }
  if (vm.verification_id.empty()) {
    vm.verification.emplace();
    vm.verification_id = inventory.random_name("v");
    inventory.review_orders(*vm.host);
  }
  return show(inventory, vm);
}

Reply destroy(Inventory& inventory, Vm& vm) {
  if (has_vanished(inventory, vm)) {
    count_loss(inventory, vm);
  } else if (!vm.migrations.empty()) {
    return refuse(Error::conflict, "{} is migrating; try again when it has stopped", vm.label());
  }
  vm.asked_here = true;
  set_life(inventory, vm, Life::DELETING, "");
  for (const Copy& copy : vm.copies) inventory.review_orders(*copy.host);
  const Reply reply = show(inventory, vm);
  review(inventory, vm);
  return reply;
}

Reply cordon(Inventory& inventory, Host& host) {
  host.record.set_cordoned(true);
  host.lift_cordon = false;
  inventory.save(host);
  return show(inventory, host);
}

Reply uncordon(Inventory& inventory, Host& host) {
  const Job* job = inventory.job_of(host);
  const Phase::Phase phase = host.record.phase();
  const bool held =
      job && (job->is(Request::evacuate) || (phase != Phase::WAITING && phase < Phase::DONE));
  if (held && !host.record.quarantined() && !host.record.cordoned()) {
    return refuse(Error::conflict, "job {} is emptying {}", host.record.job(), host.record.name());
  }
  host.record.set_cordoned(false);
  host.record.set_quarantined(false);
  inventory.save(host);
  if (!held) return_to_service(inventory, host);
  return show(inventory, host);
}

Reply declare_dead(Inventory& inventory, Host& host, uint64_t incarnation) {
  if (incarnation != 0 && incarnation != host.record.incarnation()) {
    return refuse(Error::conflict, "that is not {}'s latest boot", host.record.name());
  }
  if (inventory.reachable(host)) {
    return refuse(Error::conflict, "{} is reporting, so it is not dead", host.record.name());
  }
  host.record.set_declared_dead(true);
  host.declared_here = true;
  inventory.save(host);
  absorb_death(inventory, host);
  return show(inventory, host);
}

Reply patched(Inventory& inventory, Host& host) {
  const Job* job = inventory.job_of(host);
  if (job && job->is(Request::rolling) && host.record.phase() == Phase::PATCHING) {
    note_patch(inventory, host, "");
  } else if (!view_of(inventory, host).patched()) {
    return refuse(Error::conflict, "no job is waiting for {} to be patched", host.record.name());
  }
  return show(inventory, host);
}

template <typename Action>
Reply with_vm(Inventory& inventory, const std::string& name, Action action) {
  const Members<Vm> found = inventory.vms_called(name);
  const std::optional<Reply> refusal = check_unique(found, name);
  return refusal ? *refusal : action(inventory, **found.begin());
}

template <typename Action>
Reply with_host(Inventory& inventory, const std::string& name, Action action) {
  Host* host = find(inventory.hosts, HostId(name));
  return host ? action(inventory, *host) : refuse(Error::not_found, "there is no host '{}'", name);
}

}  // namespace

Reply carry_out(Inventory& inventory, const Command& command) {
  if (!inventory.ready) {
    return refuse(Error::unavailable, "cell {} has a new leader, which is waiting for its hosts",
                  inventory.reign.cell.value);
  }
  switch (command.command_case()) {
    case Command::kSubmitJob:
      return submit(inventory, command.submit_job());
    case Command::kPauseJob:
      return steer(inventory, command.pause_job(), api::Job::paused);
    case Command::kResumeJob:
      return steer(inventory, command.resume_job(), api::Job::running);
    case Command::kCancelJob:
      return steer(inventory, command.cancel_job(), api::Job::cancelling);
    case Command::kReleaseJob:
      return release(inventory, command.release_job());
    case Command::kCreateVm:
      return create(inventory, command.create_vm());
    case Command::kVerifyVm:
      return with_vm(inventory, command.verify_vm(), verify);
    case Command::kDeleteVm:
      return with_vm(inventory, command.delete_vm(), destroy);
    case Command::kCordonHost:
      return with_host(inventory, command.cordon_host(), cordon);
    case Command::kUncordonHost:
      return with_host(inventory, command.uncordon_host(), uncordon);
    case Command::kHostPatched:
      return with_host(inventory, command.host_patched(), patched);
    case Command::kDeclareDead:
      return with_host(inventory, command.declare_dead().host(), [&](Inventory&, Host& host) {
        return declare_dead(inventory, host, command.declare_dead().incarnation());
      });
    case Command::COMMAND_NOT_SET:
      break;
  }
  return refuse(Error::invalid, "the command is unknown");
}

}  // namespace ferry::fleet
