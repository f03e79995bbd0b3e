// What a hollow host tells of a libvirt that it does not have.
#pragma once

#include "wire/control.pb.h"

namespace ferry::bench {

// It has one shared folder and one local one.
void give_libvirt(wire::Report& host);

// The last digit of the number decides. 0 is refused, 1 has a disk in the local folder, 2 needs a
// bridge that no host has, and the rest could move.
void add_domain(wire::Report& host, uint64_t number);

}  // namespace ferry::bench
