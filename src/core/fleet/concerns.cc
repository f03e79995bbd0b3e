#include "core/fleet/concerns.h"

#include <algorithm>

namespace ferry::fleet {
namespace {

using api::Concern;

constexpr int kMostSubjects = 20;

Concern& concern_of(api::CellStatus& status, Concern::Kind kind, std::string_view detail) {
  auto& concerns = *status.mutable_concerns();
  const auto found = std::ranges::find(concerns, kind, &Concern::kind);
  if (found != concerns.end()) return *found;
  Concern& added = *concerns.Add();
  added.set_kind(kind);
  added.set_detail(std::string(detail));
  return added;
}

// A subject is listed once, although a job is reported by each of its cells.
bool add_subject(Concern& concern, std::string_view subject) {
  if (std::ranges::count(concern.subjects(), subject) > 0) return false;
  if (concern.subjects_size() < kMostSubjects) concern.add_subjects(std::string(subject));
  return true;
}

}  // namespace

ConcernWords words_for(Concern::Kind kind) {
  switch (kind) {
    case Concern::certificate_expiring:
      return {"Certificates expire soon", "Renew them with 'ferry init --renew'.", "hosts", false};
    case Concern::certificate_refused:
      return {"Certificates are refused",
              "The network is fine. Give each host a new certificate with 'ferry init --renew'.",
              "hosts", false};
    case Concern::old_authority:
      return {"Hosts lag behind the authority's rotation",
              "Take the rotation's next step only once they have caught up.", "hosts", false};
    case Concern::reload_failed:
      return {"Controllers could not reload a file",
              "They still use its last good version. Mend it, and reload them again.",
              "controllers", false};
    case Concern::webhook_failing:
      return {"Webhooks are not delivered",
              "Their events are kept and tried again. Check each URL from the first cell's leader.",
              "webhooks", false};
    case Concern::job_halted:
      return {"A job has halted itself",
              "See why with 'ferry job show'. Deal with the cause, then 'ferry job resume'.",
              "jobs", true};
    case Concern::job_paused:
      return {"A job is paused", "It starts nothing until 'ferry job resume'.", "jobs", false};
    case Concern::job_failed:
      return {"A job has failed", "See what it left with 'ferry job show', and submit it again.",
              "jobs", true};
    case Concern::job_stuck:
      return {"A job is stuck", "'ferry job show' says what each guest is waiting for.", "jobs",
              true};
    case Concern::host_failed:
      return {
          "Hosts have failed their patch or are overdue",
          "Look at each, then 'ferry host retry' or 'ferry host skip'; after its job, uncordon it.",
          "hosts", true};
    case Concern::host_barred:
      return {"Hosts are given no more guests",
              "Guests died on them, or moves to them failed. Mend each, then uncordon it.", "hosts",
              false};
    case Concern::moves_keep_failing:
      return {"Guests keep failing to move", "'ferry migration explain' says why.", "vms", false};
    case Concern::name_conflict:
      return {"Guests share a name", "Delete the one that is not wanted, by its uid.", "vms",
              false};
    case Concern::guest_disobeys:
      return {"Guests are stopped or unresponsive",
              "Their agents keep trying. Look at their hypervisors, disks and consoles.", "vms",
              true};
    case Concern::false_report:
      return {"Hosts report on guests that are not theirs",
              "Their claims are refused. Find out whether their keys were stolen.", "hosts", true};
    case Concern::moves_stuck:
      return {"Moves are stuck",
              "Ask 'ferry migration explain' about each. Do not reboot their hosts.", "migrations",
              true};
    case Concern::moves_on_fallback:
      return {"Moves are on the fallback network",
              "Their guests run. Mend the main network, and they go back to it.", "migrations",
              false};
    case Concern::moves_on_small_segments:
      return {"Large packets vanish",
              "Moves carry on with small ones. Check the MTU between their hosts.", "migrations",
              false};
    case Concern::hosts_on_fallback:
      return {"Hosts are heard only over the fallback network",
              "They get no new moves until their main network is mended.", "hosts", false};
    default:
      return {"Something needs attention", "Ask a newer controller.", "hosts", false};
  }
}

void add_concern(api::CellStatus& status, Concern::Kind kind, std::string_view subject,
                 std::string_view detail) {
  Concern& concern = concern_of(status, kind, detail);
  if (add_subject(concern, subject)) concern.set_count(concern.count() + 1);
}

void merge_concerns(api::CellStatus& into, const api::CellStatus& from) {
  for (const Concern& part : from.concerns()) {
    Concern& whole = concern_of(into, part.kind(), part.detail());
    uint32_t fresh = part.count();
    for (const std::string& subject : part.subjects()) fresh -= !add_subject(whole, subject);
    whole.set_count(whole.count() + fresh);
  }
  std::ranges::sort(*into.mutable_concerns(), {}, [](const Concern& concern) {
    return std::pair(!words_for(concern.kind()).urgent, concern.kind());
  });
}

}  // namespace ferry::fleet
