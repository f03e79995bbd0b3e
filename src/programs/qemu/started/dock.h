#pragma once

#include "programs/qemu/links/host_settings.h"
#include "programs/qemu/started/process.h"

namespace ferry::qemu {

// Where the ferry-emulator of one domain comes for the image. It waits there until it is equipped,
// or until the dock is closed, which refuses it.
class Dock {
 public:
  enum class Start {
    kNew,       // Ferry has asked for it, and is to run the VM itself
    kIncoming,  // likewise, for a waiting copy
    kByOthers,  // libvirt runs the VM, and tells whoever asked for that if the emulator gives up
  };

  static Result<Dock> open(const HostSettings& host, const VmId& domain, std::string uuid);

  int fd() const { return listener_.get(); }
  // Waits a moment for one.
  bool has_caller() const;
  // False if nobody calls within that moment, or if it is somebody else.
  Result<bool> equip(Process& qemu, Start start) const;
  void turn_away(const std::string& reason) const { Process::turn_away(listener_, reason); }
  void close() { listener_ = Fd(); }

 private:
  Dock(Fd listener, uid_t qemu_user, std::string uuid)
      : listener_(std::move(listener)), qemu_user_(qemu_user), uuid_(std::move(uuid)) {}

  Fd listener_;
  uid_t qemu_user_;
  std::string uuid_;
};

}  // namespace ferry::qemu
