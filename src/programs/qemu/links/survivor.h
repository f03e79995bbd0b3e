#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "io/memory/foreign_ram.h"

// What ferry-qemu tells its agent of a QEMU that would outlive it: see started/survival.h.
namespace ferry::qemu {

// In the guest's folder, for as long as that is so. It begins with a Survivor.
constexpr const char* kSurvivorFile = "survivor";
// In place of a guest's XML, this has a new ferry-qemu take that QEMU over.
constexpr const char* kSurvivorsWorkload = "<surviving-qemu/>";

struct Survivor {
  uint64_t pid = 0;
  uint64_t started = 0;  // since an id can be used again

  bool lives() const { return started != 0 && memory::start_time_of(pid) == started; }
};

// As much of that file as the reader knows of.
template <typename Notes>
std::optional<Notes> parse_survivor(std::string_view file) {
  Notes notes;
  // Safe: the notes are plain numbers, and no more than their size is copied.
  if (file.copy(reinterpret_cast<char*>(&notes), sizeof notes) != sizeof notes) return std::nullopt;
  return notes;
}

}  // namespace ferry::qemu
