#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/clock.h"
#include "base/text.h"
#include "core/fleet/jobs/shares.h"
#include "core/fleet/timing/report.h"
#include "programs/controller/api/handlers.h"
#include "programs/controller/api/requests.h"
#include "programs/controller/jobs/job_parts.h"

namespace ferry::controller {
namespace {

using OnParts = std::function<void(const std::vector<Answer>&, api::Job whole)>;

size_t waiting_wanted(const Call& call) {
  return call.parameter("limit").empty() ? UINT32_MAX : call.limit();
}

void find_in_removed_cells(const CallPtr& call, const std::vector<Answer>& answers,
                           const OnParts& on_parts) {
  recall_job(call, call->id, answers, [=](const std::vector<api::Job>& parts) {
    auto job = join_job(parts);
    if (!job || !has_ended(*job)) return call->refuse(404, "there is no job " + call->id);
    if (call->request.method != "GET") return call->refuse(409, "job " + call->id + " has ended");
    on_parts(answers, std::move(*job));
  });
}

Leaders::OnAnswers joining(const CallPtr& call, OnParts on_parts) {
  return [=](const std::vector<Answer>& answers) {
    const std::vector<api::Job> parts = job_parts_in(answers);
    const bool whole = !parts.empty() && parts[0].cells_size() <= std::ssize(parts);
    if (!whole && call->failed(answers)) return;
    auto job = join_job(parts);
    if (!job) return find_in_removed_cells(call, answers, on_parts);
    std::set<std::string>& cells = call->its_cells.emplace();
    for (const Answer& answer : answers) {
      if (!answer.jobs().empty() || std::ranges::count(job->cells(), answer.cell()) > 0)
        cells.insert(answer.cell());
    }
    on_parts(answers, std::move(*job));
  };
}

void find_job(const CallPtr& call, OnParts on_parts) {
  Question question;
  question.set_job(call->id);
  question.set_receipt(call->question_for({}).receipt());
  question.mutable_waiting()->set_after(call->parameter("after"));
  question.mutable_waiting()->set_limit(waiting_wanted(*call) + 1);
  call->parts.leaders.ask_for_page(question, joining(call, std::move(on_parts)));
}

// Gives the command for one cell's part.
using CommandFor = std::function<api::Command(const std::string& cell)>;

std::vector<Question> commands_for(const Call& call, const std::vector<Answer>& found,
                                   const api::Job& job, const CommandFor& command_for,
                                   bool tells_missing_parts = false) {
  std::vector<Question> commands;
  for (const Answer& answer : found) {
    // A part that has ended would refuse the command, so skip it unless the whole job has ended.
    // A cell whose part may be on its way is told too, so that its fence keeps that part out.
    const bool is_skipped =
        answer.jobs().empty()
            ? !tells_missing_parts || std::ranges::count(job.cells(), answer.cell()) == 0
            : has_ended(answer.jobs(0)) && !has_ended(job);
    if (is_skipped) continue;
    commands.emplace_back(call.question_for(command_for(answer.cell()))).set_cell(answer.cell());
  }
  return commands;
}

// A request that one cell would refuse as late must change no other.
void unless_overtaken(const CallPtr& call, std::vector<Question> trials,
                      const std::function<void()>& go_on) {
  if (trials.size() < 2) return go_on();
  try_fences(call, std::move(trials), [=](const Answer& late) {
    if (!call->failed(late)) go_on();
  });
}

// A part that has ended refuses, but the request is refused only if no part took it.
void command_parts(const CallPtr& call, std::vector<Question> commands,
                   const std::vector<Answer>& earlier = {}) {
  call->parts.leaders.ask_each(std::move(commands), [call, earlier](std::vector<Answer> answers) {
    answers.insert(answers.end(), earlier.begin(), earlier.end());
    std::erase_if(answers, [](const Answer& answer) {
      return answer.has_error() && answer.error().code() == api::Reply::Error::not_found;
    });
    const auto unsure = std::ranges::find_if(answers, is_unavailable);
    if (unsure != answers.end() && call->failed(*unsure)) return;
    if (job_parts_in(answers).empty() && call->failed(answers)) return;
    show_job(call);
  });
}

// The first cell puts a job's changes in order, so that no two cells take different ones under one
// number.
void change_parts(const CallPtr& call, std::vector<Question> commands) {
  if (commands.size() < 2) return command_parts(call, std::move(commands));
  const Question first = commands.front();
  commands.erase(commands.begin());
  call->parts.leaders.ask(first.cell(), first, [call, commands](const Answer& answer) {
    if (!is_unavailable(answer) || !call->failed(answer)) command_parts(call, commands, {answer});
  });
}

// The parts as an earlier copy of this request left them. Its repeat must have the same number, so
// that it reaches the cells which missed it, and undoes nothing that came after.
std::vector<api::Job> parts_in_receipts(const std::vector<Answer>& found) {
  std::vector<Answer> receipts;
  for (const Answer& answer : found) receipts.push_back(answer.receipt());
  return job_parts_in(receipts);
}

uint64_t next_steering(const std::vector<api::Job>& parts, bool pauses) {
  const uint64_t last = std::ranges::max(parts, {}, &api::Job::steering).steering();
  return last + ((last % 2 == 1) == pauses ? 2 : 1);
}

void steer_job(api::Command::CommandCase kind, const CallPtr& call) {
  if (!call->may_change()) return;
  const Result<api::Command> parsed = parse_command(kind, call->id, call->request.body);
  if (!parsed) return call->refuse(400, parsed.error());
  find_job(call, [call, command = *parsed](const std::vector<Answer>& found,
                                           const api::Job& job) mutable {
    const std::vector<api::Job> earlier = parts_in_receipts(found);
    // Resume no cell if any cell would refuse, or the job would run on in only some of them.
    if (command.has_resume_job() && !job.resume_after().empty() && earlier.empty()) {
      return call->refuse(409, "job " + call->id + " would halt again, as " + job.resume_after());
    }
    const auto leadership = call->parts.services.election.leadership();
    for (const std::string& cell : job.cells()) {
      if (!command.has_resume_job() || !leadership->former_cells.contains(CellId(cell))) continue;
      return call->refuse(409, fmt::format("job {} has a part in cell {}, which has been removed. "
                                           "Cancel it, and submit a new job",
                                           call->id, cell));
    }
    command.set_steering(earlier.empty()
                             ? next_steering(job_parts_in(found), command.has_pause_job())
                             : std::ranges::min(earlier, {}, &api::Job::steering).steering());
    const std::vector<Question> commands = commands_for(
        *call, found, job, [&](const std::string&) { return command; },
        /*tells_missing_parts=*/true);
    unless_overtaken(call, commands, [=] { command_parts(call, commands); });
  });
}

// A cursor sorts jobs by age, and stays valid after its job has been forgotten.
std::string cursor_of(const api::Job& job) {
  return fmt::format("{:019.7f}-{}", job.created_at(), job.id());
}

}  // namespace

bool refuses_new_key(Call& call, std::string_view key, wire::Feature feature) {
  const auto leadership = call.parts.services.election.leadership();
  for (const auto& [name, heartbeat] : leadership->heartbeats) {
    if (wire::has_feature(heartbeat, feature)) continue;
    call.refuse(
        409, fmt::format("'{}' needs an upgrade of every controller, and {} is too old for it", key,
                         name));
    return true;
  }
  return false;
}

void try_fences(const CallPtr& call, std::vector<Question> trials, OnAnswer on_answer) {
  // A leader that lacks the feature would carry a trial out.
  const auto leadership = call->parts.services.election.leadership();
  std::erase_if(trials, [&](const Question& trial) {
    const auto cell = leadership->cells.find(CellId(trial.cell()));
    if (cell == leadership->cells.end()) return true;
    const auto leader = leadership->heartbeats.find(cell->second.controller);
    return leader == leadership->heartbeats.end() ||
           !wire::has_feature(leader->second, wire::Feature::kTrialFences);
  });
  for (Question& trial : trials) {
    trial.clear_audit();
    trial.clear_receipt();
    trial.mutable_command()->mutable_fence()->set_is_trial(true);
  }
  call->parts.leaders.ask_each(std::move(trials), [on_answer](const std::vector<Answer>& answers) {
    const auto late = std::ranges::find_if(answers, is_overtaken);
    on_answer(late == answers.end() ? Answer() : *late);
  });
}

void list_jobs(const CallPtr& call) {
  Question question;
  question.mutable_jobs();
  call->parts.leaders.ask_all(question, [call](std::vector<Answer> answers) {
    call->parts.watch.fill_in_jobs(answers);
    const bool is_whole = std::ranges::none_of(answers, &Answer::has_error);
    const std::vector<std::string> states = call->states();
    std::vector<api::Job> jobs = join_jobs(job_parts_in(answers));
    Call::Page items;
    for (api::Job& job : jobs) {
      const std::string state = lower_case(api::Job::State_Name(job.state()));
      if (!states.empty() && std::ranges::count(states, state) == 0) continue;
      if (is_whole) call->parts.watch.add_outlook(job);
      if (cursor_of(job) > call->parameter("after")) items.emplace(cursor_of(job), &job);
    }
    call->respond_with_page(items, answers);
  });
}

void show_job(const CallPtr& call) {
  find_job(call, [call](const auto&, api::Job job) {
    const bool more = page_waiting(job, {.limit = waiting_wanted(*call)});
    call->parts.watch.add_outlook(job);
    json::object body = to_json(job);
    if (more) body["next"] = job.waiting().rbegin()->vm();
    call->respond(200, body);
  });
}

void show_job_history(const CallPtr& call) {
  json::array items;
  for (const JobHistory::Sample& sample : call->parts.watch.history().of(call->id)) {
    items.push_back({{"time", sample.time},
                     {"bytes_done", sample.bytes_done},
                     {"stall_s", sample.stall_s},
                     {"paused", sample.paused}});
  }
  call->respond(200, {{"items", std::move(items)}});
}

void show_job_time(const CallPtr& call) {
  Question question;
  question.set_job(call->id);
  question.set_wants_timing(true);
  const auto respond = [call](const std::vector<Answer>& answers, const api::Job& job) {
    std::vector<timing::Part> parts;
    std::set<std::string> left_out(job.cells().begin(), job.cells().end());
    for (const Answer& answer : answers) {
      if (!answer.jobs().empty()) left_out.insert(answer.cell());
      if (!answer.has_timing()) continue;
      left_out.erase(answer.cell());
      parts.push_back(answer.timing());
    }
    timing::Report report = fleet::report_on(job, parts, unix_seconds());
    report.mutable_cells_left_out()->Assign(left_out.begin(), left_out.end());
    call->respond(200, to_json(report));
  };
  call->parts.leaders.ask_all(question, joining(call, respond));
}

void change_job(const CallPtr& call) {
  if (!call->may_change()) return;
  const auto change = parse_job_change(call->request.body);
  if (!change) return call->refuse(400, change.error());
  find_job(call, [=](const std::vector<Answer>& found, const api::Job& job) {
    const auto send = [&](const api::SharedChange& shared) {
      const auto commands = commands_for(*call, found, job, [&](const std::string& cell) {
        api::Command command;
        *command.mutable_change_job() = fleet::change_for(cell, job, shared);
        return command;
      });
      unless_overtaken(call, commands, [=] { change_parts(call, commands); });
    };
    if (const std::vector<api::Job> earlier = parts_in_receipts(found); !earlier.empty()) {
      return send(std::ranges::min(earlier, {}, number_of_changes).last_change());
    }
    if (job.kind() != api::JobRequest::rolling &&
        (change->has_max_hosts_down() || change->has_soak_s() || change->has_patch_deadline_s() ||
         change->has_max_failed_hosts() || change->has_max_hosts_down_per_rack())) {
      return call->refuse(400, "only a rolling job has limits on its hosts and their patches");
    }
    const api::JobRequest& request = job.request();
    const double not_after = change->has_not_after() ? change->not_after() : request.not_after();
    const Result<> window = check_window(
        change->has_not_before() ? change->not_before() : request.not_before(), not_after);
    // To close the window at once is a way to halt a job, even one that has yet to begin.
    if (!window && not_after > unix_seconds() &&
        (change->has_not_before() || change->has_not_after())) {
      return call->refuse(422, window.error());
    }
    std::map<std::string, api::Job> parts;
    for (const Answer& answer : found) {
      if (!answer.jobs().empty()) parts[answer.cell()] = answer.jobs(0);
    }
    // The cells that have yet to be sent their parts would get the limits of the first request.
    if (job.cells_size() > std::ssize(parts) && job.state() != api::Job::cancelling) {
      return call->refuse(409, "job " + call->id + " can't be changed, as " + job.reason());
    }
    if (lacks_a_change(job_parts_in(found))) {
      return call->refuse(503,
                          "the last change of job " + call->id + " has yet to reach all its cells");
    }
    const Result<api::SharedChange> shared = share_change(*change, parts);
    shared ? send(*shared) : call->refuse(422, shared.error());
  });
}

Handler steer(api::Command::CommandCase kind) { return std::bind_front(steer_job, kind); }

}  // namespace ferry::controller
