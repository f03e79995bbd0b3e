# The stall that Ferry reports

*2027-01-05*

**The problem.** A check from outside moved a VM that wrote to slow storage. It froze for 3.2 s, and Ferry reported 74 ms, because the figure left out the
blackout. Another move of 40 s was given 53 s of stall: the agent counted each fault message as a vCPU, but a signal makes a waiting thread fault
again, and QEMU's other threads fault too. The lab never noticed, since it takes its figures from the guests. It now compares the two in every run.

| who measures the waits | verdict |
| --- | --- |
| the agent, counting threads instead of messages | argued. It can't tell a vCPU from an I/O thread. It misses the time before it reads a fault and after it wakes the vCPU, which is a large part of a short wait, and all of the time in which it is itself frozen or dead |
| the hypervisor, in its answer to `Query` | argued. The figure is up to a second old, and the end of a move would have to wait for one more answer |
| the hypervisor, in shared memory (chosen) | one word for each vCPU, at the end of the page log. It is always current, and outlives an agent |

The agent's own account of waits is gone. The price is that a real VM's threads are now sampled every millisecond while it is split, and not only in the lab.
The lab's check and Ferry's figure now start from the same clock readings, so the check proves the path from there to the API, and not the readings.

**The blackout spans two hosts.** The source says for how long the guest has been stopped when it sends the state, and the destination's guest carries that
stop on until it runs. Only the time on the way needs two clocks. It is limited to the time since the destination invited the state, so a wrong clock
does little harm. We first planned to estimate the clocks' offset from pings, but a queue in one direction puts half of its delay into that estimate.
