#include "agent/host_state.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/files.h"
#include "wire/roster.h"

namespace ferry::agent {

Result<HostState> HostState::open(Runtime& runtime) {
  const Options& options = runtime.options;
  std::error_code error;
  std::filesystem::create_directories(options.run_dir / "guests", error);
  if (error) return fail("can't make " + options.run_dir.string() + ": " + error.message());
  Fd lock(::open((options.run_dir / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock) return fail_with_errno("can't use " + options.run_dir.string());
  // An agent that was just killed may still be on its way out.
  const Time give_up_at = net::now() + 2s;
  while (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (net::now() > give_up_at) return fail("another agent is using " + options.run_dir.string());
    std::this_thread::sleep_for(10ms);
  }

  HostState host(runtime, std::move(lock));
  const auto path = options.run_dir / "host";
  wire::Report& state = host.state_;
  const bool rebooted = !std::filesystem::exists(path, error);
  if (rebooted) {
    state.set_incarnation(random_name());
  } else if (!state.ParseFromString(read_file(path).value_or("")) || state.incarnation() == 0) {
    // A new incarnation would tell the fleet that our guests are dead.
    return fail("can't read " + path.string());
  }
  state.set_host(runtime.name.value);
  state.set_rack(options.rack);
  if (state.cell() != options.cell) state.clear_roster();
  state.set_cell(options.cell);
  state.set_address(options.listen);
  state.set_orders_sequence(0);
  state.set_memory_pages(options.memory_mib * kMiB / kPageBytes);
  state.set_link_mbit(options.link_mbit);
  state.set_rack_uplink_mbit(options.rack_uplink_mbit);
  const std::string level = read_file(options.patch_level_file).value_or("");
  state.set_patch_level(migration::printable(level.substr(0, level.find('\n'))));
  // After a mere restart nothing needs recording, so a full disk strands no guest.
  if (rebooted && !runtime.save(path, state)) return fail("can't write " + path.string());
  return host;
}

// Nothing is believed, or said, until it is recorded.
bool HostState::change(const std::function<void(wire::Report&)>& edit) {
  wire::Report next = state_;
  edit(next);
  if (!runtime_.save(runtime_.options.run_dir / "host", next)) return false;
  state_ = std::move(next);
  return true;
}

Result<> HostState::admit(const wire::Orders& orders) {
  if (orders.incarnation() != state_.incarnation()) return fail("for another incarnation");
  if (orders.term() < state_.highest_term()) return fail("from an old leader");
  const auto new_term = [&](wire::Report& state) {
    state.set_highest_term(orders.term());
    state.set_orders_sequence(0);
  };
  if (orders.term() > state_.highest_term() && !change(new_term)) {
    return fail("can't record the term");
  }
  if (orders.sequence() < state_.orders_sequence()) return fail("overtaken by later orders");
  state_.set_orders_sequence(orders.sequence());
  known_to_leader_ = orders.roster().size();
  if (extends(orders.roster(), state_.roster())) {
    change([&](wire::Report& state) { *state.mutable_roster() = orders.roster(); });
  }
  return {};
}

wire::Report HostState::report() const {
  wire::Report report = state_;
  *report.mutable_roster() = for_peer(state_.roster(), known_to_leader_);
  return report;
}

void HostState::set_service(wire::Orders::Service service) {
  if (service == wire::Orders::UNCHANGED) return;
  draining_ = service == wire::Orders::DRAINING;
  const bool cordoned = service != wire::Orders::IN_SERVICE;
  if (cordoned == state_.cordoned()) return;
  change([&](wire::Report& state) {
    state.set_cordoned(cordoned);
    state.set_safe_to_reboot(false);
  });
}

void HostState::note_empty() {
  if (!draining_ || !state_.cordoned() || state_.safe_to_reboot()) return;
  if (change([](wire::Report& state) { state.set_safe_to_reboot(true); })) {
    log_info("safe_to_reboot");
  }
}

}  // namespace ferry::agent
