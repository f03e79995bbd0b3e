#include "programs/controller/cells/workers.h"

#include <stdexcept>

#include "base/log.h"

namespace ferry::controller {

CellWorker* Workers::find_or_open(const CellId& cell) {
  const MutexLock lock(mutex_);
  if (workers_.size() >= kMaxCells && !workers_.contains(cell)) return nullptr;
  return open(cell);
}

// A worker needs descriptors and threads. If they are short, the next call tries again.
CellWorker* Workers::open(const CellId& cell) {
  try {
    return &workers_.try_emplace(cell, services_, cell).first->second;
  } catch (const std::runtime_error& error) {
    log_warning("cannot_open_cell", {{"cell", cell.value}, {"reason", error.what()}});
    return nullptr;
  }
}

void Workers::follow(const std::shared_ptr<const Leadership>& leadership) {
  const MutexLock lock(mutex_);
  for (const auto& [cell, leader] : leadership->cells) {
    if (!leader.term_name.empty() && !open(cell)) services_.election.stand_aside(cell, leader.term);
  }
  for (auto& [cell, worker] : workers_) worker.follow(leadership);
}

void Workers::answer(Question question, OnAnswer on_answer) {
  MutexLock lock(mutex_);
  const auto found = workers_.find(CellId(question.cell()));
  CellWorker* worker = found == workers_.end() ? nullptr : &found->second;
  lock.unlock();
  if (worker == nullptr)
    return on_answer(unavailable("cell " + question.cell() + " has no leader"));
  worker->answer(std::move(question), std::move(on_answer));
}

}  // namespace ferry::controller
