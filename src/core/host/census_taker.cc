#include "core/host/census_taker.h"

#include "wire/vm.h"

namespace ferry::host {
namespace {

constexpr Duration kCensusInterval = 300ms;
// Shorter than a leader waits for a host to say again that it is safe.
constexpr Duration kPatienceForLibvirt = 2500ms;

}  // namespace

CensusTaker::CensusTaker(Machine& machine, const std::map<Guest::Key, GuestPtr>& guests,
                         Task on_change)
    : machine_(machine), guests_(guests), on_change_(std::move(on_change)) {
  is_needed();
}

bool CensusTaker::is_needed() {
  if (!may_have_other_vms_ && machine_.may_have_other_vms()) {
    may_have_other_vms_ = true;
    census_.set_doubt("libvirt has yet to answer");
  }
  return may_have_other_vms_;
}

void CensusTaker::tick() {
  if (!is_needed()) return;
  if (!question_) {
    if (machine_.now() >= ask_at_) ask();
  } else if (!question_->is_overdue &&
             machine_.now() - question_->asked_at >= kPatienceForLibvirt) {
    question_->is_overdue = true;
    set_doubt("libvirt does not answer");
    for (const Task& task : std::exchange(awaiting_this_, {})) task();
    for (const Task& task : std::exchange(awaiting_next_, {})) task();
  }
}

void CensusTaker::refresh(Task task) {
  if (!is_needed() || (question_ && question_->is_overdue)) return task();
  awaiting_next_.push_back(std::move(task));
  if (!question_) ask();
}

std::set<std::string> names_of_real_vms(const std::map<Guest::Key, GuestPtr>& guests) {
  std::set<std::string> names;
  for (const auto& [key, guest] : guests) {
    if (guest->spec().has_machine()) names.insert(wire::domain_name_of(guest->spec()));
  }
  return names;
}

void CensusTaker::ask() {
  question_ = Question{machine_.now(), names_of_real_vms(guests_)};
  awaiting_this_ = std::exchange(awaiting_next_, {});
  machine_.list_domains([this](const wire::Census& all) { on_answer(all); });
}

void CensusTaker::on_answer(const wire::Census& all) {
  tick();  // an agent that was frozen may read the answer before its next tick
  Question question = std::exchange(question_, std::nullopt).value();
  if (question.is_overdue) return ask();  // a domain may have started long after that list was made
  ask_at_ = machine_.now() + kCensusInterval;

  wire::Census unknown;
  *unknown.mutable_identities() = all.identities();
  *unknown.mutable_storage() = all.storage();
  question.guests.merge(names_of_real_vms(guests_));
  for (const wire::Census::Domain& domain : all.domains()) {
    if (question.guests.contains(domain.name())) continue;
    if (domain.under_ferry() && !domain.is_restoring()) {
      unknown.set_doubt("libvirt still lists " + domain.name() + ", whose guest has gone");
    } else {
      *unknown.add_domains() = domain;
    }
  }
  if (!all.doubt().empty()) unknown.set_doubt(all.doubt());
  all.domains().empty() && !all.doubt().empty() ? set_doubt(all.doubt()) : set(std::move(unknown));

  for (const Task& task : std::exchange(awaiting_this_, {})) task();
  if (!question_ && !awaiting_next_.empty()) ask();
}

void CensusTaker::set_doubt(const std::string& doubt) {
  wire::Census census = census_;
  census.set_doubt(doubt);
  set(std::move(census));
}

void CensusTaker::set(wire::Census census) {
  if (census.SerializeAsString() == census_.SerializeAsString()) return;
  census_ = std::move(census);
  on_change_();
}

}  // namespace ferry::host
