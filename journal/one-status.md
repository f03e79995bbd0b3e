# One status, judged once

*2027-01-05*

## The problem
An operator's drills on `1594943` got three green tiles beside 36 hung guests, "LOST 0" with 54 lost, and "Nothing needs attention" with a controller and
its store member dead. Four places decided whether all was well: the CLI's `status.cc`, the dashboard's `answers.ts` and `incidents.ts`, and `alerts.yml`. Each knew
of some troubles, and each had its own thresholds: a pause was grave after 30 s in the browser, after 60 s for Prometheus, and never in the CLI. Events had none of it.

## One list
A cell reports what it can see, and each controller's [watch](../src/programs/controller/status/watch.cc) joins the cells' lists with its own findings. [One table](../src/programs/controller/status/words.cc)
gives every kind its words, its rank and its severity. The clients only show the result. The options were argued, not built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| who judges | every controller, for the whole fleet | the cells' leaders, as before: a cell without a leader, or a store that takes no writes, then has nobody to tell of it |
| what replaces the alerts' `for:` | each kind has a grace, during which it is a *notice* | leaving the delays to Prometheus: a webhook would page for every election |
| how one controller learns of another's trouble | in its heartbeat, with digests of its files | through a cell that it leads, as before: a controller that leads none stayed silent |
| a cell that has no leader | its concerns and jobs stand as last seen | dropping them: every election would "clear" a lost guest, and then page again |
| who sends events | the first live controller, which reads the last one's events to learn what has been said | each for itself, which says everything three times; a list in the store, which is one more thing to lose |
| where to blame a pause | a rack, or the cell if more than three have trouble | the dashboard's search over paths, hosts and uplinks, which was 130 lines, and named the rack in the case that matters |

Two things are still judged elsewhere, because no controller can: the dashboard's "lost the controller", and the alert that none answers.
Events pass through the store, so at first a store that was down reached the alerts but no webhook. Each controller that is cut off now posts that one concern itself,
since without the store none can tell which is the first. It waits for the minute that makes it critical, or every start would be announced as an outage.

## A job's counts
They were counters, which a move raised and nothing lowered, so a guest that died after its move stayed "moved". Now each guest records the unfinished jobs that moved it,
and a job's view counts its guests. Only the number lost is still kept in the job, since deleting a lost guest must not make its job a success.

A job that has lost a guest, or left one sick, ends as `failed`. We first looked at sickness only at the instant of the job's end. In 3 of 30,000 seeds the simulator then failed a job
for a guest that was stopped for a moment just after its move. So a job now waits up to 30 s for its sick guests.

## Time left
The [old estimate](rolls-that-stop.md#time-left) modelled a roll's waves and its slow tail, from the pace since the job began. It knew nothing of a job that had stopped or slowed, and said
"11 s left" for five minutes. The new one divides what is left by the progress of the last third of the time for which the job has run unchanged; for a job that is not a roll, of a minute at most.
A pause, a hold or a change of limits starts that time again. With no progress in it, there is no estimate. A roll's hosts and its bytes count alike, and it gets none until a tenth is done.

One run each, on a busy machine, with 9 hosts and 27 guests:

| job | error at 25%, 40%, 50%, 65% and 80% of its time |
| --- | --- |
| an evacuation, 37 s | -3%, +3%, 0%, +4%, -2% |
| a roll with a canary, 71 s | none yet, -12%, -14%, +50%, +28% |

So on a small roll it is no better than the old model, which was within 25% on the main job; a roll of few waves advances in steps. We accept that for an estimate that can't stand still, and that
needs no copy of the roll's rules. It has not been measured on a roll of thousands of hosts. The first picture of an outage showed "8 min 48 s" beside "0 Mbit/s", as the last bytes before the cut
left the window, and the tutorial showed "134h05m" as the first bytes came after one. So there is now no estimate without progress in the later half of the window, nor while all
of a job's moves are paused, nor for 2 s afterwards. A roll's also includes its last soak. The table is from before these changes.
