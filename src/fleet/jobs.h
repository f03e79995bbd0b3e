// A job's life, and its hosts' way through it.
#pragma once

#include <string>
#include <vector>

#include "fleet/inventory.h"

namespace ferry::fleet {

bool covers(const api::JobRequest& request, const Host& host);

// A job takes in the hosts that it names as they appear, since an emptied store relearns them late.
void join_covering_job(Inventory& inventory, Host& host);
Phase::Phase first_phase(const api::JobRequest& request, const Host& host);

// Whether a job has stopped waiting for a dead host. One being patched is expected to be off.
bool is_written_off(const Inventory& inventory, const Job& job, const Host& host);

// Whether a job's host has still to be emptied.
bool is_to_be_emptied(const Host& host);

// Those that it has yet to start moving.
std::vector<const Vm*> waiting_guests(const Inventory& inventory, const Job& job);

void set_phase(Inventory& inventory, Host& host, Phase::Phase phase);
void return_to_service(Inventory& inventory, Host& host);
void note_reboot(Inventory& inventory, Host& host, const wire::Report& report);
void note_patch(Inventory& inventory, Host& host, const std::string& failure);

void count_move(Inventory& inventory, const Migration& ended);
void count_loss(Inventory& inventory, Vm& vm);
// After a false loss. A job that has ended keeps the figures that it ended with.
void uncount_move(Inventory& inventory, const Migration& reopened);
void uncount_loss(Inventory& inventory, Vm& vm);

void set_state(Inventory& inventory, Job& job, api::Job::State state,
               const std::string& reason = "");

// Takes the job and its hosts as far as they can go.
void advance(Inventory& inventory, Job& job);

}  // namespace ferry::fleet
