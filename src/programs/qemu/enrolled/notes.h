#pragma once

#include <optional>

#include "base/units.h"
#include "io/memory/foreign_ram.h"
#include "programs/guest/server.h"
#include "programs/qemu/writes/migration_settings.h"

namespace ferry::qemu::enrolled {

// How far a handover has got. Each is noted before its first step, so a later process knows the
// most that it may have to undo.
//
//     kFree ──▶ kGuarded ──▶ kStopped        and from both, by a Run or a failed Stop, kFree
enum class Stage : uint32_t {
  kFree,     // the domain is libvirt's to change, pause and resume
  kGuarded,  // it is pinned, shown asleep and locked, but Ferry has not stopped it
  kStopped,  // Ferry has stopped it, QEMU has given its disks up, and it is held and frozen
};

// All that a ferry-qemu leaves to the one that replaces it. It follows the layout in the image.
struct Notes {
  Stage stage = Stage::kFree;
  uint32_t reboots = 0;
  Time powers_off_by;           // if it heeds its power button
  uint64_t enrolled_at_ns = 0;  // Unix time
  bool owners_stay = false;
  uint64_t covers = 0;  // the most that its disks may have: see disk_covers.h
  // The rest is zeros if an earlier version of Ferry has written the notes.
  LogKind log_kind = LogKind::kUnknown;
  bool has_loan = false;  // QEMU may have the settings of a log, in place of its own
  MigrationSettings own_settings;

  // Nothing until the domain has been enrolled.
  static std::optional<Notes> read(int image_fd = guest::kImageFd);
  // The first call needs room, and must give the layout.
  Result<> write(const memory::ForeignLayout* layout = nullptr) const;
};

// The domain's Description at its last handover, which comes after the notes. A libvirtd that
// starts in a handover does not find the definition's file.
Result<> note_description(const std::string& text);
std::string read_noted_description();

}  // namespace ferry::qemu::enrolled
