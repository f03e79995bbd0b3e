#pragma once

#include <functional>

#include "base/log.h"
#include "core/host/guest.h"
#include "wire/disks.h"

namespace ferry::host {

// The interface through which a Host acts on the outside world. ferry-agent implements it for a
// real host; the simulator and the hollow hosts implement models. No call to a Machine, a Guest or
// a Migration may re-enter the Host, except for Host::report_soon().
class Machine {
 public:
  enum class Level { kInfo, kWarning, kError };

  virtual ~Machine() = default;

  virtual Time now() const = 0;
  // Runs the task on the Host's thread, unless the Host is gone by then. Thread-safe.
  virtual void after(Duration delay, std::function<void()> task) = 0;
  // Never zero, and unpredictable, because secrets are built from these.
  virtual uint64_t random_name() = 0;
  // Sends the report to the leader, if there is one.
  virtual void publish(wire::Report report) = 0;
  // Whether this host's moves have so little of its link that reports would take much of that.
  virtual bool is_link_starved() const { return false; }
  virtual void note(Level level, std::string_view event, const LogFields& fields) = 0;

  // The saved state survives an agent's restart, but not a reboot. Returns false on failure.
  virtual bool save_state(const wire::Report& state) = 0;
  // Keeps stays_closed, closed_* and the cell for the next boot.
  virtual void save_closed(const wire::Report& state) = 0;
  // Keeps closed_at for the next boot, even of a host that was never called safe.
  virtual void save_closed_at(uint64_t /*closed_at*/) {}
  // Those two and save_past() may take long, and try again if they fail. Each step calls
  // Host::on_written().
  struct Backlog {
    bool is_writing = false;
    bool lacks_mark = false;  // the host is closed, but might boot open
    std::string trouble;      // why, if it is more than a moment's wait
  };
  virtual Backlog backlog() const { return {}; }
  // Saved outcomes normally survive a reboot, but the disk may come back old or empty.
  virtual void save_outcome(const wire::Outcome& outcome) = 0;
  virtual void erase_outcome(const std::string& id) = 0;
  // Likewise. The next agent gives it to Host::recall(). Only an urgent one is waited for, briefly.
  virtual void save_past(const wire::Past&, bool /*is_urgent*/) {}

  // The size of every image on the host, from reserve() or its adoption until the kernel has freed
  // it, which can be minutes after its guest is gone. Zero if freeing takes no time.
  virtual uint64_t pages_held() const { return 0; }
  virtual Nodes read_nodes() const { return {}; }
  // Neither waits for a disk. A mark is replaced later, or not at all, and only if it is still
  // `old`.
  virtual wire::PoolsView view_pools() const { return {}; }
  virtual void replace_mark(const wire::DiskMark& /*old*/, wire::DiskMark::State /*state*/) {}
  virtual std::string why_no_model_guests() const { return ""; }
  // Whether domains may run here, even if the host is not set up for real VMs.
  virtual bool may_have_other_vms() const { return false; }
  // Lists libvirt's active domains, and every other VM. The answer comes later, or never.
  virtual void list_domains(const std::function<void(const wire::Census&)>& /*on_answer*/) {}
  // Names some work of another program's that a reboot would cut short. Empty if there is none.
  virtual std::string reboot_hold() const { return ""; }
  // Whether a guest's process has been killed, but has yet to end. The end calls report_soon().
  virtual bool has_dying_guests() const { return false; }
  // Makes an empty image and a blank control block, without starting a process.
  virtual Result<GuestPtr> reserve(const wire::VmSpec& spec, Generation generation) = 0;
  // Allocates only a control block. A host that can't take a guest needs one to record its refusal
  // until the source has heard it.
  virtual Result<GuestPtr> make_stand_in(const wire::VmSpec& spec, Generation generation) = 0;
};

}  // namespace ferry::host
