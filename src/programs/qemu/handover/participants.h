#pragma once

#include <optional>

#include "programs/qemu/domain/domain.h"
#include "programs/qemu/handover/handover.h"
#include "programs/qemu/links/qmp.h"
#include "programs/qemu/local/disk_rounds.h"

namespace ferry::qemu {

constexpr const char* kResizedSinceOffer = "a disk's size has changed since the move was offered";

// What the participants need of a driver. All of it must outlive them.
struct DriversParts {
  Domain& domain;
  Qmp& monitor;
  const OpenedFiles& opened;
  DiskRounds& rounds;
  std::function<pid_t()> qemu;
  // The domain's XML, if QEMU may have given its disks up and has yet to take them back.
  std::function<std::optional<std::string>()> xml_while_without_disks;
  // The reason to give for a monitor that has failed with this one.
  std::function<std::string(const std::string& error)> explain;
  const char* if_resized = kResizedSinceOffer;  // a stop's refusal
  bool inherits_handover = false;               // from a process that has ended
  std::function<Result<>()> check_flash;        // only for a destination
};

// The definition, UEFI variables, TPM, disks, host's cache, bitmaps and local disks, in this order.
// A driver may add more.
Participants list_participants(const DriversParts& parts);

}  // namespace ferry::qemu
