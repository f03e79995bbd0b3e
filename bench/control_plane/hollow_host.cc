#include "hollow_host.h"

#include "hollow_guest.h"

namespace ferry::bench {

HollowHost::HollowHost(HollowCell& cell, std::unique_ptr<net::Credentials> credentials,
                       wire::Report description)
    : cell_(cell), credentials_(std::move(credentials)), description_(std::move(description)) {
  cell_.hosts[description_.host()] = this;
  boot();
  for (const wire::GuestReport& guest : description_.guests()) {
    host_->adopt(*reserve(guest.spec(), Generation(guest.generation())), {});
  }
}

void HollowHost::boot() {
  host_.emplace(*this, *host::State::open(*this, description_, {}), std::vector<wire::Outcome>());
  if (description_.has_hypervisor()) host_->set_hypervisor(description_.hypervisor());
  if (now() >= cut_until_) connect();
  host_->tick();
  tick_timer_.after(net::jittered(host::kTickInterval),
                    [this] { tick_timer_.every(host::kTickInterval, [this] { tick(); }); });
}

void HollowHost::connect() {
  net::EventLoop& link_loop = cell_.link_loops[cell_.random() % cell_.link_loops.size()];
  link_ = std::make_unique<net::ControllerLink>(
      link_loop, *credentials_, cell_.controllers, [this](wire::Orders orders) {
        cell_.loop.post([this, orders = std::move(orders)] {
          if (host_) host_->on_leaders_orders(orders);
        });
      });
}

void HollowHost::tick() {
  host_->tick();
  if (has_bad_firmware_ && reboots_ > 0) kill_guest([](const host::Guest&) { return true; });
}

void HollowHost::cut_off(Duration time) {
  cut_until_ = std::max(cut_until_, now() + time);
  link_ = nullptr;
  for (HollowMigration* stream : cell_.streams) {
    const wire::MigrationSpec& spec = stream->spec();
    if (spec.source() == description_.host() || spec.destination() == description_.host()) {
      stream->pause_until(cut_until_);
    }
  }
  heal_timer_.after(cut_until_ - now(), [this] {
    cut_until_ = {};
    if (!host_ || link_) return;
    connect();
    host_->report_soon();
  });
}

bool HollowHost::kill_guest(const std::function<bool(const host::Guest&)>& may_die) {
  for (const auto& [key, guest] : host_->guests()) {
    if (!guest->is_at_rest() || guest->inbound() || !may_die(*guest)) continue;
    ++cell_.guests_killed;
    host_->on_exit(host::GuestPtr(guest), "it crashed");
    return true;
  }
  return false;
}

bool HollowHost::kill_untouched_guest() {
  // A move may be on its way to a host that is cordoned.
  if (reboots_ > 0 || host_->report().cordoned()) return false;
  return kill_guest(
      [&](const host::Guest& guest) { return !cell_.touched_guests.contains(guest.spec().vm()); });
}

void HollowHost::patch() {
  if (!host_ || !host_->report().safe_to_reboot()) return;
  link_ = nullptr;
  host_.reset();
  ++reboots_;
  ++cell_.patches;
  cell_.bad_patches += has_bad_firmware_;
  description_.set_patch_level(description_.patch_level() + "+");
  tick_timer_.after(cell_.patch_time, [this] { boot(); });
}

void HollowHost::after(Duration delay, std::function<void()> task) {
  const auto timer = std::make_shared<net::Timer>(cell_.loop);
  timer->after(delay, [this, timer, reboots = reboots_, task = std::move(task)] {
    if (reboots == reboots_) task();
  });
}

Result<host::GuestPtr> HollowHost::reserve(const wire::VmSpec& spec, Generation generation) {
  return std::make_shared<HollowGuest>(*this, spec, generation);
}

Result<host::GuestPtr> HollowHost::make_stand_in(const wire::VmSpec& spec, Generation generation) {
  return reserve(spec, generation);
}

}  // namespace ferry::bench
