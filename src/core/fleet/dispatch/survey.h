// Lays out a cell's status for the planner.
#pragma once

#include <unordered_map>

#include "core/fleet/dispatch/dispatch.h"
#include "core/fleet/dispatch/look_ahead.h"
#include "core/fleet/jobs/rejected.h"
#include "core/fleet/model/namesakes.h"

namespace ferry::fleet {

// A host that is heard only over the fallback network gets no new move, unless a job asks for that.
bool lacks_network(const Model& model, const Host& host);

// The planner's Layout, and the hosts, guests and jobs that its indices stand for.
class Survey {
 public:
  // A `proposed` job is laid out as if it had been submitted.
  Survey(const Model& model, Scope scope, const Job* proposed = nullptr);

  // Why a guest fits nowhere, or its host gets no turn; else empty.
  std::string misfit(Index guest, Wait wait) const;
  void limit_budgets(const Places& granted) { rules_.limit_budgets(granted); }

  // The guests that no job is to move for now.
  struct Bystanders {
    std::vector<const Vm*> vms;
    std::vector<Layout::Guest> guests;
  };
  Bystanders bystanders(Index job);
  // Returns whether any guest is to step aside for the job.
  bool make_room(Index job, bool is_stuck);
  // Returns whether a move that is to show the host's speed is under way, or planned. With
  // `only_looks` it is left to the next plan, since this step's soaks did not count on it.
  bool find_speed_test(Index job, const Host& host, bool only_looks);
  // See chart_course().
  Layout at_rest(Index job);
  Outlook outlook(const std::vector<const Job*>& careful);
  // Sends the job's guests where its course says.
  void follow(Index job);

  Layout layout;
  std::vector<const Job*> jobs;
  std::vector<const Host*> hosts;
  std::vector<const Vm*> guests;
  std::vector<const Migration*> flows;
  std::vector<std::string> reasons_to_leave;  // of each straggler

 private:
  Index index_of(const Job* job) const;
  void add_job(const Job& job);
  void add_host(const Host& host, const Job* proposed);
  uint64_t note_namesakes(const Host& host);
  void add_if_straggling(const Migration& migration);

  void add_guest(const Vm& vm, Index host, Index job);
  Layout::Guest lay_out(const Vm& vm, Index host, Index job);
  bool fits_only_on_a_canary(Index job, const Vm& vm);
  bool gives_way(Index job, const Vm& vm);
  void add_migrant(Index job, bool is_proposed);
  void add_guests_of(Index index);
  Index find_host_behind_same_uplinks(const Layout::Guest& guest) const;
  void add_test_of(Index index);
  void note_joined(const Vm* vm);

  const Model& model_;
  std::unordered_map<std::string_view, Index> rack_index_;
  std::set<const Vm*> migrants_;
  std::vector<const Vm*> by_name_;
  HostKinds kinds_;
  const Refusals refusals_ = find_refusals(model_);
  std::map<const Vm*, std::vector<Index>> namesakes_;  // the hosts that keep one
  Rejecters rejecters_{model_};
  bool has_pools_ = false;
  bool limits_vcpus_ = false;  // some host does
  RuleLayout rules_{layout};
};

}  // namespace ferry::fleet
