#include "programs/controller/cells/desks.h"

namespace ferry::controller {

CellDesk* Desks::find_or_open(const CellId& cell) {
  const std::lock_guard lock(mutex_);
  if (desks_.size() >= kMaxCells && !desks_.contains(cell)) return nullptr;
  return &desks_.try_emplace(cell, services_, cell).first->second;
}

void Desks::follow(const std::shared_ptr<const Leadership>& leadership) {
  const std::lock_guard lock(mutex_);
  for (const auto& [cell, leader] : leadership->cells) {
    if (!leader.reign.empty()) desks_.try_emplace(cell, services_, cell);
  }
  for (auto& [cell, desk] : desks_) desk.follow(leadership);
}

void Desks::answer(Question question, OnAnswer on_answer) {
  std::unique_lock lock(mutex_);
  const auto found = desks_.find(CellId(question.cell()));
  CellDesk* desk = found == desks_.end() ? nullptr : &found->second;
  lock.unlock();
  if (desk == nullptr) return on_answer(unavailable("cell " + question.cell() + " has no leader"));
  desk->answer(std::move(question), std::move(on_answer));
}

}  // namespace ferry::controller
