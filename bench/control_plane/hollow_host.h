#pragma once

#include <array>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>

#include "core/host/host.h"
#include "io/net/controller_link.h"

namespace ferry::bench {

class HollowHost;
class HollowMigration;

// What the hosts of one cell share. They all live on its loop.
struct HollowCell {
  net::EventLoop& loop;
  std::vector<std::string> controllers;
  Duration transfer_time;  // on average, between hosts whose links have no speed
  Duration patch_time;
  double share_of_pairs_cut = 0;
  std::map<std::string, HollowHost*> hosts;
  std::mt19937_64 random{std::random_device{}()};
  // Real hosts shake hands at the same time, each on its own processor.
  std::array<net::EventLoop, 6> link_loops;
  std::set<HollowMigration*> streams;    // the sources of the moves that have begun to send
  std::set<std::string> touched_guests;  // those that a move has been ordered for
  uint64_t migrations_finished = 0;
  uint64_t migrations_aborted = 0;
  uint64_t streams_flapped = 0;
  uint64_t patches = 0;
  uint64_t bad_patches = 0;
  uint64_t guests_killed = 0;
};

// The agent's own Host and its own link to the controllers, on a machine that has no disk, no
// processes and no guest memory.
class HollowHost final : public host::Machine {
 public:
  // `description` also lists the guests that it starts with, and may have a hypervisor and a
  // census, which never change.
  HollowHost(HollowCell& cell, std::unique_ptr<net::Credentials> credentials,
             wire::Report description);

  // Reboots into the next patch level, if that is safe.
  void patch();

  // Cuts it off from the controllers and from all other hosts.
  void cut_off(Duration time);
  // Its guests die once it has the patch.
  void spoil_firmware() { has_bad_firmware_ = true; }
  // Kills a guest that no move has touched, if it has one and lacks the patch.
  bool kill_untouched_guest();
  // Its link then carries that much less than it claims.
  void slow_down(double times) { slowdown_ = times; }

  Time cut_until() const { return cut_until_; }
  double bytes_per_s() const { return description_.link_mbit() * 1e6 / 8 / slowdown_; }

  HollowCell& cell() { return cell_; }
  // Null during a reboot.
  host::Host* host() { return host_ ? &*host_ : nullptr; }

  Time now() const override { return std::chrono::steady_clock::now(); }
  void after(Duration delay, std::function<void()> task) override;

 private:
  uint64_t random_name() override { return cell_.random() | 1; }
  void publish(wire::Report report) override {
    if (link_) link_->report(std::move(report));
  }
  void note(Level, std::string_view, const LogFields&) override {}
  bool save_state(const wire::Report&) override { return true; }
  void save_closed(const wire::Report& state) override {
    description_.set_stays_closed(state.stays_closed());
  }
  void save_outcome(const wire::Outcome&) override {}
  void erase_outcome(const std::string&) override {}
  bool may_have_other_vms() const override { return description_.has_census(); }
  void list_domains(const std::function<void(const wire::Census&)>& on_answer) override {
    after(0s, [this, on_answer] { on_answer(description_.census()); });
  }
  Result<host::GuestPtr> reserve(const wire::VmSpec& spec, Generation generation) override;
  Result<host::GuestPtr> make_stand_in(const wire::VmSpec& spec, Generation generation) override;

  void boot();
  void connect();
  void tick();
  bool kill_guest(const std::function<bool(const host::Guest&)>& may_die);

  HollowCell& cell_;
  const std::unique_ptr<net::Credentials> credentials_;
  wire::Report description_;
  uint64_t reboots_ = 0;
  double slowdown_ = 1;
  bool has_bad_firmware_ = false;
  Time cut_until_;
  std::optional<host::Host> host_;
  std::unique_ptr<net::ControllerLink> link_;
  net::Timer tick_timer_{cell_.loop};
  net::Timer heal_timer_{cell_.loop};
};

}  // namespace ferry::bench
