#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/net/event_loop.h"
#include "io/store/cell_records.h"
#include "programs/controller/services/event_log.h"

namespace ferry::controller {

// What a leader must still do once a change is recorded: add its events and its audit entry to the
// event log, and run an after-move command. Each is stored with the change, or just before it, and
// erased when it is done. So whatever ends the term, the next leader does the rest.
class Notes : public std::enable_shared_from_this<Notes> {
 public:
  using Changes = std::vector<store::CellRecords::Change>;
  using Batch = std::map<std::string, Note>;  // by key, and so in order
  // Runs the command. Once it has ended, the owner erases the key.
  using OnOwed = std::function<void(const api::Migration& move, const std::string& key)>;

  static constexpr std::string_view kKeys = "notes/";

  Notes(EventLog& events, net::EventLoop& loop, Term term, OnOwed on_owed);

  // Adds a note to those for the next write.
  void add(Note note);
  void add(const std::vector<api::Event>& events);
  // Moves those notes to `batch`, and returns them as changes, with the erasures that are due.
  Changes take(Batch& batch);
  Changes take_erasures();

  // For notes that are in the store: this leader's, or those that it has loaded.
  void follow_up(const Batch& batch, bool were_loaded);
  // Call it about once a second.
  void tick();

 private:
  struct Audit {
    api::Event entry;
    Time due;
  };

  void erase_when_stored(uint64_t nonce, const std::string& key);

  EventLog& events_;
  net::EventLoop& loop_;
  const Term term_;
  const OnOwed on_owed_;
  uint64_t count_ = 0;
  Batch unwritten_;
  std::map<std::string, Audit> audits_;
  Changes erasures_;
};

}  // namespace ferry::controller
