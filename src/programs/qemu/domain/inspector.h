#pragma once

// Adds to a census what the checks of enrolments and moves say of its domains, and which storage
// they use. It changes no domain. Storage may hang, so the work is done on another thread, and a
// census has the last results, which are a few seconds old.

#include <future>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "programs/qemu/checks/host_cpu.h"
#include "programs/qemu/checks/storage.h"
#include "programs/qemu/links/host_settings.h"

namespace ferry::qemu {

class Inspector {
 public:
  struct Subject {
    unsigned id = 0;  // libvirt's, which differs for each start
    bool is_under_ferry = false;
    std::vector<std::string> disks;
  };
  using Subjects = std::map<std::string, Subject>;  // the active domains, by libvirt's names

  struct Verdict {
    unsigned id = 0;
    std::vector<uint64_t> storage;
    std::optional<wire::Census::Inspection> inspection;
    std::optional<HostCpu> host_cpu;  // kept, since libvirt is slow to tell it
  };
  struct Verdicts {
    Storage storage;
    std::map<std::string, Verdict> domains;
  };

  explicit Inspector(HostSettings host) : host_(std::move(host)) {}

  // Call it last: it adds only as much as fits in a packet.
  void add_to(wire::Census& census, const Subjects& subjects);

 private:
  void refresh(const Subjects& subjects);

  const HostSettings host_;
  Verdicts last_;
  std::future<Verdicts> next_;
  Time due_at_;
};

}  // namespace ferry::qemu
