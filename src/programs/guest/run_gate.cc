#include "programs/guest/run_gate.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>

namespace ferry::guest {
namespace {

constexpr int kParkSignal = SIGUSR1;

thread_local RunGate* own_gate = nullptr;
thread_local uint32_t own_vcpu = 0;

}  // namespace

RunGate::RunGate(uint32_t vcpus, Fd eventfd) : vcpus_(vcpus), eventfd_(std::move(eventfd)) {
  std::signal(kParkSignal, on_signal);
}

void RunGate::open() {
  open_ = 1;
  ::syscall(SYS_futex, &open_, FUTEX_WAKE_PRIVATE, INT_MAX);
  if (parking_.exchange(0) != 0) ::syscall(SYS_futex, &parking_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

void RunGate::park() {
  if (parking_ != 0) return;
  parking_ = ++parks_;
  for (const Presence& vcpu : vcpus_) {
    if (vcpu.inside) ::tgkill(::getpid(), vcpu.thread, kParkSignal);
  }
}

void RunGate::on_signal(int) {
  if (own_gate == nullptr) return;
  const int interrupted_errno = errno;
  while (const uint32_t parking = own_gate->parking_) {
    own_gate->vcpus_[own_vcpu].parked_in = parking;
    ::eventfd_write(own_gate->left_fd(), 1);
    ::syscall(SYS_futex, &own_gate->parking_, FUTEX_WAIT_PRIVATE, parking, nullptr);
  }
  errno = interrupted_errno;
}

bool RunGate::is_empty_or_parked() const {
  return std::ranges::all_of(vcpus_, [this](const Presence& vcpu) {
    return !vcpu.inside || (parking_ != 0 && vcpu.parked_in == parking_);
  });
}

void RunGate::join(uint32_t vcpu) {
  own_gate = this;
  own_vcpu = vcpu;
  vcpus_[vcpu].thread = ::gettid();
}

bool RunGate::is_empty() const {
  return std::ranges::none_of(vcpus_, [](const Presence& vcpu) { return vcpu.inside.load(); });
}

void RunGate::clear_left_fd() const {
  eventfd_t count = 0;
  ::eventfd_read(left_fd(), &count);
}

bool RunGate::enter(uint32_t vcpu) {
  for (bool blocked = false;; blocked = true) {
    // A vCPU sets `inside` and then reads `open_`; the main thread clears `open_` and then reads
    // `inside`. All four are sequentially consistent, so at least one thread sees the other's
    // write.
    vcpus_[vcpu].inside = true;
    if (is_open()) return blocked;
    leave(vcpu);
    ::syscall(SYS_futex, &open_, FUTEX_WAIT_PRIVATE, 0, nullptr);
  }
}

void RunGate::leave(uint32_t vcpu) {
  vcpus_[vcpu].inside = false;
  if (!is_open()) ::eventfd_write(left_fd(), 1);
}

}  // namespace ferry::guest
