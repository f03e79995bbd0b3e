// Which hosts can run which guests. A cell has thousands of each, but only a few kinds of host, so
// a guest is checked once against each kind.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/fleet/planner/layout.h"
#include "wire/control.pb.h"

namespace ferry::fleet {

// Equal for hosts that can run the same guests.
uint64_t digest_of(const wire::Report& host);
Result<> can_run(const wire::Report& host, const wire::VmSpec& spec);

// Why each kind of host, by its digest, can't run one guest; empty if it can. A guest's machine
// seldom changes, so this is kept from one plan to the next.
using Objections = std::vector<std::pair<uint64_t, std::string>>;
bool objects(const Objections& known, uint64_t digest);

// The kinds of host in one plan. The reports must outlive it.
class HostKinds {
 public:
  // Returns the host's kind.
  Index add(const wire::Report& host, uint64_t digest, bool takes_guests);
  size_t size() const { return kinds_.size(); }

  // Brings `known` up to date, so that it has one entry for each kind, in order.
  std::vector<Index> unfit_for(const wire::VmSpec& spec, Objections& known) const;
  // "r0h1 and 3 more: REASON; r2h0: REASON", of the hosts that take guests.
  std::string explain(const Objections& known) const;

 private:
  struct Kind {
    uint64_t digest;
    const wire::Report* example;
    uint32_t open_hosts = 0;
  };

  std::vector<Kind> kinds_;
  bool all_run_models_ = true;
};

// Why the host can't see every write of this guest, as a hybrid move must; empty if it can.
std::string why_not_hybrid(const wire::Report& host, const wire::VmSpec& spec);

// Why a guest can't leave its host in the mode that is named, wherever it might go; empty if it
// can.
std::string why_unmovable(const wire::Report& host, const wire::VmSpec& spec,
                          std::optional<wire::Mode> mode);

// For people: "QEMU 7.2.19 with KVM", or why the host runs no real VM.
std::string describe(const wire::Hypervisor& hypervisor);

}  // namespace ferry::fleet
