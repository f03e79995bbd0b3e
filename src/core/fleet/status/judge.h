#pragma once

#include <string>
#include <vector>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Works out a status from what is observed, what is intended, and the previous status, since a
// verdict stands until there is evidence against it. It changes nothing. Neither a host's silence
// nor a stored record is ever taken as proof.
class Judge {
 public:
  struct Verdict {
    VmStatus vm;
    std::vector<std::pair<const Migration*, MigrationStatus>> migrations;
  };

  explicit Judge(const Model& model) : model_(model) {}

  // judge_guests.cc
  Verdict status_of(const Vm& vm) const;
  // For a migration that has ended, and is no longer attached to its guest.
  MigrationStatus status_of(const Migration& migration) const;

  // judge_hosts.cc. A host's status depends on those of its guests and migrations.
  HostStatus status_of(const Host& host) const;
  // Why it is in its state, in words.
  std::string explain(const Host& host) const;
  // What it must be told of the migrations and images that it lists.
  std::vector<wire::Orders::Verdict> verdicts_for(const Host& host) const;
  std::vector<wire::Orders::Delete> deletions_for(const Host& host) const;
  // judge_disks.cc
  std::vector<wire::SettleDisks> settlements_for(const Host& host) const;
  // A copy that keeps its host from being safe until an operator acts, or null.
  const wire::DiskMark* find_lasting_doubt(const Host& host) const;

  template <typename Entity>
  static bool is_in_store(const Entity& entity) {
    return observed(entity).in_store;
  }
  static bool is_void(const Migration& migration) { return migration.observed.value_.is_void; }
  static bool was_refused(const Migration& migration) {
    return migration.observed.value_.destination.result == wire::Outcome::ABORTED;
  }
  static bool is_hearsay(const Vm& vm) { return !vm.observed.value_.is_vouched_for; }
  // Whether this leader or an earlier one ordered it. Any other move may be a host's invention.
  static bool was_ordered(const Migration& migration);

 private:
  template <typename Entity>
  static const auto& observed(const Entity& entity) {
    return entity.observed.value_;
  }

  // judge_guests.cc
  static bool is_only_stored(const Migration& migration);
  static bool boot_is_over(const Host& host, uint64_t incarnation);
  static wire::Reason why_gone(const Host& host, uint64_t incarnation);
  static std::string why_lost(const Vm& vm);
  static bool has_no_part(const Host& host, const wire::MigrationSpec& spec, wire::Role role);
  static bool source_gone(const Migration& migration);
  static bool destination_gone(const Migration& migration);
  static bool may_be_taken_over(const Migration& migration);
  bool is_accounted_for(const Vm& vm) const;
  static const Host* overdue_host(const Vm& vm, const Verdict& verdict);
  static bool has_answered(const Place& place);
  static bool is_only_in_backup(const Vm& vm);
  static bool has_unknown_end(const Migration& migration, const Vm& vm);
  static bool has_vanished(const Vm& vm);
  bool rests_on_an_operator(const Vm& vm) const;
  static bool may_run(const Vm& vm, const Verdict& verdict);
  static bool has_both_halves(const Migration& migration);
  Facts facts_of(const Vm& vm, const Verdict& verdict) const;
  void judge_end(const Migration& migration, const Vm& vm, MigrationStatus& status) const;
  MigrationStatus status_of(const Migration& migration, const Vm& vm) const;
  static api::Migration::State state_in_flight(const Migration& migration, bool committed);
  Verdict status_of(const Vm& vm, bool reopen) const;
  std::vector<std::string> jobs_concerned(const Vm& vm) const;
  std::string suspicion_of(const Vm& vm, const Verdict& verdict) const;
  void describe(const Vm& vm, Verdict& verdict) const;

  // judge_hosts.cc
  static bool is_of_an_earlier_run(const Vm& vm, const wire::GuestReport& image);
  std::string keeps_only_files(const Host& host) const;
  std::string explain_state(const Host& host) const;
  void count_guests(const Host& host, HostStatus& status) const;
  api::HostState state_of(const Host& host, const HostStatus& status) const;
  static std::optional<wire::Orders::Verdict> completion_of(const Vm& vm,
                                                            const wire::GuestReport& image);
  bool is_superseded(const Host& host, const Vm& vm, const wire::GuestReport& image) const;
  std::optional<wire::Orders::Verdict> verdict_for(const Host& host,
                                                   const wire::MigrationReport& side) const;

  // judge_disks.cc
  bool has_never_left(const Host& host, const Vm& vm, const wire::DiskMark& mark) const;
  wire::DiskMark::State settled_state(const Host& host, const wire::DiskMark& mark) const;
  std::string explain_disks(const Host& host) const;

  const Model& model_;
};

}  // namespace ferry::fleet
