# starved-resumes-above-the-floor: with agents that run every 3 s, some resumes take 12 to 15 s

**Open.** Found by an independent check of the fix for starved agents, by a model.

**How it shows.** [B49](B49-starved-agents.md) gives the floor as 3.3 s, and at 3 s a plain resume takes 8.7 s. After a cut at the handover it takes 11.7 s, in which the guest makes no step. A pre-copy whose destination's agent had restarted takes as long, and an idle guest before its dirty sync 14.7 s. B49 admits the last two.

**Cause.** In these states `Destination::ask_for_first_page` asks for nothing, so the first page costs one or two more round trips.

**Fix.** None has been tried.

**Test.** `starved_agents_resume_late_above_the_floor` is expected to fail.
