// A roll's one health rule. Bad firmware is its likeliest disaster, so every patched host is on
// trial, and the canary is only the first:
//
// - A host is unwell while it shows a symptom (symptoms.h).
// - It is proven once it has been well, and carried guests, for the soak time (soak.h).
// - It fails if it stays unwell, if a guest is lost on it, or at a harm (symptoms.h).
// - One that has failed and is opened again holds the roll while it is unwell, and fails anew if a
//   guest is lost on it.
// - The silence of a whole rack counts for nothing, if unpatched hosts share it (rack_outages.h).
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

struct Misgiving {
  std::string words;             // empty if there is none
  bool is_from_outside = false;  // it is about a host that is not on trial in the roll
};
// Applies the rule to a roll's hosts. Returns what this cell has against the patch.
Misgiving examine_hosts(Model& model, const Job& job);

// Guests that are lost or sick before a job begins are not held against its hosts, unless they
// are sick on its patch.
void excuse_earlier_harm(const Model& model, records::Job& record);
// The guests that have died on a roll's hosts, and that it does not count; empty if there are none.
std::string describe_other_losses(const Model& model, const Job& job);
// Another job takes this host. If it is unwell, or a canary that has yet to pass, the roll halts,
// since it would forget the evidence.
void note_rescue(Model& model, const Job& roll, const Host& host);

// Counts the moves that have ended since the last call for or against their destinations.
void weigh_ended_moves(Model& model);

}  // namespace ferry::fleet
