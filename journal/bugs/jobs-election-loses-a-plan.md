# jobs-election-loses-a-plan: an election between the moves that make room left a job stuck, although its dry run fitted

**Fixed.** No release had it.

**How it showed.** In a very full cell of four hosts, an evacuation failed whenever the leader changed between 0.05 and 1.2 s after it began.

**Cause.** The search for room is greedy, and need not find again a plan whose first steps have been taken. Only the leader's memory had the rest of the plan. It also crossed a step off as the move began, so an aborted move lost its step.

**Fix.** Each guest's record has its step, which is owed until the guest has moved ([steps_aside.h](../../src/core/fleet/jobs/steps_aside.h)). An evacuation's own guests also wait while a step is being aborted. A step is given up after three failures in a row.

**Test.** `MakingRoomInPart.APlanIsFinishedByTheNextLeader` holds an election at each of 30 moments, in two scenes. 24 of those 60 failed before.

**What is left.** A leader of 0.3 makes no room, and a store that goes back may lose the plan. A dry run also can't foresee a host that falls silent, or a guest that is created meanwhile.
