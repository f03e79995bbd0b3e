# Checking a roll from outside its rule

*2027-01-05*

Version 0.2 passed every test, and yet a roll froze 16 of 20 guests and completed. Our firmware could only be bad on every host and at once, which the canary
always catches. So the lab got [a BMC](../tests/lab/fleet/bmc.py) whose firmware can be bad in nine ways, on some hardware, and late; and the checks for
[the new rule](one-health-rule.md) were written from its statement, before its code was read.

| check | what it found |
| --- | --- |
| 22 cases on running processes, for the 16 faults that were known | At least one for each fails on `1594943`. All passed on the new rule at their first run |
| the simulator, with bad firmware in one run of ten | three bugs in the first 20,000 seeds, and five more in 40,000 with bad firmware in every run |
| nine things that an unlucky operator does after the first sign, chosen by reading the new code | seven did harm |

Four of those seven had one cause: **the evidence belonged to the job**, so it was lost with a cancellation, a rescue, or a second roll. It now belongs to the
patch level. We argued for having a roll take over every host at its level instead, which needs less code; but those hosts could then be neither evacuated nor rolled.
Evidence still doesn't cross from one job to another in a different cell. The other three were harm that had ended before it could halt anything: a reboot, a
hang that passed, and a hung guest that was deleted. These now fail the host, the hang at its second time.

**Two wrong guesses.** The first drafts of two tests passed on the old code: a host that panicked in mid-patch halted the old roll by its deadline, for the wrong
reason, and hung guests got hosts barred only in a roll, not in an evacuation. A test that was never seen to fail proves little. And a patch command that
simply slept could not show a second reboot after its own death, so the lab's flash goes on when its command is killed, as a real one does.

**The simulator judges the leader by its own API.** Judging by the truth would blame it for what it could not yet know, and the allowance for that would
have hidden the patch that began in the very step that opened a host with a broken card.
