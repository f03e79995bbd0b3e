#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "programs/qemu/links/qmp.h"

namespace ferry::qemu {

struct RamBlock {
  std::string name;
  uint64_t bytes = 0;
  uint64_t address = 0;  // in QEMU's process; zero before version 8.0, which does not tell it
};

// The VM's RAM, and each ROM, firmware and device's memory. Nothing if QEMU does not answer.
std::vector<RamBlock> list_ram_blocks(Qmp& qemu);

// What an offer says beyond libvirt's XML. With it a destination refuses, before the VM stops, what
// its QEMU would otherwise find out only from the VM's state.
struct SourceFacts {
  // Asks a QEMU that is not frozen.
  static SourceFacts gather(Qmp& qemu);
  // An offer that has none gives no facts, and so nothing to refuse.
  static SourceFacts parse(const std::string& text);
  std::string text() const;

  // Fails, naming each difference, unless the state would fit a QEMU that has the facts `here`.
  Result<> check_against(const SourceFacts& here) const;

  Duration gathered_at{};                  // Unix time, by that host's clock
  std::map<std::string, uint64_t> blocks;  // the bytes of each ROM, firmware and device's memory
  std::map<std::string, uint64_t> disks;   // likewise, by the name of its device
  std::map<std::string, uint64_t> cpu;     // what CPUID says, if the VM has its host's own CPU
};

}  // namespace ferry::qemu
