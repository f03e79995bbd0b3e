// What a job does about a guest that destinations fail to start or load, though nothing in their
// reports is against it. It leaves those hosts out for a while. If none is left, and no outage
// would have lasted so long, the guest's policy decides (unmovable.h). Another job starts afresh,
// since the operator may have mended the cause.
//
// A bad patch looks just the same, and a canary that is offered no guest passes empty. So a patched
// host is spared a guest only if a sound host shows that the guest is at fault. Every move that
// does fail there counts against it (health.h).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/fleet/model/model.h"
#include "core/fleet/model/storage.h"

namespace ferry::fleet {

// For one plan.
class Rejecters {
 public:
  explicit Rejecters(const Model& model);

  // Narrows the guest's selection. All hosts must be in the layout already.
  void avoid(const Job& job, const Vm& vm, Layout& layout, Layout::Guest& guest);
  // Why avoid() leaves hosts out; empty if it leaves none.
  std::string explain(const Job& job, const Vm& vm) const;

  // Whether the job has left hosts out for now, and will try them again before it gives up.
  bool awaits_another_try(const Job& job, const Vm& vm) const;
  bool leave_no_host(const Job& job, const Vm& vm) const;

 private:
  struct Bar {
    std::vector<const Host*> hosts;
    bool speaks_for_all = false;
    bool is_final = false;
  };
  Bar bar_for(const Job& job, const Vm& vm) const;
  const wire::Census::Storage* find_local_folder(const Vm& vm) const;
  Index without_patched_hosts(Layout& layout, Index selection);

  const Model& model_;
  const SharedStorage storage_;
  std::vector<const Host*> witnesses_;  // two sound hosts that have told of their storage
  std::map<Index, Index> unpatched_;    // each selection, less the hosts that a roll has patched
};

// For a host of a roll. Returns whether it has lost its turn.
bool step_back_if_rejected(Model& model, const Host& host);

// Whether the job must not yet give up on its guests, since an outage may be all that ails one.
bool awaits_another_try(const Model& model, const Job& job);

// By the latest job that tried; empty unless the failures have lasted.
std::string describe_rejections(const Model& model, const Vm& vm);

}  // namespace ferry::fleet
