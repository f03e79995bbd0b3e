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
  net::EventLoop& link_loop = cell_.link_loops[cell_.random() % cell_.link_loops.size()];
  link_ = std::make_unique<net::ControllerLink>(
      link_loop, *credentials_, cell_.controllers, [this](wire::Orders orders) {
        cell_.loop.post([this, orders = std::move(orders)] {
          if (host_) host_->on_leaders_orders(orders);
        });
      });
  host_->tick();
  tick_timer_.after(net::jittered(host::kTickInterval),
                    [this] { tick_timer_.every(host::kTickInterval, [this] { host_->tick(); }); });
}

void HollowHost::patch() {
  if (!host_ || !host_->report().safe_to_reboot()) return;
  link_ = nullptr;
  host_.reset();
  ++reboots_;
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
