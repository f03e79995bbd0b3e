// Whether a patch has made a host much slower than it was.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Weighs the host's moves over the time that has passed since the last call.
void measure_speed(Model& model, const Host& host, Duration elapsed);

// A patched host may seem slow only because its source is. So while the roll is held for that, the
// source sends one guest to a host without the patch. If that is as slow, the patched host is
// cleared. If the source has no guest, the patched host sends one instead. Call this before
// measuring the roll's hosts.
void weigh_sources(Model& model, const Job& job);
bool is_under_test(const Job& job, const Host& source);
bool is_due_for_test(const Model& model, const Host& source);  // it has yet to send that guest
// Whether this move is to be given up, since its source has no other guest to send.
bool keeps_guest_from_test(const Model& model, const Migration& migration);

inline bool is_slow_source(const Host& host) { return host.watch.slow_send_rate > 0; }
// Whether slow firmware could not have shown on this patched host, since its guests came from such
// sources, or while no leader watched. It must then get as many pages again, unless it proves
// quick.
bool is_speed_hidden(const Job& job, const Host& host);
bool can_show_speed_of(const Host& host, const Host& peer);
void note_timing(Model& model, const EndedMove& move);  // which has completed
// Whether its soak may not end yet, for that or for want of a yardstick.
bool awaits_speed_test(const Job& job, const Host& host);

// A canary whose speed before its patch is unknown is compared with a *yardstick*: a move of its
// roll between two unpatched hosts, one of which is of its kind. This is how large a guest should
// be, to be timed at a rate that would make the canary slow; 0 if the host needs no yardstick.
uint64_t pages_for_yardstick(const Job& job, const Host& host);
bool is_yardstick(const Job& job, const Host& canary, const Host& source, const Host& destination);
void take_as_yardstick(Model& model, const EndedMove& move);  // which has completed

}  // namespace ferry::fleet
