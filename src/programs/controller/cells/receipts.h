#pragma once

#include <deque>
#include <map>
#include <string>
#include <utility>

#include "programs/controller/cells/notes.h"

namespace ferry::controller {

// The answers to the commands that came with a key and were carried out. A client whose answer was
// lost repeats its request, and that must not undo what others have asked for since.
// Each is a note in the store too, so the next leader has it.
class Receipts {
 public:
  static constexpr Duration kKept = 1h;

  struct Receipt {
    Answer answer;
    Time since;  // this leader has had it
  };

  // Takes the receipts out of the notes that a new leader has loaded.
  void load(Notes::Batch& notes, Time now);

  const Receipt* find(const std::string& receipt) const;
  void add(const std::string& receipt, Answer answer, Time now);

  bool has_unwritten() const { return !unwritten_.empty(); }
  // For the end of the next write, so that no receipt is stored without its change.
  Notes::Changes take_changes(Time now);

 private:
  std::map<std::string, Receipt> answers_;  // by the note's key
  std::deque<std::pair<Time, std::string>> by_age_;
  Notes::Changes unwritten_;
};

}  // namespace ferry::controller
