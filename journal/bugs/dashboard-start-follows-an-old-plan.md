# dashboard-start-follows-an-old-plan: Start moved a guest under the words "No guest would move"

**Fixed.**

**Who found it.** An independent check of the dashboard, by a model, in a real browser on a lab fleet.

**How it showed.** A guest was created on a host between the dry run of its evacuation and Start.

**Cause.** Only an edit of the form outdated a plan.

**Fix.** A plan shows its age. Start makes it again, and if other guests would move or fail to fit, shows the new one and starts nothing. That one can be started for 30 s with no further check, since a busy fleet's plan differs each time. A Start that is repeated after a time-out is not checked either, since its own job may have changed the plan.

**Test.** The last two of `web/test/clicks.test.ts`.

**Cost.** One more dry run for each job.
