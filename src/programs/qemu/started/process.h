#pragma once

#include <span>
#include <string>

#include "base/coded_result.h"
#include "base/fd.h"
#include "base/ids.h"
#include "base/mutex.h"
#include "programs/qemu/links/survivor.h"
#include "programs/qemu/preload/preload.h"
#include "wire/regions.h"

namespace ferry::qemu {

// Has the kernel stop a QEMU. Once this has succeeded, no thread executes until it is thawed.
Result<> freeze_process(int pidfd, pid_t pid);
void thaw_process(int pidfd);

// A QEMU that libvirt has started through ferry-emulator, with our library in it. It dies with this
// process unless it is untied. The object must last as long as the process.
class Process {
 public:
  // The descriptors that the library hands over (preload.h). Only an incoming VM has the last one.
  struct Handles {
    Fd maps;
    Fd pagemap;
    Fd tracking_userfault;
    Fd sampling_userfault;
    Fd page_userfault;
  };

  // How equip() fails if ferry-emulator gives up, so that no QEMU has had the image.
  enum class Unequipped { kDidNotStart };

  // Where the ferry-emulator of that domain will look for us.
  static Result<Fd> listen(const VmId& domain);
  // Tells the ferry-emulator that is connecting, if any, why its domain can't start.
  static void turn_away(const Fd& listener, const std::string& reason);
  // For each later equip().
  void set_regions(const wire::Regions& regions) { regions_ = regions; }
  // Gives the image to a ferry-emulator that has connected, and waits until it has become QEMU.
  CodedResult<Unequipped> equip(Fd emulator, pid_t pid, int image_fd, bool incoming,
                                bool fakes_first_cont);

  // Or waits for the call of a QEMU that has outlived an earlier process. It stays untied.
  Result<> take_over(const VmId& domain, const Survivor& qemu);
  // Gives the library all that take_over() needs. One of an earlier version takes nothing.
  void leave_spares(const VmId& domain, int monitor);
  bool has_spares() const { return has_spares_; }

  pid_t pid() const { return pid_; }
  Handles& handles() { return handles_; }
  Fd take_monitor() { return std::move(monitor_); }

  // The rest is thread-safe.
  Result<> advise(uint64_t address, uint64_t bytes, int advice) const;
  // Whether the library has done that (preload.h). QEMU must not be frozen meanwhile.
  bool ask(preload::Request::Kind kind, std::string_view events = {}) const;
  bool is_frozen() const;
  Result<> freeze() const { return freeze_process(pidfd_.get(), pid_); }
  void thaw() const { thaw_process(pidfd_.get()); }
  // Kills QEMU.
  void end() const;
  // Whether QEMU dies with this process.
  void tie(bool is_tied) const;
  // From now on QEMU outlives this process, and the agent can't find it through this process.
  void let_go();
  // Call it once QEMU has mapped its RAM. See preload.h.
  Result<> seal_image() const;
  // Whose commands QEMU reads: kDeafen, kListenToUs or kListen. It must not be frozen meanwhile.
  Result<> set_hearing(preload::Request::Kind hearing) const;
  // QEMU tells only its standard error if it fails to write UEFI variables to their file.
  Result<> check_flash() const;
  // For a QEMU that has failed: "QEMU ended", and the last errors that it printed.
  std::string explain_end() const;

 private:
  CodedResult<Unequipped, Fd> take_handles(bool incoming);
  Result<> hold_pidfd(pid_t pid);
  void pass_errors_on(Fd errors, Fd log);
  void copy_errors(const Fd& errors, const Fd& log);
  Result<int> ask_library(const preload::Request& request, std::string_view events = {},
                          std::span<const int> fds = {}) const;

  wire::Regions regions_;
  pid_t pid_ = 0;
  Fd pidfd_;
  Fd library_;  // our end of its socket
  Fd monitor_;
  Fd lifeline_;
  Fd qemus_lifeline_;  // a copy of its end, which shares that end's flags
  Handles handles_;
  Fd log_;  // libvirt's
  bool has_spares_ = false;
  mutable Mutex library_mutex_;
  mutable Mutex errors_mutex_;
  std::string errors_ FERRY_GUARDED_BY(errors_mutex_);
  Fd unread_errors_ FERRY_GUARDED_BY(errors_mutex_);
  bool flash_has_failed_ FERRY_GUARDED_BY(errors_mutex_) = false;
};

}  // namespace ferry::qemu
