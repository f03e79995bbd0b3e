#include "programs/qemu/handover/handover.h"

namespace ferry::qemu {

template <typename Step>
Result<Description> Handover::walk(Result<> (Participant::*act)(Step, Description&),
                                   const Steps<Step>& steps) {
  Description description;
  for (const auto& [step, work] : steps) {
    for (const auto& each : participants_) {
      if (const Result<> done = ((*each).*act)(step, description); !done) return fail(done.error());
    }
    if (const Result<> done = *work ? (*work)(description) : Result<>(); !done) {
      return fail(done.error());
    }
  }
  return description;
}

Result<Description> Handover::offer(const OfferWork& driver, bool is_held) {
  Steps<Offer> steps{{Offer::kLook, &driver.look}, {Offer::kDescribe, &driver.describe}};
  if (!is_held) steps.emplace_back(Offer::kRemember, &driver.remember);
  return walk(&Participant::offer, steps);
}

Result<Description> Handover::stop(const StopWork& driver) {
  const Steps<Stop> steps{{Stop::kGiveUp, &driver.give_up},
                          {Stop::kLock, &driver.lock},
                          {Stop::kCompare, &driver.compare},
                          {Stop::kSave, &driver.save},
                          {Stop::kHold, &driver.hold}};
  return walk(&Participant::stop, steps);
}

Result<> Handover::undo(Undo step) {
  for (auto each = participants_.rbegin(); each != participants_.rend(); ++each) {
    if (Result<> done = (*each)->undo(step); !done) return done;
  }
  return {};
}

Result<> Handover::finish(Finish step, const Trailer& trailer) {
  for (const auto& each : participants_) {
    if (Result<> done = each->finish(step, trailer); !done) return done;
  }
  return {};
}

Trailer Handover::trailer() const {
  Trailer trailer;
  for (const auto& each : participants_) each->pack(trailer);
  return trailer;
}

void Handover::tend() {
  for (const auto& each : participants_) each->tend();
}

}  // namespace ferry::qemu
