# What an election makes a roll forget
*2027-01-09.* A model read every field of `Host::Watch` and `Job::Watch`. [elections_test.cc](../src/core/fleet/jobs/elections_test.cc) runs ten rolls, good and bad, with an election after each step in turn.

| fields | after an election |
| --- | --- |
| `failed_arrivals`, `untimed_pages`; `best_rate` once it is quick; `slow_with`, `slow_rate` and `slow_shares` of a slow host; a visit's `repeats` | They are now stored. |
| `soak`, `last_unwell`, `suits_no_guest`, `cannot_be_timed` | The soak starts again, and the next plan sets the last two. |
| `unwell_since`, `first_ailing`, `last_ailing`, `ailing_since`, `waited_for_job_at` | The host fails later. It holds the roll, or counts as down, until then. |
| `hung_guests`, `hung_in_move_at`, `silent_at` | Guests that still hang are counted again. Their verdicts are stored. |
| `asked_if_safe`, `patch_began`, `saw_patch_begin`, `run_ended_at` | The question or the command is repeated. The patch's start is stored. |
| the five times of a rack's outage | They are worked out again from the stored findings, and the roll is held for 12 s again. |
| `vetoes`, `put_off_until`, `put_off_for`, `awaited_guests` | The operator's command is asked again sooner. |
| `presumed_slow`, `has_sent_quickly`, `test_rate`, `slow_send_rate`, `tested_at`, `doubted_at`, `sources_in_doubt` | The source is tested again. |
| `has_sent` | One more guest may leave early. |
| `silent_with_guests_at` | A host that the leader has never heard gets a longer wait. |
| `other_parts`, `other_rolls_doubt`, `news_at`, `halted_in`, `hold`, `is_held` | The roll starts nothing until it has news. |
| `turn_at`, `asks_for_turn_since`, `wants_place_since`, `idle_turns` | The cell waits for news, and may get its next turn earlier. |
| `allowances`, `width`, `awaits_canary`, `awaits_place`, `too_early`, `silent_racks`, `racks_set_aside`, `looked_at` | Each step works them out afresh. |
| `done`, `progress_at` | A job is called stuck later. One that was stuck stays so. |
| `measured_for`, `recent_rate` | A host that got a guest unwatched [is timed again](bugs/rolls-hidden-speed-passes-slow-firmware.md). Under 3 s of finished moves are forgotten. |
| `rack_heard_for`, `witnesses`, `only_hung_guests_since` | The next outages, or another minute, show them again. |
| `course` | The new leader rehearses again, and [searches for a detour](bugs/rolls-busy-cell-loses-its-course.md) if that fails. |
