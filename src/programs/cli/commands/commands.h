#pragma once

#include "programs/cli/client/client.h"
#include "programs/cli/commands/command.h"

namespace ferry::cli {

// Each adds a family of commands to the program. `client` must outlive it.
void add_status_command(CLI::App& program, Client& client);
void add_host_commands(CLI::App& program, Client& client);
void add_vm_commands(CLI::App& program, Client& client);
void add_migration_commands(CLI::App& program, Client& client);
void add_job_commands(CLI::App& program, Client& client);
void add_submit_commands(CLI::App& program, Client& client);
void add_events_command(CLI::App& program, Client& client);
void add_doctor_command(CLI::App& program, Client& client);
void add_inventory_command(CLI::App& program, Client& client);
void add_plan_command(CLI::App& program, Client& client);
void add_init_command(CLI::App& program);
void add_key_commands(CLI::App& program);
void add_complete_command(CLI::App& program, Client& client);

// A kind of thing that the API lists and shows.
struct Collection {
  std::string name;  // in the singular: "host"
  std::string description;
  std::vector<std::string> filters;  // query parameters, which become flags
  Row heading;
  std::function<Row(const Json&)> row;
  std::function<std::string(const Json&)> show;
};

// Adds `ferry hosts`, `ferry hosts list` and `ferry hosts show ID`, in the singular as well.
CLI::App& add_collection(CLI::App& program, Client& client, const Collection& collection);

void add_timeout_flag(CLI::App& command, Client& client);

}  // namespace ferry::cli
