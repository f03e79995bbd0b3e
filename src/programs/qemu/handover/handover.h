#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "programs/qemu/handover/participant.h"

namespace ferry::qemu {

using Participants = std::vector<std::unique_ptr<Participant>>;

// The order of a handover, for both drivers. At each step the participants act in the order of
// their list, and then the driver does. An undo goes through the list backwards. The first failure
// ends the call. For the driver's thread.
class Handover {
 public:
  // A driver's own work at each step. One that is left empty is skipped.
  using Work = std::function<Result<>(Description& description)>;
  struct OfferWork {
    Work look;
    Work describe;
    Work remember;
  };
  struct StopWork {
    Work give_up;
    Work lock;
    Work compare;
    Work save;
    Work hold;
  };

  explicit Handover(Participants participants) : participants_(std::move(participants)) {}

  Result<Description> offer(const OfferWork& driver, bool is_held = false);
  // After a failure the driver undoes what was done.
  Result<Description> stop(const StopWork& driver);
  // Only the driver knows how far a stop or a load has got, so it names these steps one by one.
  Result<> undo(Undo step);
  Result<> finish(Finish step, const Trailer& trailer = Trailer::default_instance());

  // The participants' part of it. The driver adds its own.
  Trailer trailer() const;
  void tend();

 private:
  template <typename Step>
  using Steps = std::vector<std::pair<Step, const Work*>>;
  template <typename Step>
  Result<Description> walk(Result<> (Participant::*act)(Step, Description&),
                           const Steps<Step>& steps);

  const Participants participants_;
};

}  // namespace ferry::qemu
