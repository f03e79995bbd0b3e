#include "core/host/past.h"

#include <algorithm>

#include "wire/labels.h"

namespace ferry::host {
namespace {

using Resident = wire::Past::Resident;

Guest::Key key_of(const Resident& resident) {
  return {VmId(resident.spec().vm()), Generation(resident.generation())};
}

// Returns whether it removed any.
template <typename Item, typename Predicate>
bool remove_from(google::protobuf::RepeatedPtrField<Item>& items, Predicate is_unwanted) {
  const int before = items.size();
  items.erase(std::remove_if(items.begin(), items.end(), is_unwanted), items.end());
  return items.size() < before;
}

}  // namespace

void Past::recall(wire::Past saved, uint64_t incarnation) {
  bool has_news = past_.ByteSizeLong() > 0;
  if (past_.has_standing()) saved.clear_standing();
  const auto newer_labels = std::exchange(*past_.mutable_relabellings(), {});
  saved.MergeFrom(past_);
  past_ = std::move(saved);
  for (const wire::Relabelling& order : newer_labels) note_relabelling(order);

  const auto has_died = [&](const Resident& one) { return one.incarnation() != incarnation; };
  for (const Resident& resident : past_.residents()) {
    if (!has_died(resident)) continue;
    wire::Past::End& end = *past_.add_ends();
    end.set_vm(resident.spec().vm());
    end.set_generation(resident.generation());
    end.set_arrived_by(resident.arrived_by());
    apply_labels(*end.mutable_spec() = resident.spec());
  }
  has_news |= remove_from(*past_.mutable_residents(), has_died);
  if (has_news) save(/*is_urgent=*/false);
}

void Past::note_guests(const std::map<Guest::Key, GuestPtr>& guests, uint64_t incarnation) {
  bool has_news = remove_from(*past_.mutable_residents(), [&](const Resident& resident) {
    const auto found = guests.find(key_of(resident));
    return found == guests.end() || found->second->outbound();
  });
  for (const auto& [key, guest] : guests) {
    const auto is_it = [&, &key = key](const Resident& one) {
      return one.spec().vm() == key.first.value;
    };
    if (!guest->is_at_rest() || std::ranges::any_of(past_.residents(), is_it) ||
        guest->condition().awaits_domain()) {
      continue;
    }
    Resident& resident = *past_.add_residents();
    *resident.mutable_spec() = guest->spec();
    resident.set_generation(key.second.value);
    resident.set_incarnation(incarnation);
    resident.set_arrived_by(guest->arrived_by());
    has_news = true;
  }
  has_news |= remove_from(*past_.mutable_relabellings(), [&](const wire::Relabelling& one) {
    const auto next = guests.lower_bound({VmId(one.vm()), Generation(0)});
    return next == guests.end() || next->first.first.value != one.vm();
  });
  if (has_news) save(/*is_urgent=*/false);
}

void Past::note_orders(const wire::Orders& orders, const std::string& cell) {
  is_wanted_ = orders.wants_past();
  if (!orders.is_recorded()) return;
  const bool is_first = past_.recorded_in() != cell;
  bool has_news = is_first || past_.recorded_boot() != orders.incarnation();
  past_.set_recorded_in(cell);
  past_.set_recorded_boot(orders.incarnation());
  if (orders.has_standing()) has_news |= note_standing(orders.standing());
  for (const wire::Relabelling& order : orders.relabel()) has_news |= note_relabelling(order);
  for (const wire::Past::End& end : orders.note_deaths()) has_news |= note_death(end);
  for (const std::string& vm : orders.forget_deaths()) has_news |= forget_death(vm);
  if (has_news) save(/*is_urgent=*/is_first);
}

bool Past::note_standing(wire::Standing standing) {
  if (standing.roll().empty()) {
    standing.set_roll(past_.standing().roll());
    standing.set_roll_created_at(past_.standing().roll_created_at());
  }
  if (!standing.has_patcher()) standing.set_patcher(past_.standing().patcher());
  past_.mutable_standing()->Swap(&standing);
  return standing.SerializeAsString() != past_.standing().SerializeAsString();
}

bool Past::note_relabelling(const wire::Relabelling& order) {
  auto& all = *past_.mutable_relabellings();
  const auto known = std::ranges::find(all, order.vm(), &wire::Relabelling::vm);
  if (!wire::check_labels(order.labels()) || (known != all.end() && known->at() >= order.at())) {
    return false;
  }
  (known == all.end() ? *all.Add() : *known) = order;
  return true;
}

bool Past::note_death(const wire::Past::End& end) {
  const auto is_it = [&](const wire::Past::End& one) {
    return one.vm() == end.vm() && one.has_spec();
  };
  if (!end.has_spec() || std::ranges::any_of(past_.ends(), is_it)) return false;
  *past_.add_ends() = end;
  return true;
}

bool Past::forget_death(const std::string& vm) {
  bool has_news = false;
  for (wire::Past::End& end : *past_.mutable_ends()) {
    if (end.vm() != vm) continue;
    has_news |= end.has_spec();
    end.clear_spec();
  }
  return has_news;
}

double Past::apply_labels(wire::VmSpec& spec) const {
  const auto found = std::ranges::find(past_.relabellings(), spec.vm(), &wire::Relabelling::vm);
  if (found == past_.relabellings().end()) return 0;
  *spec.mutable_labels() = found->labels();
  return found->at();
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
  } else {
    apply_labels(*end.mutable_spec() = outcome.spec());
    for (const Resident& resident : past_.residents()) {
      if (resident.spec().vm() == end.vm() && resident.generation() == end.generation()) {
        end.set_arrived_by(resident.arrived_by());
      }
    }
  }
  add(std::move(end));
}

void Past::add_to(wire::Report& report) const {
  for (wire::GuestReport& image : *report.mutable_guests()) {
    image.set_relabelled_at(apply_labels(*image.mutable_spec()));
  }
  for (const wire::Past::End& end : past_.ends()) {
    if (end.has_spec()) report.add_deaths(end.vm());
  }
  if (!is_wanted_) return;
  *report.mutable_past() = past_;
  report.mutable_past()->clear_residents();
  report.mutable_past()->clear_relabellings();
}

void Past::add(wire::Past::End end) {
  remove_from(*past_.mutable_residents(),
              [&](const Resident& one) { return one.spec().vm() == end.vm(); });
  past_.mutable_ends()->Add(std::move(end));
  save(/*is_urgent=*/true);
}

void Past::save(bool is_urgent) {
  constexpr int kRemembered = 256;
  past_.mutable_ends()->DeleteSubrange(0, std::max(past_.ends_size() - kRemembered, 0));
  machine_.save_past(past_, is_urgent);
}

}  // namespace ferry::host
