# second-job-takes-the-room-of-the-first: two jobs passed their rehearsals, and one failed for lack of room

**Open.** It is fixed for nearly all pairs of jobs in a cell of up to 10,000 hosts times guests. Found by reading, by a model.

**How it shows.** Each of two evacuations has a guest that may go only to one spare host, which holds one. Both are accepted, and the first fails. Under fake time, 14 of 320 random pairs of jobs in nearly full cells ended so.

**Cause.** A rehearsal kept room for other jobs' guests only by their sizes and groups. And no job looked ahead while another was emptying hosts.

**Fix.** Up to four jobs are rehearsed one after the other, in their order or its reverse. None takes a step after which that would not fit. They then follow those courses in turn. A new job is refused if the jobs under way need its room. If it would leave one of them without room, its dry run says so, but it is accepted, as a cordon would be. An urgent job is exempt from all this.

**What is left.**
- A larger cell has none of this, since several rehearsals for each step or request would hold up its leader. There a lone job looks for a way on only once it is stuck.
- 7 of about 1,800 random pairs still fail, with "fit nowhere": seeds 718, 720, 1402, 1887, 2027, 2074 and 2587 of `FullCells.TwoJobsDoSoTogether`, which runs the first 100. They were not traced to the end. The search is greedy, and a dry run's course is not kept for its job.

**Cost.** Jobs that follow their courses don't overlap, so a roll may wait for the whole of another. A step costs up to two rehearsals for each job.

**Test.** `second_job_takes_the_room_of_the_first`, whose form `large` is expected to fail, and `FullCells.TwoJobsDoSoTogether`. A lone job with no fault completed on real processes in all of 706 fresh random cells before this change, and in all of 86 after it.
