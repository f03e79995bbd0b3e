#pragma once

#include <atomic>
#include <barrier>
#include <functional>
#include <thread>
#include <vector>

namespace ferry::memory {

// Threads that wait to share a loop with their owner. They are started beforehand, since a
// sandboxed guest can't start one, and they take no signals. For one owner thread at a time.
class Crew {
 public:
  // Returns once the helpers are running. There may be none.
  explicit Crew(size_t helpers);
  Crew(const Crew&) = delete;
  ~Crew();

  // Calls work(0) to work(count - 1), in any order, and returns whether all of them returned true.
  bool all_of(size_t count, const std::function<bool(size_t)>& work);

 private:
  void help();
  void take_items();

  // The owner sets these two only while the helpers wait at the barrier.
  const std::function<bool(size_t)>* work_ = nullptr;  // null tells the helpers to end
  size_t count_ = 0;
  std::atomic<size_t> next_ = 0;
  std::atomic<bool> failed_ = false;
  std::barrier<> barrier_;
  std::vector<std::jthread> helpers_;
};

}  // namespace ferry::memory
