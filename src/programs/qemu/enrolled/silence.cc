#include "programs/qemu/enrolled/silence.h"

#include <utility>

#include "programs/qemu/links/driver.h"

namespace ferry::qemu::enrolled {
namespace {

constexpr Duration kInterval = 1s;
constexpr Duration kPatience = 10s;

}  // namespace

Silence::Silence(Finder find_domain) {
  std::thread([this, find = std::move(find_domain)] { watch(find); }).detach();
}

void Silence::watch(const Finder& find_domain) {
  while (true) {
    std::this_thread::sleep_for(kInterval);
    const Time asked_at = now();
    if (since_.load() > asked_at - kHungAfter) continue;
    const Result<libvirt::Handle> domain = find_domain();
    virDomainControlInfo control{};
    if (domain && ::virDomainGetControlInfo(domain->get(), &control, 0) == 0 &&
        control.state == VIR_DOMAIN_CONTROL_OCCUPIED &&
        std::cmp_greater_equal(control.stateTime, kHungAfter / 1ms)) {
      seen_hung_at_ = asked_at;
    }
  }
}

void Silence::tell(wire::GuestStatus& status) const {
  const Time since = since_;
  status.set_hung(seen_hung_at_.load() > since);
  if (since < now() - kPatience) status.set_unmovable("libvirt or its QEMU does not answer");
}

}  // namespace ferry::qemu::enrolled
