# rolls-job-gives-up-on-room-that-is-briefly-away: a job said "fits nowhere" of a cell that was not steady

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** It failed, or ran the unmovable command, just as the rack with the room came back, or while another job's guest took room on two hosts.

**Cause.** Its patience fell from 60 s to 5 s once all hosts were heard, but counted from the start.

**Fix.** jobs/patience.cc counts the 5 s from when the hosts are steady, and the moves that will free room have ended.

**Cost.** A true verdict may come later.

**Test.** `job_gives_up_on_room_that_is_briefly_away`, and `Patience.AJobWaitsForRoomThatIsOnlyAway`.

**The first fix caused a hang of two minutes.** It waited for every host to be steady, even a closed one, which offers no room. Emptied hosts that were being rebooted thus held up four jobs, and the audit failed at `ff29fdf`.
Only hosts that take guests must now be steady. `Patience.AClosedHostThatKeepsRebootingHoldsUpNoVerdict` shows it. In the audit the last job had ended 125 s after the faults, or never. In seven runs it now ended within 13 s.
