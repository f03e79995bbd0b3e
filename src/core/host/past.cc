#include "core/host/past.h"

namespace ferry::host {

void Past::recall(wire::Past saved) {
  const bool has_news = past_.ByteSizeLong() > 0;
  saved.MergeFrom(past_);
  past_ = std::move(saved);
  if (has_news) save();
}

void Past::note_orders(const wire::Orders& orders, const std::string& cell) {
  is_wanted_ = orders.wants_past();
  if (!orders.is_recorded() || past_.recorded_in() == cell) return;
  past_.set_recorded_in(cell);
  save();
}

void Past::note_deletion(const std::string& vm, uint64_t generation) {
  wire::Past::End end;
  end.set_vm(vm);
  end.set_generation(generation);
  end.set_deleted(true);
  add(std::move(end));
}

void Past::note_outcome(const wire::Outcome& outcome) {
  if (outcome.result() != wire::Outcome::DIED || !outcome.has_spec()) return;
  wire::Past::End end;
  end.set_vm(outcome.vm());
  end.set_generation(outcome.generation());
  if (outcome.shut_down()) {
    end.set_shut_down(true);
    end.set_arrived_by(outcome.arrived_by());
    end.set_request_digest(outcome.spec().request_digest());
  }
  add(std::move(end));
}

void Past::add_to(wire::Report& report) const {
  if (is_wanted_) *report.mutable_past() = past_;
}

void Past::add(wire::Past::End end) {
  past_.mutable_ends()->Add(std::move(end));
  save();
}

void Past::save() {
  constexpr int kRemembered = 256;
  past_.mutable_ends()->DeleteSubrange(0, std::max(past_.ends_size() - kRemembered, 0));
  machine_.save_past(past_);
}

}  // namespace ferry::host
