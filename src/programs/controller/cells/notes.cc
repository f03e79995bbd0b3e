#include "programs/controller/cells/notes.h"

#include <fmt/format.h>

#include "base/clock.h"

namespace ferry::controller {
namespace {

// The controller that took the request knows its answer, and so makes the better entry. This is
// longer than it may take.
constexpr Duration kWaitForAudit = 20s;

}  // namespace

Notes::Notes(EventLog& events, net::EventLoop& loop, Term term, OnOwed on_owed)
    : events_(events), loop_(loop), term_(term), on_owed_(std::move(on_owed)) {}

void Notes::add(Note note) {
  unwritten_[fmt::format("{}{:020}-{:012}", kKeys, term_.value, ++count_)] = std::move(note);
}

void Notes::add(const std::vector<api::Event>& events) {
  if (events.empty()) return;
  Note note;
  note.mutable_events()->Add(events.begin(), events.end());
  add(std::move(note));
}

Notes::Changes Notes::take(Batch& batch) {
  batch = std::exchange(unwritten_, {});
  Changes changes = take_erasures();
  for (const auto& [key, note] : batch) changes.push_back({key, note.SerializeAsString()});
  return changes;
}

Notes::Changes Notes::take_erasures() { return std::exchange(erasures_, {}); }

void Notes::follow_up(const Batch& batch, bool were_loaded) {
  for (const auto& [key, note] : batch) {
    if (note.has_owes_command()) {
      on_owed_(note.owes_command(), key);
    } else if (note.has_audit()) {
      audits_[key] = {note.audit(), now() + kWaitForAudit};
      erase_when_stored(note.audit().nonce(), key);
    } else if (note.events().empty()) {
      erasures_.push_back({key});
    } else {
      if (were_loaded) {
        for (const api::Event& event : note.events()) events_.add_again(event);
      }
      erase_when_stored(note.events().rbegin()->nonce(), key);  // they are stored in order
    }
  }
}

void Notes::tick() {
  std::erase_if(audits_, [this](const auto& entry) {
    const Audit& audit = entry.second;
    if (now() >= audit.due) events_.add_again(audit.entry);
    return now() >= audit.due;
  });
}

void Notes::erase_when_stored(uint64_t nonce, const std::string& key) {
  events_.when_stored(nonce, [weak = weak_from_this(), &loop = loop_, key] {
    loop.post([weak, key] {
      const auto notes = weak.lock();
      if (!notes) return;
      notes->audits_.erase(key);
      notes->erasures_.push_back({key});
    });
  });
}

}  // namespace ferry::controller
