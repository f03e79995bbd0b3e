# suite-races-in-tests: several tests could fail, or miss a fault, by their own timing

**Fixed.** The faults were the tests'.

**Found by.** The suite under load, and its readers.

**How it showed.** The first five rows were seen under load. The others were found by reading.

| test | cause | fix |
| --- | --- | --- |
| `a_hung_stream_delivers_its_frames_late` (9 runs of 430) | a detour over small segments left stale frames of its own, before the hang's | it waits for a frame of the hung epoch, and the counter must rise after the hang has ended |
| the audit's ceilings and budgets, in hybrid mode (5 tamperings of 7 missed) | a move counted as in flight only from its handover | it counts from the start of its pre-copy |
| the audit's `completed_means_done` (2 drills, at a load average near 200) | it took no sample in the half second after a job had rightly completed | only then is the next sample believed, and only if no guest's own record shows it running there |
| `an_agent_hands_no_guest_to_a_revoked_key` (once) | it verified the guest while the job was trying again | it first waits until the leader has dropped the revoked host, and then demands again that nothing was committed |
| `a_patch_that_fails_after_a_hiccup_of_the_store_has_failed` (once) | it looked for etcd among a machine's processes, and another of them ended meanwhile | it passes over one that has ended. Three tests that list a process's descriptors likewise pass over one that was closed |
| `an_ordinary_resume_costs_at_most_4_kib` | it looked for a pause only from after the cut had landed | it looks from before |
| `a_policys_mode_overrides_the_jobs` | it read the agents' logs without waiting for them | it waits for both moves' last lines |
| two tests of disobedient guests | they had to act within a pre-copy of 1.3 s | the pre-copy is held half way until they have |
| tests that poll for the state `postcopy` | in hybrid mode it may last less than one poll | the rigs set post-copy for a test that names no mode |

**Test.** [Counts](../test-time.md#counts-under-load) has the first one's runs.

**Cost.** None.
