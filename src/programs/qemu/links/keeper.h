#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "programs/qemu/links/host_settings.h"
#include "programs/qemu/links/libvirt.h"

namespace ferry::qemu {

// A process that outlives ferry-qemu, which is killed with its copy, to do what must come after
// that copy's end.
class Keeper {
 public:
  // The words are a command of ferry-qemu's, without the host's settings.
  Result<> start(std::vector<std::string> words, const HostSettings& host);
  bool is_running();
  // That stays open until the keeper ends, or has taken and closed it.
  Result<> share(const Fd& fd) const;
  // Kills it. False if there was none.
  bool dismiss();

  // These are for the keeper itself.
  static constexpr int kControlBlockFd = 3;
  // Its agent removes it as it forgets the copy.
  static bool has_named_block(int fd = kControlBlockFd);
  static void await_end_of_ferry_qemu();
  // Of the copy with that id of libvirt's. Gives the domain that then has its name, if any.
  static std::optional<libvirt::Handle> await_end(const HostSettings& host,
                                                  const std::string& domain, unsigned id);
  static Fd take_shared();  // the next, or none once ferry-qemu has ended

 private:
  pid_t pid_ = 0;
  Fd lifeline_;  // the other end is the keeper's standard input
};

}  // namespace ferry::qemu
