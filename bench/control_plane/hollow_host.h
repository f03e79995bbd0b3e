#pragma once

#include <array>
#include <map>
#include <memory>
#include <random>
#include <string>

#include "core/host/host.h"
#include "io/net/controller_link.h"

namespace ferry::bench {

class HollowHost;

// What the hosts of one cell share. They all live on its loop.
struct HollowCell {
  net::EventLoop& loop;
  std::vector<std::string> controllers;
  Duration transfer_time;  // on average, from handover to the last page
  Duration patch_time;
  std::map<std::string, HollowHost*> hosts;
  std::mt19937_64 random{std::random_device{}()};
  // Real hosts shake hands at the same time, each on its own processor.
  std::array<net::EventLoop, 6> link_loops;
  uint64_t migrations_finished = 0;
  uint64_t migrations_in_flight = 0;
};

// The agent's own Host and its own link to the controllers, on a machine that has no disk, no
// processes and no guest memory.
class HollowHost final : public host::Machine {
 public:
  // `description` also lists the guests that it starts with.
  HollowHost(HollowCell& cell, std::unique_ptr<net::Credentials> credentials,
             wire::Report description);

  // Reboots into the next patch level, if that is safe.
  void patch();

  HollowCell& cell() { return cell_; }
  // Null during a reboot.
  host::Host* host() { return host_ ? &*host_ : nullptr; }

  Time now() const override { return std::chrono::steady_clock::now(); }
  void after(Duration delay, std::function<void()> task) override;

 private:
  uint64_t random_name() override { return cell_.random() | 1; }
  void publish(wire::Report report) override { link_->report(std::move(report)); }
  void note(Level, std::string_view, const LogFields&) override {}
  bool save_state(const wire::Report&) override { return true; }
  void save_closed(const wire::Report& state) override {
    description_.set_stays_closed(state.stays_closed());
  }
  void save_outcome(const wire::Outcome&) override {}
  void erase_outcome(const std::string&) override {}
  Result<host::GuestPtr> reserve(const wire::VmSpec& spec, Generation generation) override;
  Result<host::GuestPtr> make_stand_in(const wire::VmSpec& spec, Generation generation) override;

  void boot();

  HollowCell& cell_;
  const std::unique_ptr<net::Credentials> credentials_;
  wire::Report description_;
  uint64_t reboots_ = 0;
  std::optional<host::Host> host_;
  std::unique_ptr<net::ControllerLink> link_;
  net::Timer tick_timer_{cell_.loop};
};

}  // namespace ferry::bench
