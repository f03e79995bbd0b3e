#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/clock.h"
#include "programs/qemu/links/libvirt.h"
#include "wire/guest.pb.h"

namespace ferry::qemu::enrolled {

// An enrolled VM's QEMU is asked through libvirt, so either may be the one that is silent. A thread
// finds out which: a libvirtd that is well says for how long QEMU has owed it an answer. The object
// must last as long as the process. Thread-safe.
class Silence {
 public:
  using Finder = std::function<Result<libvirt::Handle>()>;

  explicit Silence(Finder find_domain);

  void on_question() { since_ = std::min(since_.load(), now()); }
  void on_answer() { since_ = Time::max(); }
  void tell(wire::GuestStatus& status) const;

 private:
  [[noreturn]] void watch(const Finder& find_domain);

  std::atomic<Time> since_ = Time::max();
  std::atomic<Time> seen_hung_at_ = Time::min();
};

}  // namespace ferry::qemu::enrolled
