# guest-restarted-agent-forgets-a-dying-process: a restarted agent called its host safe while a process that it had killed was still ending

**Fixed.**

**Found by.** Reading, after [an earlier fix](guest-old-process-outlives-an-evacuation.md).

**Cause.** Only the agent's memory listed those processes.

**Fix.** Each is also noted in the run folder, by its id and the time of its start, before it is killed. The next agent waits for those that are left.

**Test.** `restarted_agent_forgets_a_dying_process` failed before the fix. It holds a second thread, since a process whose first thread is held still looks like a live guest, and is adopted.

**Cost.** The 30 s for which a host waits begin again with each agent.
