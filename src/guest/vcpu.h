#pragma once

#include <cstdint>

#include "guest/memory.h"
#include "guest/page_tables.h"
#include "guest/record.h"
#include "guest/run_gate.h"
#include "guest/state.h"

namespace ferry::guest {

// The body of a vCPU's thread. `state` must be loaded before the gate first opens, and is touched
// only inside it. Returns only if the workload is idle.
void run_vcpu(uint32_t vcpu, State& state, RunGate& gate, const Memory& memory,
              const PageTables& page_tables, const Record& record);

}  // namespace ferry::guest
