// Whether a patch has made a host much slower than it was.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Weighs the host's moves over the time that has passed since the last call.
void measure_speed(Model& model, const Host& host, Duration elapsed);

// A patched host may seem slow only because its source is. So while the roll is held for that, the
// source sends one guest to a host without the patch. If that is as slow, the patched host is
// cleared. Call this before measuring the roll's hosts.
void weigh_sources(Model& model, const Job& job);
bool is_under_test(const Job& job, const Host& source);
bool is_due_for_test(const Model& model, const Host& source);  // it has yet to send that guest

inline bool is_slow_source(const Host& host) { return host.watch.slow_send_rate > 0; }
// Whether only such sources have fed this patched host, so that slow firmware could not have shown.
bool is_speed_hidden(const Host& host);

}  // namespace ferry::fleet
