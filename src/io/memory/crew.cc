#include "io/memory/crew.h"

#include <csignal>

namespace ferry::memory {

Crew::Crew(size_t helpers) : barrier_(static_cast<ptrdiff_t>(helpers + 1)) {
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  while (helpers_.size() < helpers) helpers_.emplace_back([this] { help(); });
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  barrier_.arrive_and_wait();
}

Crew::~Crew() {
  work_ = nullptr;
  barrier_.arrive_and_wait();
}

bool Crew::all_of(size_t count, const std::function<bool(size_t)>& work) {
  work_ = &work;
  count_ = count;
  next_ = 0;
  failed_ = false;
  barrier_.arrive_and_wait();
  take_items();
  barrier_.arrive_and_wait();
  return !failed_;
}

void Crew::help() {
  while (true) {
    barrier_.arrive_and_wait();  // this thread has started, or has finished its share
    barrier_.arrive_and_wait();  // the owner has more work, or is ending
    if (work_ == nullptr) return;
    take_items();
  }
}

void Crew::take_items() {
  for (size_t item = next_++; item < count_; item = next_++) {
    if (!(*work_)(item)) failed_ = true;
  }
}

}  // namespace ferry::memory
