#pragma once

#include "programs/cli/commands/command.h"

namespace ferry::cli {

// Each adds a family of commands to the program.
void add_status_command(Command& program);
void add_host_commands(Command& program);
void add_vm_commands(Command& program);
void add_enrol_commands(Command& program);
void add_readiness_command(Command& program);
void add_release_command(Command& program);
void add_migration_commands(Command& program);
void add_job_commands(Command& program);
void add_job_report_command(Command& jobs);
void add_submit_commands(Command& program);
void add_events_command(Command& program);
void add_doctor_command(Command& program);
void add_plan_commands(Command& program);
void add_key_commands(Command& program);
void add_complete_command(Command& program);

// A silent host's guest may yet turn out to have started, or not.
bool has_left_creation(const Json& vm);

// Shows a job's progress until it ends. Succeeds only if it completed and lost no guest.
Exit watch_job(Client& client, const std::string& id);

}  // namespace ferry::cli
