#pragma once

#include "fleet/inventory.h"

namespace ferry::fleet {

api::HostState state_of(const Inventory& inventory, const Host& host);
api::Vm::State state_of(const Inventory& inventory, const Vm& vm);
api::Vm::State state_if_alive(const Inventory& inventory, const Vm& vm);

// Lists leave out what is long, which `in_full` and `waiting` ask for.
api::Host view_of(const Inventory& inventory, const Host& host);
api::Vm view_of(const Inventory& inventory, const Vm& vm);
api::Migration view_of(const Inventory& inventory, const Migration& migration,
                       bool in_full = false);
api::Job view_of(const Inventory& inventory, const Job& job, const Query& waiting = {.limit = 0});

bool matches(const Inventory& inventory, const Query& query, const Host& host);
bool matches(const Inventory& inventory, const Query& query, const Vm& vm);
bool matches(const Inventory& inventory, const Query& query, const Migration& migration);
bool matches(const Inventory& inventory, const Query& query, const Job& job);

api::CellStatus status_of(const Inventory& inventory);

}  // namespace ferry::fleet
