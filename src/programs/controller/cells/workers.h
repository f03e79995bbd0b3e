#pragma once

#include <map>
#include <memory>

#include "base/mutex.h"
#include "programs/controller/cells/cell_worker.h"

namespace ferry::controller {

// A worker for each cell that this controller has heard of. Workers are never removed. Thread-safe.
class Workers {
 public:
  explicit Workers(const Services& services) : services_(services) {}

  // Null if there are too many cells, or too few descriptors for another.
  CellWorker* find_or_open(const CellId& cell);

  void follow(const std::shared_ptr<const Leadership>& leadership);

  // Only for a cell that is led here. `on_answer` runs on any thread.
  void answer(Question question, OnAnswer on_answer);

 private:
  CellWorker* open(const CellId& cell) FERRY_REQUIRES(mutex_);

  const Services& services_;
  Mutex mutex_;
  std::map<CellId, CellWorker> workers_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
