#include "programs/qemu/started/dock.h"

#include <poll.h>
#include <sys/stat.h>

#include <thread>

#include "base/clock.h"
#include "programs/guest/server.h"
#include "programs/qemu/checks/apparmor.h"
#include "programs/qemu/checks/host.h"
#include "programs/qemu/links/rendezvous.h"

namespace ferry::qemu {

Result<Dock> Dock::open(const HostSettings& host, const VmId& domain, std::string uuid) {
  constexpr Duration kTimeForLastCopyToEnd = 4s;
  const Result<uid_t> user = find_qemu_user(host);
  if (!user) return fail(user.error());
  for (const Time give_up_at = now() + kTimeForLastCopyToEnd;; std::this_thread::sleep_for(20ms)) {
    Result<Fd> listener = Process::listen(domain);
    if (listener) return Dock(std::move(*listener), *user, std::move(uuid));
    if (now() > give_up_at) return fail(listener.error());
  }
}

bool Dock::has_caller() const {
  constexpr int kPatienceMs = 20;
  pollfd readable{listener_.get(), POLLIN};
  return ::poll(&readable, 1, kPatienceMs) == 1;
}

Result<bool> Dock::equip(Process& qemu, Start start) const {
  if (!has_caller()) return false;
  Fd emulator(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  const ucred peer = peer_of(emulator.get());
  const AppArmor apparmor;
  if (peer.uid != qemu_user_ || apparmor.is_of_another_domain(peer.pid, uuid_)) return false;
  // QEMU's user opens the image anew, through its descriptor. No path leads that user to it.
  ::fchmod(guest::kImageFd, 0666);
  const Result<Fd> image = apparmor.image_for(peer.pid, guest::kImageFd);
  if (!image) return fail(image.error());
  const auto equipped = qemu.equip(std::move(emulator), peer.pid, image->get(),
                                   start == Start::kIncoming, start == Start::kNew);
  if (start == Start::kByOthers && equipped.failed_as(Process::Unequipped::kDidNotStart)) {
    return false;
  }
  if (!equipped) return fail(equipped.error());
  return true;
}

}  // namespace ferry::qemu
