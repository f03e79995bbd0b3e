#include "base/scheduler.h"

#include <algorithm>
#include <utility>

namespace ferry {

void Scheduler::after(Duration delay, Task task) {
  heap_.push_back({now_ + std::max(delay, 0ns), added_++, std::move(task)});
  std::ranges::push_heap(heap_, later);
}

void Scheduler::run_next() {
  std::ranges::pop_heap(heap_, later);
  const Entry entry = std::move(heap_.back());
  heap_.pop_back();
  now_ = entry.at;
  ++steps_;
  digest_ = digest_ * 1000003 + elapsed().count() + entry.order;
  entry.task();
}

}  // namespace ferry
