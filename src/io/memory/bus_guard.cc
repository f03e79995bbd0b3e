#include "io/memory/bus_guard.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <utility>

#include "base/mutex.h"
#include "base/units.h"

namespace ferry::memory {

// Slots are reused and never freed, so the handler can walk them without a lock.
struct BusGuard::Slot {
  static inline std::atomic<Slot*> first;
  static inline Mutex claiming;  // held while a constructor picks a slot

  // Safe: this is within a guarded mapping, which the faulting thread is using, so its owner can't
  // have unmapped it.
  static bool replace(std::byte* begin, size_t bytes) {
    const int flags = MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    return ::mmap(begin, bytes, PROT_READ | PROT_WRITE, flags, -1, 0) != MAP_FAILED;
  }

  // False for a hole, for a page beyond the file's end, and once the list is full.
  bool note_if_bad(uint64_t page) {
    const auto offset = static_cast<off_t>(page * kPageBytes);
    if (::lseek(file, offset, SEEK_DATA) != offset) return false;
    for (std::atomic<uint64_t>& entry : bad) {
      uint64_t found = 0;
      if (entry.compare_exchange_strong(found, page + 1) || found == page + 1) return true;
    }
    return false;
  }

  void clear() {
    for (std::atomic<uint64_t>& entry : bad) entry = 0;
    tripped = has_replaced_all = false;
  }

  static void on_bus_error(int /*signal*/, siginfo_t* info, void* /*context*/) {
    const auto* address = static_cast<std::byte*>(info->si_addr);
    for (Slot* slot = first; slot != nullptr; slot = slot->next) {
      std::byte* begin = slot->begin;
      const size_t bytes = slot->bytes;
      if (begin == nullptr || address < begin || address >= begin + bytes) continue;
      if (slot->begin != begin) continue;  // it was reused while we looked
      slot->tripped = true;
      const uint64_t page = (address - begin) / kPageBytes;
      if (slot->note_if_bad(page) && replace(begin + page * kPageBytes, kPageBytes)) return;
      slot->has_replaced_all = true;
      if (replace(begin, bytes)) return;
    }
    // The address is in no guarded mapping, or could not be replaced, so die as usual.
    ::signal(SIGBUS, SIG_DFL);
    ::raise(SIGBUS);
  }

  std::atomic<std::byte*> begin;  // null while the slot is free
  std::atomic<size_t> bytes;
  std::atomic<int> file;
  std::atomic<bool> tripped;
  std::atomic<bool> has_replaced_all;
  std::array<std::atomic<uint64_t>, 64> bad;  // each page plus one, and then zeros
  Slot* next = nullptr;
};

BusGuard::BusGuard(std::span<std::byte> mapping, int file) {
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
  slot_->clear();
  slot_->file = file;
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

bool BusGuard::has_replaced_all() const { return slot_->has_replaced_all; }

std::vector<uint64_t> BusGuard::bad_pages() const {
  std::vector<uint64_t> pages;
  for (const uint64_t entry : slot_->bad) {
    if (entry == 0) break;
    pages.push_back(entry - 1);
  }
  std::ranges::sort(pages);
  return pages;
}

void BusGuard::reset() const { slot_->clear(); }

}  // namespace ferry::memory
