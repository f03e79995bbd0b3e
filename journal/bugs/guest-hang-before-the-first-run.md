# guest-hang-before-the-first-run: a move whose guest hung between its Load and its Run stood at 99%, and did not say why

**Fixed.**

**Found by.** A reader of the code. Its developer then ran it.

**How it showed.** Every page arrived, but the move and its job did not end, and had no reason. `ferry status` listed the guest as unresponsive. The move could not be aborted, and the runbook's advice, to delete the guest, was refused.

**Cause.** A source frees its image only once the guest has run on its destination. That is meant: the image may be the only sound copy. Nor can the source take the guest back, since the hung process has been told to run (promise 1). But nothing told the operator of this wait.

**Fix.** The move and its job say what they wait for. The runbook says how to end it: kill the hung process, and the guest is lost, with its image kept on the source. The move still does not end by itself while the guest hangs.

**Test.** `move_of_a_hung_guest_does_not_say_why` failed in its one run without the fix. It and its form `killed` passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester read the change, ran nothing, and found no fault.

**Review.** A second tester restarted the leader, and then the destination's agent, during the hang, in four runs on real processes. In one, both reasons were empty just after the agent's restart. They were there 12 s later in the two runs that waited so long. Every move ended rightly once its guest recovered or was killed.
