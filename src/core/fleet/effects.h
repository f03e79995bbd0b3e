#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "core/fleet/api.pb.h"
#include "core/fleet/records.pb.h"
#include "wire/control.pb.h"

namespace ferry::fleet {

using CommandId = Id<struct CommandTag, uint64_t>;  // the caller's, to match a reply

struct Write {
  std::string key;                        // relative to the cell
  std::optional<records::Record> record;  // none: erase the key
};

// Hand it back unchanged with the answer, so that the answer is about one boot of the host.
struct Probe {
  HostId host;
  Time last_heard;
};

enum class Power { kUnknown, kOn, kOff };

// The host is safe to reboot: run the operator's patch command, if there is one. A new leader asks
// again for every host whose result it has not seen, so the caller must keep runs from overlapping.
struct Patch {
  HostId host;
  Incarnation incarnation;
  JobId job;
  enum class Step {
    kPatch,
    kCheckHealth,  // the host is back from its patch: run the health command instead
  };
  Step step = Step::kPatch;
  uint32_t attempt = 0;  // the same for every leader, until the host fails
  std::string level;     // that its job names, if any
};

// A job is left with this guest or unknown domain, which can't move, and whose policy asks for the
// operator's command.
struct UnmovableGuest {
  std::string name;
  std::string uid;  // empty for an unknown domain
  HostId host;
  JobId job;
  std::string reason;
  std::string policy;
  std::string domain_uuid;  // libvirt's, if its host lists one
  std::string destination;  // a host with room for it, if there is one and it may be moved
};

// The line by which a run of the patch command says that its host needs no further reboot.
constexpr std::string_view kNoRebootIsPending = "ferry: no reboot is pending";

struct Approval {
  MigrationId migration;
  std::string domain;  // as its source offers it, if it is a real VM
};

// All but `writes` depend only on what is already recorded, and may be acted on at once.
struct Effects {
  // Apply in order, guarded by the term, in as many transactions as it takes, and then call
  // handle_written(). No more come until then. If they can't be applied, drop the Cell.
  std::vector<Write> writes;
  // The events that wait for those writes, to be stored with them. They come again in `events`,
  // with the same nonces, once the writes are confirmed.
  std::vector<api::Event> events_to_store;
  // The moves that those writes drop from the list, with no end on record and so no event.
  std::vector<api::Migration> dropped_moves;

  std::vector<std::pair<HostId, wire::Orders>> orders;  // may be dropped; they are repeated
  std::vector<std::pair<CommandId, api::Reply>> replies;
  std::vector<Probe> probes;
  std::vector<Patch> patches;
  // Runs of the patch command that hosts remember, and the store may not, each with its owner.
  // Their hosts must be among those of the next Cell::set_patch_locks().
  std::vector<std::pair<HostId, std::string>> forgotten_runs;
  // Run the operator's command for each move, which waits for Cell::handle_approval().
  std::vector<Approval> approvals;
  std::vector<UnmovableGuest> unmovable_guests;
  std::vector<api::Event> events;

  // Set if a host has obeyed another leader in this term. Drop the Cell, and lead again only in a
  // higher term.
  std::optional<Term> superseded_by;
};

}  // namespace ferry::fleet
