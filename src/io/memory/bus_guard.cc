#include "io/memory/bus_guard.h"

#include <sys/mman.h>

#include <csignal>
#include <utility>

#include "base/mutex.h"

namespace ferry::memory {

// Slots are reused and never freed, so the handler can walk them without a lock.
struct BusGuard::Slot {
  static inline std::atomic<Slot*> first;
  static inline Mutex claiming;  // held while a constructor picks a slot

  static void on_bus_error(int /*signal*/, siginfo_t* info, void* /*context*/) {
    const auto* address = static_cast<std::byte*>(info->si_addr);
    for (Slot* slot = first; slot != nullptr; slot = slot->next) {
      std::byte* begin = slot->begin;
      const size_t bytes = slot->bytes;
      if (begin == nullptr || address < begin || address >= begin + bytes) continue;
      if (slot->begin != begin) continue;  // it was reused while we looked
      slot->tripped = true;
      const int flags = MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
      // Safe: this replaces exactly the guarded mapping, which the faulting thread is using, so its
      // owner can't have unmapped it.
      if (::mmap(begin, bytes, PROT_READ | PROT_WRITE, flags, -1, 0) != MAP_FAILED) return;
    }
    // The address is in no guarded mapping, or could not be replaced, so die as usual.
    ::signal(SIGBUS, SIG_DFL);
    ::raise(SIGBUS);
  }

  std::atomic<std::byte*> begin;  // null while the slot is free
  std::atomic<size_t> bytes;
  std::atomic<bool> tripped;
  Slot* next = nullptr;
};

BusGuard::BusGuard(std::span<std::byte> mapping) {
  const MutexLock lock(Slot::claiming);
  if (Slot::first == nullptr) {
    struct sigaction action{};
    action.sa_sigaction = Slot::on_bus_error;
    action.sa_flags = SA_SIGINFO;
    ::sigaction(SIGBUS, &action, nullptr);
  }
  slot_ = Slot::first;
  while (slot_ != nullptr && slot_->begin != nullptr) slot_ = slot_->next;
  if (slot_ == nullptr) Slot::first = slot_ = new Slot{.next = Slot::first};
  slot_->tripped = false;
  slot_->bytes = mapping.size();
  slot_->begin = mapping.data();
}

BusGuard::BusGuard(BusGuard&& other) noexcept : slot_(std::exchange(other.slot_, nullptr)) {}

BusGuard& BusGuard::operator=(BusGuard&& other) noexcept {
  BusGuard old(std::move(other));
  std::swap(slot_, old.slot_);
  return *this;
}

BusGuard::~BusGuard() {
  if (slot_ != nullptr) slot_->begin = nullptr;
}

const std::atomic<bool>& BusGuard::tripped() const { return slot_->tripped; }

void BusGuard::reset() const { slot_->tripped = false; }

}  // namespace ferry::memory
