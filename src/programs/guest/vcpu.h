#pragma once

#include <cstdint>

#include "programs/guest/memory.h"
#include "programs/guest/page_tables.h"
#include "programs/guest/record.h"
#include "programs/guest/run_gate.h"
#include "programs/guest/state.h"

namespace ferry::guest {

// The body of a vCPU's thread. `state` must be loaded before the gate first opens, and is touched
// only inside it. Returns only if the workload is idle.
void run_vcpu(uint32_t vcpu, State& state, RunGate& gate, const Memory& memory,
              const PageTables& page_tables, const Record& record);

}  // namespace ferry::guest
