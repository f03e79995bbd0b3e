#pragma once

#include "programs/controller/api/call.h"

// One for each operation of docs/reference/openapi.yaml. The router has checked the token, the id
// in the path and the parameters.
namespace ferry::controller {

// views.cc
void show_status(const CallPtr& call);
void list_hosts(const CallPtr& call);
void list_vms(const CallPtr& call);
void list_migrations(const CallPtr& call);
void show_host(const CallPtr& call);
void show_vm(const CallPtr& call);
void show_migration(const CallPtr& call);

// commands.cc
void cordon_host(const CallPtr& call);
void uncordon_host(const CallPtr& call);
void mark_host_patched(const CallPtr& call);
void retry_host(const CallPtr& call);
void skip_host(const CallPtr& call);
void abort_migration(const CallPtr& call);
void declare_host_dead(const CallPtr& call);
void verify_vm(const CallPtr& call);
void delete_vm(const CallPtr& call);

// console.cc
void show_console(const CallPtr& call);

// create_vm.cc
void create_vm(const CallPtr& call);

// submit_job.cc
void submit_job(const CallPtr& call);

// jobs.cc
void list_jobs(const CallPtr& call);
void show_job(const CallPtr& call);
void show_job_history(const CallPtr& call);
void pause_job(const CallPtr& call);
void resume_job(const CallPtr& call);
void change_job(const CallPtr& call);
void cancel_job(const CallPtr& call);

// events.cc
void list_events(const CallPtr& call);

// Helpers for the handlers above.
std::vector<std::string> states_asked_for(const Call& call);

}  // namespace ferry::controller
