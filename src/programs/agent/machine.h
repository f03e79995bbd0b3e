#pragma once

#include "core/host/host.h"
#include "programs/agent/disk.h"
#include "programs/agent/hold_socket.h"
#include "wire/link.pb.h"

namespace ferry::agent {

// Gives host::Host, which does no I/O, the real clock, log, folders and memory. Use it on the
// host's thread only.
class Machine final : public host::Machine {
 public:
  using Publish = std::function<void(wire::Report)>;

  Machine(Runtime& runtime, Publish publish);

  // Locks the run folder against a second agent, takes over what an earlier one left, and starts
  // reporting. Must come before lanes are accepted.
  Result<> start();

  Runtime& runtime() { return runtime_; }
  host::Host& host() { return *host_; }
  uint64_t incarnation() const { return saved_state_.incarnation(); }
  Migration::Listener migration_listener();
  wire::ConsoleReply read_console(const wire::ConsoleRequest& request);
  std::shared_ptr<memory::GuestMemory> share(std::unique_ptr<memory::GuestMemory> memory);

 private:
  Time now() const override { return net::now(); }
  void after(Duration delay, std::function<void()> task) override;
  uint64_t random_name() override;
  void publish(wire::Report report) override { publish_(std::move(report)); }
  void note(Level level, std::string_view event, const LogFields& fields) override;
  bool save_state(const wire::Report& state) override;
  void save_outcome(const wire::Outcome& outcome) override;
  void erase_outcome(const std::string& id) override;
  Result<host::GuestPtr> reserve(const wire::VmSpec& spec, Generation generation) override;
  Result<host::GuestPtr> make_stand_in(const wire::VmSpec& spec, Generation generation) override;

  Result<> lock_run_folder();
  Result<> check_format();
  Result<host::State> open_state(std::optional<std::string> patch_level,
                                 const std::vector<std::filesystem::path>& live_guests);
  Result<> adopt_guests();
  void tick();
  void restore_own_files();

  Runtime& runtime_;
  const Publish publish_;
  const std::filesystem::path state_file_;
  // Outcomes are saved in the run folder, a tmpfs that can't hang. The copies on the disk are for
  // after a reboot.
  const std::filesystem::path outcome_folder_;
  wire::Report saved_state_;
  Disk disk_;
  Fd lock_;
  std::optional<HoldSocket> holds_;
  std::optional<host::Host> host_;
};

}  // namespace ferry::agent
