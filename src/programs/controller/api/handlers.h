#pragma once

#include "programs/controller/api/call.h"
#include "wire/features.h"

// They serve the operations of docs/reference/openapi.yaml. The router has checked the token, the
// id in the path and the parameters.
namespace ferry::controller {

using Handler = std::function<void(const CallPtr&)>;

// views.cc
void show_status(const CallPtr& call);
void show_rules(const CallPtr& call);
void list_keys(const CallPtr& call);
void list_readiness(const CallPtr& call);
Handler list(Question::List* (Question::*kind)());

// subjects.cc: the host, guest or migration that the path names.
void show_subject(const CallPtr& call);
Handler order(api::Command::CommandCase kind, int status = 200);

// create_vm.cc
void create_vm(const CallPtr& call);
// The same for a call that may make many. It sends no response, and calls back only later.
void create_in_cell(const CallPtr& call, api::VmRequest request, const std::string& cell,
                    OnAnswer on_answer);

// enrol.cc
void enrol_domains(const CallPtr& call);

// recall_job.cc
// A cell that has been removed answers nothing, but the store keeps its jobs. This gives the job's
// parts in the cells that `answers` lack, or else refuses the call.
void recall_job(const CallPtr& call, const std::string& job, const std::vector<Answer>& answers,
                std::function<void(const std::vector<api::Job>&)> on_parts);

// submit_job.cc
void submit_job(const CallPtr& call);

// jobs.cc
// A leader that lacks the feature would ignore the key. So while any controller lacks it, this
// refuses the call and returns true.
bool refuses_new_key(Call& call, std::string_view key, wire::Feature feature);
// Asks each command's cell only whether it would refuse that as late. The answer is such a refusal,
// or is empty.
void try_fences(const CallPtr& call, std::vector<Question> trials, OnAnswer on_answer);
void list_jobs(const CallPtr& call);
void show_job(const CallPtr& call);
void show_job_history(const CallPtr& call);
void show_job_time(const CallPtr& call);
void change_job(const CallPtr& call);
Handler steer(api::Command::CommandCase kind);

// events.cc
void list_events(const CallPtr& call);
// Tells `then`, on the API's loop, whether this controller now has every event stored so far.
void with_latest_events(const CallPtr& call, Duration patience, std::function<void(bool)> then);

}  // namespace ferry::controller
