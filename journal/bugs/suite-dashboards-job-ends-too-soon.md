# suite-dashboards-job-ends-too-soon: a browser's test waited in vain to see a resumed job run

**Fixed.** The test was wrong. Found by the suite, under load.

**How it showed.** In night.test.ts, "marks a change of leader" never saw its job as `running`, once, at a load average of 160.

**Cause.** Its screenshot shows that the job was paused only after its last moves had begun, since the test before had taken 15 s. They ended during the pause, so the job completed as it was resumed.

**Fix.** The sources' uplink is slow from the end of the test that follows one move, until the controllers are thawed. No assertion has changed.
In one of ten runs after that, the source that loses power in the next test had two guests, and that test followed the link of the one that was not split. A first mend still began with the headline's first link, and failed in the same way once in ten runs. The test now demands that this link is a lost guest's, and follows that of the split one.

**Test.** That one.
