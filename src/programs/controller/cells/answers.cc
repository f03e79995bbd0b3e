#include "programs/controller/cells/answers.h"

#include <set>

#include "core/fleet/jobs/fence.h"
#include "programs/controller/cells/pages.h"
#include "programs/controller/jobs/job_parts.h"
#include "wire/labels.h"

namespace ferry::controller {
namespace {

template <typename Item>
using Items = google::protobuf::RepeatedPtrField<Item>;

fleet::Query to_query(const Question::List& list) {
  return {.after = list.after(),
          .limit = list.limit() == 0 ? SIZE_MAX : list.limit(),
          .states = {list.states().begin(), list.states().end()},
          .active = list.active(),
          .host = list.host(),
          .rack = list.rack(),
          .job = list.job(),
          .vm = list.vm(),
          .selector = list.selector(),
          .or_not_over = list.or_not_over(),
          .up_to = list.up_to(),
          .readiness = list.readiness()};
}

template <typename Item>
void add(Items<Item>* items, std::vector<Item> found) {
  for (Item& item : found) items->Add(std::move(item));
}

// Returns whether anything was found.
template <typename Item>
bool add(Items<Item>* items, std::optional<Item> found) {
  if (found) items->Add(std::move(*found));
  return found.has_value();
}

void find_job(const fleet::Cell& cell, const Question& question, Answer& answer) {
  fleet::Query page = to_query(question.waiting());
  page.limit = question.waiting().limit();
  std::optional<api::Job> job = cell.job(JobId(question.job()), page);
  if (!job) return;
  page_waiting(*job, page);
  answer.mutable_jobs()->Add(std::move(*job));
  if (!question.wants_timing()) return;
  if (auto part = cell.timing_of(JobId(question.job())))
    *answer.mutable_timing() = std::move(*part);
}

void note_absence(const fleet::Cell& cell, const std::string& vm, Answer& answer) {
  const fleet::Absence absence = cell.absence_of(VmId(vm));
  Answer::Absence& noted = *answer.mutable_absence();
  noted.set_was_deleted(absence.was_deleted);
  noted.set_unheard_host(absence.unheard_host);
  noted.set_has_heard_a_host(absence.has_heard_a_host);
  noted.set_predates_store(absence.predates_store);
}

void note_unheard_hosts(const fleet::Cell& cell, const fleet::Query& query, Answer& answer) {
  const fleet::Absence absence = cell.absence_of(VmId(query.vm));
  Answer::Absence& noted = *answer.mutable_absence();
  noted.set_has_heard_a_host(absence.has_heard_a_host);
  noted.set_predates_store(absence.predates_store);
  add(noted.mutable_unheard_hosts(), cell.unaccounted_hosts(query));
}

Answer::Absence absence_in(const std::vector<Answer>& answers) {
  Answer::Absence all;
  for (const Answer& answer : answers) all.MergeFrom(answer.absence());
  return all;
}

// In a new fleet, a host that was never heard has yet to start. Only another host can show whether
// the fleet is new, and it may be in any cell.
bool is_new_fleet(const Answer::Absence& all) {
  return all.has_heard_a_host() && !all.predates_store();
}

// These include the named hosts. A host's view costs far more than a look at its name.
std::vector<api::Host> candidates_for(const fleet::Cell& cell, const std::set<std::string>& names) {
  const std::string& name = *names.begin();
  if (names.size() > 1 || name == "all") return cell.hosts();
  std::vector<api::Host> hosts = cell.hosts({.rack = name});
  for (api::Host& host : cell.hosts({.host = name})) {
    if (host.rack() != name) hosts.push_back(std::move(host));
  }
  return hosts;
}

void survey(const fleet::Cell& cell, const Question::Survey& question, Answer& answer) {
  const api::JobRequest& request = question.request();
  add(answer.mutable_jobs(), cell.job(JobId(question.job()), {.limit = 0}));
  if (!request.vm().empty() && !cell.vms({.vm = request.vm()}).empty()) {
    answer.add_known_names(request.vm());
  } else if (!request.vm().empty()) {
    note_absence(cell, request.vm(), answer);
  }
  if (request.hosts().empty()) return;

  const std::set<std::string> names(request.hosts().begin(), request.hosts().end());
  std::set<std::string> known;
  for (const api::Host& host : candidates_for(cell, names)) {
    bool named = false;
    for (const std::string& name : {host.id(), host.rack(), std::string("all")}) {
      if (!names.contains(name)) continue;
      known.insert(name);
      named = true;
    }
    if (!named) continue;
    const wire::Labelled subject{host.labels(), host.id(), host.rack(), host.cell()};
    const std::optional<bool> selected =
        host.incarnation() != 0 ? wire::selects(request.selector(), subject)
                                : wire::selects_unlabelled(request.selector(), subject);
    // A job that left such a host out would end as if it had done all that was asked.
    if (!selected && host.state() != api::dead && answer.jobs().empty()) {
      answer.mutable_error()->set_code(api::Reply::Error::conflict);
      answer.mutable_error()->set_message(host.id() +
                                          " has never been heard, so its labels are not known. "
                                          "Wait for it, declare it dead, or add name!=" +
                                          host.id() + " to the selector");
    }
    answer.set_named_hosts(answer.named_hosts() + selected.value_or(false));
  }
  answer.mutable_known_names()->Add(known.begin(), known.end());
}

// Names the hosts that a list leaves out only because their labels are not known.
void note_undecided(const fleet::Cell& cell, fleet::Query query, Answer& answer) {
  const std::string selector = std::exchange(query.selector, "");
  if (selector.empty()) return;
  query.readiness = false;
  query.after.clear();
  query.limit = SIZE_MAX;
  for (const api::Host& host : cell.hosts(query)) {
    const wire::Labelled subject{host.labels(), host.id(), host.rack(), host.cell()};
    if (host.incarnation() == 0 && !wire::selects_unlabelled(selector, subject)) {
      answer.add_undecided_hosts(host.id());
    }
  }
}

}  // namespace

Answer look_up(const fleet::Cell& cell, const Question& question) {
  Answer answer;
  bool stands_alone = false;  // whether the answer is right even before all hosts report
  switch (question.question_case()) {
    case Question::kStatus:
      *answer.mutable_status() = cell.status();
      if (question.has_search()) {
        *answer.mutable_started_domains() = cell.started_domains(question.search());
      }
      stands_alone = true;
      break;
    case Question::kHosts:
      add(answer.mutable_hosts(), cell.hosts(to_query(question.hosts())));
      note_undecided(cell, to_query(question.hosts()), answer);
      break;
    case Question::kVms:
      add(answer.mutable_vms(), cell.vms(to_query(question.vms())));
      note_unheard_hosts(cell, to_query(question.vms()), answer);
      break;
    case Question::kMigrations:
      add(answer.mutable_migrations(), cell.migrations(to_query(question.migrations())));
      note_unheard_hosts(cell, to_query(question.migrations()), answer);
      break;
    case Question::kJobs:
      add(answer.mutable_jobs(), cell.jobs(to_query(question.jobs())));
      if (question.jobs().or_not_over())
        add(answer.mutable_troubles(), cell.troubles_with_patches());
      stands_alone = true;
      break;
    case Question::kHost:
      stands_alone = add(answer.mutable_hosts(), cell.host(HostId(question.host())));
      break;
    case Question::kVm:
      add(answer.mutable_vms(), cell.vms({.vm = question.vm()}));
      stands_alone = !answer.vms().empty();
      if (!stands_alone) note_absence(cell, question.vm(), answer);
      answer.set_is_only_in_backup(cell.is_only_in_backup(VmId(question.vm())));
      break;
    case Question::kMigration:
      stands_alone =
          add(answer.mutable_migrations(), cell.migration(MigrationId(question.migration())));
      break;
    case Question::kJob:
      find_job(cell, question, answer);
      stands_alone = true;
      break;
    case Question::kSurvey:
      survey(cell, question.survey(), answer);
      break;
    case Question::kHeldBudgets:
      *answer.mutable_budgets() = cell.held_budgets();
      break;
    case Question::kClaimBudgets:
    case Question::kSettleBudgets:
    case Question::kSample:
    case Question::kKeepPage:
    case Question::kCommand:
    case Question::QUESTION_NOT_SET:
      return unavailable("the leader of cell " + question.cell() + " doesn't know this question");
  }
  if (!stands_alone && !cell.ready()) {
    return unavailable("the new leader of cell " + question.cell() + " is waiting for its hosts");
  }
  return answer;
}

Answer sample_names(const fleet::Cell& cell, Question question) {
  fleet::Query query = to_query(page_in(question));
  query.limit = names_to_sample(page_in(question));
  if (question.has_hosts()) return sample_of(cell.host_names(query));
  if (question.has_vms()) return sample_of(cell.vm_names(query));
  if (question.has_migrations()) return sample_of(cell.migration_ids(query));
  return sample_of(cell.waiting_names(JobId(question.job()), query));
}

Answer to_answer(api::Reply reply) {
  Answer answer;
  if (reply.has_error()) answer.mutable_error()->Swap(reply.mutable_error());
  if (reply.has_plan()) answer.mutable_plan()->Swap(reply.mutable_plan());
  if (reply.has_job()) {
    answer.add_jobs()->Swap(reply.mutable_job());
    answer.mutable_jobs(0)->clear_waiting();
  }
  if (reply.has_vm()) answer.add_vms()->Swap(reply.mutable_vm());
  if (reply.has_migration()) answer.add_migrations()->Swap(reply.mutable_migration());
  if (reply.has_host()) answer.add_hosts()->Swap(reply.mutable_host());
  return answer;
}

Answer unavailable(const std::string& why) {
  Answer answer;
  answer.mutable_error()->set_code(api::Reply::Error::unavailable);
  answer.mutable_error()->set_message(why);
  return answer;
}

bool is_unavailable(const Answer& answer) {
  return answer.has_error() && answer.error().code() == api::Reply::Error::unavailable;
}

bool is_overtaken(const Answer& answer) { return answer.error().overtaken(); }

bool has_subject(const Answer& answer) {
  return answer.hosts_size() + answer.vms_size() + answer.migrations_size() > 0 ||
         answer.has_receipt();
}

std::vector<std::string> unheard_hosts_in(const std::vector<Answer>& answers) {
  const Answer::Absence all = absence_in(answers);
  if (is_new_fleet(all)) return {};
  return {all.unheard_hosts().begin(), all.unheard_hosts().end()};
}

Answer doubt_about_absence(const std::vector<Answer>& answers) {
  const Answer::Absence all = absence_in(answers);
  for (const std::string& host : all.left_with()) {
    if (all.was_deleted() || std::ranges::count(all.arrived(), host) > 0) continue;
    return unavailable(host + " had that guest, and has yet to be heard in its new cell");
  }
  if (all.unheard_host().empty() || all.was_deleted() || is_new_fleet(all)) return {};
  return unavailable(
      all.unheard_host() +
      " has not been heard since the store was made or restored, so it may have that "
      "guest. Wait for it, declare it dead, or take it out of the hosts file");
}

Answer finding_in(std::vector<Answer> answers) {
  auto best = std::ranges::find_if(answers, has_subject);
  if (best == answers.end()) best = std::ranges::find_if(answers, &Answer::has_error);
  return best == answers.end() ? doubt_about_absence(answers) : std::move(*best);
}

std::set<const api::Vm*> lesser_twins_in(const std::vector<Answer>& answers) {
  // A guest is being deleted only once every cell knows that.
  const auto rank = [](const api::Vm* vm) {
    return std::pair(vm->state() == api::Vm::lost, vm->generation());
  };
  std::map<std::string_view, const api::Vm*> shown;
  std::set<const api::Vm*> lesser;
  for (const Answer& answer : answers) {
    for (const api::Vm& vm : answer.vms()) {
      if (vm.state() != api::Vm::lost && vm.state() != api::Vm::deleting) continue;
      const auto [entry, is_first] = shown.emplace(vm.uid(), &vm);
      if (is_first) continue;
      lesser.insert(rank(&vm) > rank(entry->second) ? std::exchange(entry->second, &vm) : &vm);
    }
  }
  return lesser;
}

std::vector<api::Job> job_parts_in(const std::vector<Answer>& answers) {
  std::vector<api::Job> parts;
  for (const Answer& answer : answers) {
    parts.insert(parts.end(), answer.jobs().begin(), answer.jobs().end());
  }
  return parts;
}

}  // namespace ferry::controller
