#pragma once

// A destination must give a VM the very CPU that it has. libvirt's check='full' demands that too,
// but also compares the flags of a CPU's topology. Every QEMU gives a guest the same ones, and only
// newer ones list them, so no VM with several cores could move between the two.

#include <string>

#include "base/result.h"

namespace ferry::qemu {

// The same domain, but libvirt only notes how its CPU differs, where it would have refused it.
std::string without_full_check(const std::string& xml);

// `got` is libvirt's local XML of the domain that was started so. Fails, naming each difference.
Result<> check_same_cpu(const std::string& offered, const std::string& got);

}  // namespace ferry::qemu
