#pragma once

#include <vector>

#include "core/fleet/model/model.h"
#include "core/fleet/status/judge.h"

namespace ferry::fleet {

// The only writer of status. It has the Judge look at whatever was touched, compares the old status
// with the new, and from the difference alone writes the records, the counts and the events. So a
// retraction is an ordinary change.
class Reconciler {
 public:
  explicit Reconciler(Model& model) : model_(model), totals_(model.totals.value_) {}

  // Loads the stored verdicts as the previous status, for the first run(). The Observer has loaded
  // the rest.
  void load(const std::vector<records::Record>& records);
  // May erase guests and migrations.
  void run();
  void forget_old_records();
  // A key may be used again once its job is forgotten, and then gives the same id.
  void forget_traces_of_job(const std::string& id);

  // The records to write, ordered so that the store is consistent after any prefix of them.
  std::vector<Write> take_writes();
  // Parts of a status, such as safe to reboot, are shown only once their record is durable.
  void note_written();

 private:
  void unlist(const Migration& migration);
  void update(const Job& job);
  void update(const Vm& vm);
  void erase(const Vm& vm);
  void recall_attempts();
  void undo_deletion(const Vm& vm);
  void count_in_records(const Vm& vm, int change);
  void update(const Migration& migration, MigrationStatus status);
  void update(const Host& host);
  void count_losses(const Vm& vm, const std::vector<std::string>& jobs, int change);
  void note_return(const std::vector<std::string>& jobs);
  void count_for_job(const Migration& migration, const MigrationStatus& before);
  void count_attempt(const Migration& migration, const Job* job);
  static void count_for_job(const HostStatus& status, int change);
  void announce(const Vm& vm, const VmStatus& before);
  void announce(const Migration& migration);

  Model& model_;
  Totals& totals_;
};

inline void reconcile(Model& model) { Reconciler(model).run(); }

// For a job of several cells. `whole` is its parts joined.
void announce_end(Model& model, const Job& job, const api::Job& whole);

// A migration as the store keeps it, and as views begin from.
api::Migration summary_of(const Model& model, const Migration& migration);

}  // namespace ferry::fleet
