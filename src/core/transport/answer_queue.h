#pragma once

#include <optional>
#include <vector>

#include "base/units.h"

namespace ferry::transport {

// Decides which of a rationed host's migrations sends the next answer, and when.
//
// Two rules hold an answer back. Answers are spaced at the ration's rate. And only a little may be
// on its way at once, as little as one answer for the whole host, until the destination's receipt
// comes. That is TCP's conservation of packets (Jacobson, SIGCOMM 1988) across connections: a host
// whose page is being lost and sent again adds nothing more to the load, and needs no estimate of
// the link to know that. Once losses have ceased, each receipt makes room for one more answer, as
// in TCP's slow start. The ration grows only with what is delivered, so it could not grow otherwise
// where receipts take long.
class AnswerQueue {
 public:
  using Sender = const void*;
  // The longest that a sender may wait before it asks again, or it loses its place.
  static constexpr Duration kAskInterval = 20ms;

  struct Answer {
    Time rank;  // the earliest goes first
    uint64_t fetch;
    uint64_t bytes;
    bool can_wait = false;  // its migration has had an answer since it resumed
  };

  // Puts the sender's next answer in the queue, in place of any other. Gives nothing if the answer
  // is to be sent now, and otherwise when to ask again. `rate` is the ration, in bytes a second,
  // for so many `senders`. For `is_calm`, see Ration.
  std::optional<Time> ask(Sender sender, const Answer& answer, double rate, uint32_t senders,
                          Time now, bool is_calm = false);
  void on_receipt(Sender sender, uint64_t fetch, Time now);
  // Forgets its place, and its answers that are on their way.
  void remove(Sender sender);
  // Whose answer is next, or null.
  Sender first() const;

 private:
  struct Entry {
    Sender sender;
    Answer answer;
    Time until;
  };

  std::vector<Entry> waiting_;
  std::vector<Entry> on_the_way_;
  Time sent_at_;
  Time receipt_at_ = Time::min();
  uint64_t sent_bytes_ = 0;  // in the last answer
  double earned_bytes_ = 0;  // of room, by receipts since losses ceased
};

}  // namespace ferry::transport
