#pragma once

#include <functional>

#include "base/log.h"
#include "core/host/guest.h"

namespace ferry::host {

// All that a Host has done for it. ferry-agent has a real machine; the simulator and the light
// hosts have models. No call here, or to a Guest or a Migration, re-enters the Host, except for
// Host::report_soon().
class Machine {
 public:
  enum class Level { kInfo, kWarning, kError };

  virtual ~Machine() = default;

  virtual Time now() const = 0;
  // Runs the task on the Host's thread, unless the Host is gone by then. Thread-safe.
  virtual void after(Duration delay, std::function<void()> task) = 0;
  // Never zero, and not to be guessed: secrets are made of these.
  virtual uint64_t random_name() = 0;
  // To the leader, if there is one.
  virtual void publish(wire::Report report) = 0;
  virtual void note(Level level, std::string_view event, const LogFields& fields) = 0;

  // Outlasts the agent, but not the boot. False if it could not be saved.
  virtual bool save_state(const wire::Report& state) = 0;
  // These outlast a boot, on a disk that may come back old or empty.
  virtual void save_outcome(const wire::Outcome& outcome) = 0;
  virtual void erase_outcome(const std::string& id) = 0;

  // Memory and a blank control block, with no process yet.
  virtual Result<GuestPtr> reserve(const wire::VmSpec& spec, Generation generation) = 0;
  // Only a control block, through which a source can be told that there is no room.
  virtual Result<GuestPtr> make_stand_in(const wire::VmSpec& spec, Generation generation) = 0;
};

}  // namespace ferry::host
