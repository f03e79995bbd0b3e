// How a patched host stops being unproven. Short of failing or being skipped, it must be well for
// the soak time, and its stage then records what that showed:
//
// - It is proven if running guests were on it for that long.
// - If none can go there, but its kind may yet be tried with one, it gives way to the next host.
// - If none can go to any such host, it has soaked empty, which counts for its own cell alone.
//
// A new leader counts the time from nothing, so an election only makes a soak longer.
#pragma once

#include <span>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Whether the roll can't widen until this host has soaked.
bool is_on_trial(const Job& job, const Host& host);
// Whether the roll gave it the patch, and then had no guest to try it with.
bool has_given_way(const Job& job, const Host& host);

// Call it whenever a soaking host is found well.
void soak(Model& model, const Job& job, const Host& host);

// Sends guests to the hosts on trial, and finds those that can get none. `index` is the job's in
// the layout, and `hosts` are the layout's.
void load_trial_hosts(Model& model, const Job& job, Layout& layout, Index index,
                      std::span<const Host* const> hosts);
// Likewise for a canary's yardstick (speed.h). Returns whether one is under way, or planned.
bool find_yardstick(const Model& model, const Job& job, const Host& host, Layout& layout,
                    Index index, std::span<const Host* const> hosts);

}  // namespace ferry::fleet
