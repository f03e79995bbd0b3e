#include "programs/controller/status/words.h"

#include <algorithm>

namespace ferry::controller {
namespace {

using api::Concern;

constexpr auto kCritical = Concern::critical;
constexpr auto kWarning = Concern::warning;

struct Words {
  Concern::Kind kind;
  Concern::Severity severity;
  int grace_s;  // for so long it is only a notice, since such things usually clear by themselves
  const char* subjects;
  const char* title;  // also the name of its section in docs/guides/runbook.md
  const char* advice;
};

// Of two that are equally severe, the earlier is the worse. So a cause comes before its effects.
constexpr Words kWords[] = {
    {Concern::guest_runs_twice, kCritical, 0, "vms", "VMs run on two hosts",
     "Both copies may be writing to the disks. Stop one at once with 'virsh destroy'."},
    {Concern::guest_lost, kCritical, 0, "vms", "Guests are lost",
     "Lost is final. Tell their owners, then 'ferry vm delete' each by its uid."},
    {Concern::guest_presumed_lost, kCritical, 0, "vms", "Guests are presumed lost",
     "Nothing is destroyed. Bring their silent hosts back, or declare them dead."},
    {Concern::guest_disobeys, kCritical, 0, "vms", "Guests are stopped or unresponsive",
     "Their agents keep trying. Look at their hypervisors, disks and consoles."},
    {Concern::store_alarm, kCritical, 0, "store members", "The store has raised an alarm",
     "It takes no writes, so no cell can be led. If it is out of space (NOSPACE), run 'ferry-store "
     "clear-alarm'."},
    {Concern::store_unreachable, kCritical, 60, "controllers", "The store is out of reach",
     "Guests and moves carry on, but all else here is as last seen. Run 'ferry-store status'."},
    {Concern::moves_stuck, kCritical, 30, "vms", "Moves are stuck",
     "Ask 'ferry migration explain' about each. Do not reboot their hosts."},
    {Concern::moves_paused, kCritical, 60, "vms", "Moves are paused",
     "Mend the network, and reboot neither end. Each move resumes within 10 s of the path "
     "healing."},
    {Concern::cell_without_leader, kCritical, 60, "cells", "Cells have no leader",
     "Their guests and moves carry on. Their jobs and concerns are as last seen."},
    {Concern::guest_conflict, kCritical, 0, "vms", "Hosts contradict each other about guests",
     "Look at each host that claims one, then 'ferry vm settle'. A key may be stolen."},
    {Concern::false_report, kCritical, 0, "hosts", "Hosts report on guests that are not theirs",
     "Their claims are refused. Find out whether their keys were stolen."},
    {Concern::job_halted, kCritical, 0, "jobs", "A job has halted itself",
     "See why with 'ferry job show'. Deal with the cause, then 'ferry job resume'."},
    {Concern::host_failed, kCritical, 0, "hosts", "Hosts have failed their patch or are overdue",
     "Look at each, then 'ferry host retry' or 'ferry host skip'; after its job, uncordon it."},
    {Concern::host_set_aside, kCritical, 0, "hosts", "A roll has set hosts aside",
     "Nothing points to the patch. Mend the cause. If a host is cordoned, then uncordon it if it "
     "is patched, and "
     "retry it if not."},
    {Concern::job_failed, kCritical, 0, "jobs", "A job has failed",
     "See what it left with 'ferry job show'."},
    {Concern::job_stuck, kCritical, 0, "jobs", "A job is stuck",
     "'ferry job show' says what each guest is waiting for."},
    {Concern::hosts_silent, kWarning, 300, "hosts", "Hosts are silent",
     "Silence destroys nothing, and their guests may well be running. Check their switch, then "
     "their agents."},
    {Concern::host_dead, kWarning, 300, "hosts", "Hosts are dead",
     "Mend each, or take it out of the hosts file."},
    {Concern::host_quarantined, kWarning, 0, "hosts", "Hosts are quarantined",
     "They are back after being called dead. Look at each, then uncordon it."},
    {Concern::controller_dead, kWarning, 300, "controllers", "Controllers are dead",
     "The others lead their cells. Start them again."},
    {Concern::store_member_down, kWarning, 300, "store members", "Store members are down",
     "The store stops if it loses its majority. Run 'ferry-store status'."},
    {Concern::files_differ, kWarning, 60, "controllers", "Controllers' files differ",
     "Each cell obeys only its leader's copy. Give all the same files, and reload them."},
    {Concern::job_late, kWarning, 60, "jobs", "A job will not finish in its window",
     "It halts when its window ends. Raise its limits, or move the end, with 'ferry job change'."},
    {Concern::job_paused, kWarning, 0, "jobs", "A job is paused",
     "It starts nothing until 'ferry job resume'."},
    {Concern::job_held, kWarning, 0, "jobs", "A roll is held",
     "It goes on by itself once its patched hosts are well, and otherwise halts."},
    {Concern::moves_keep_failing, kWarning, 0, "vms", "Guests keep failing to move",
     "'ferry migration explain' says why."},
    {Concern::hosts_slow, kWarning, 30, "hosts", "Hosts are slow",
     "Guests go elsewhere if that is quicker. Check each host's card, cable and port."},
    {Concern::name_conflict, kWarning, 0, "vms", "Guests share a name",
     "Delete the one that is not wanted, by its uid."},
    {Concern::moves_on_fallback, kWarning, 30, "vms", "Moves are on the fallback network",
     "Their guests run. Mend the main network, and they go back to it."},
    {Concern::hosts_on_fallback, kWarning, 30, "hosts",
     "Hosts are heard only over the fallback network",
     "They get no new moves until their main network is mended."},
    {Concern::hosts_run_no_guests, kWarning, 0, "hosts", "Hosts can start no guest",
     "Their kernel has no Landlock. Turn it on, or set unconfined-guests for their agents."},
    {Concern::moves_on_small_segments, kWarning, 30, "vms", "Large packets vanish",
     "Moves carry on with small ones. Check the MTU between their hosts."},
    {Concern::moves_forwarded, kWarning, 30, "vms", "Moves go through a third host",
     "Their guests run. Mend the path between their two hosts, and they go back to it."},
    {Concern::version_refused, kWarning, 0, "hosts", "Hosts run a version that is refused",
     "Upgrade the older side."},
    {Concern::hosts_between_cells, kWarning, 30, "hosts", "Hosts share a guest across cells",
     "Wait for its move. If that has ended, put both hosts in one cell again, and delete it."},
    {Concern::certificate_refused, kWarning, 0, "hosts", "Certificates are refused",
     "The network is fine. Give each host a new certificate with 'ferry keys sign'."},
    {Concern::certificate_expiring, kWarning, 0, "hosts", "Certificates expire soon",
     "Renew them as security.md says."},
    {Concern::old_authority, kWarning, 30, "hosts", "Hosts lag behind the authority's rotation",
     "Take the rotation's next step only once they have caught up."},
    {Concern::reload_failed, kWarning, 0, "controllers", "Controllers could not reload a file",
     "They still use its last good version. Mend it, and reload them again."},
    {Concern::spread_narrowed, kWarning, 0, "vms", "Guests had to gather in one rack",
     "One switch can now silence more of their group. Move one with 'ferry migrate VM --to HOST'."},
    {Concern::rule_unused, kWarning, 300, "rules", "Budgets or policies select no guest",
     "They protect nothing. Try each selector with 'ferry vms --selector'."},
    {Concern::webhook_failing, kWarning, 30, "webhooks", "Webhooks are not delivered",
     "Their events are kept and tried again. Check each URL from the first controller."},
};
constexpr Words kUnknown{
    {}, kWarning, 0, "hosts", "Something needs attention", "Ask a newer controller."};

auto row_of(const Concern& concern) {
  return std::ranges::find(kWords, concern.kind(), &Words::kind);
}

}  // namespace

void rank(google::protobuf::RepeatedPtrField<Concern>& concerns, double now) {
  for (Concern& concern : concerns) {
    const Words& words = row_of(concern) == std::end(kWords) ? kUnknown : *row_of(concern);
    if (concern.title().empty()) concern.set_title(words.title);
    concern.set_runbook(words.title);
    concern.set_advice(words.advice);
    concern.set_subjects_are(words.subjects);
    concern.set_began_at(std::min(concern.began_at(), now));  // whoever dated it may be ahead
    const bool is_new = now - concern.began_at() < words.grace_s;
    concern.set_severity(is_new ? Concern::notice : words.severity);
  }
  std::ranges::stable_sort(concerns, {}, [](const Concern& concern) {
    return std::tuple(-concern.severity(), row_of(concern), -int64_t{concern.count()});
  });
}

}  // namespace ferry::controller
