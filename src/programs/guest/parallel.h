#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <thread>
#include <vector>

namespace ferry::guest {

// Calls work(0) to work(count - 1), and returns when all are done. Threads take `batch` items at a
// time, and there is at most one thread for each batch.
template <typename Work>
void in_parallel(size_t count, size_t batch, const Work& work) {
  constexpr size_t kMaxThreads = 8;  // many guests boot, or are verified, at once
  std::atomic<size_t> taken = 0;
  const auto take_batches = [&] {
    for (size_t first = taken.fetch_add(batch); first < count; first = taken.fetch_add(batch)) {
      for (size_t item = first; item < std::min(first + batch, count); ++item) work(item);
    }
  };
  const size_t threads =
      std::min({count / batch, size_t{std::thread::hardware_concurrency()}, kMaxThreads});
  std::vector<std::jthread> others;
  while (others.size() + 1 < threads) others.emplace_back(take_batches);
  take_batches();
}

}  // namespace ferry::guest
