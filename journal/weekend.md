# A weekend that needs nobody

*2027-01-08*

**The problem.** Each kind of grey host had been tried alone. Nothing had shown that a roll of 6,000 hosts gets through all of them together with its default halts.
[scale.md](../docs/scale.md#a-weekend-that-needs-nobody) has the benchmark and its figures. This file has what it took to pass.

## A slow source was taken for bad firmware
A host that has just been patched is empty, so the planner prefers it. If its first guest comes from a slow source, it has "never been quick", and holds the roll. No guest may go to it in a hold, so nothing
could clear it, and the roll halted five minutes later. In the first full run nine hosts were doubted so, among the first 2,000.

| option | |
| --- | --- |
| hold only once two sources have shown it | bad firmware gets one more guest, and more patches begin meanwhile |
| believe the planner's verdict on which end is slow | it blames a source that is slow with two destinations, which is just what slow firmware looks like |
| let the suspect send a guest back | it would clear firmware that only receives slowly |
| **hold as before, and let the source send one guest to a host without the patch** | chosen. It exposes nobody, and costs one more move. Those holds lasted 3.5 s on average |

Only the last was built. A wrong guess was that it is enough. The ninth doubt fell on a source's last guest, so there was none left to send, and the run stood at 1,976 hosts until we stopped it.
The last wave has the same trouble, since it leaves no unpatched host open. So two more things now clear a host. One is that another host, which was slow with that source, has since been quick.
The other is a presumption: the source can't be tested, it has never been quick, and the patch has been quick on eight hosts of that hardware for each on which it has not.
Its price is that firmware which slows only a few hosts, or begins to in the last wave, is seen there only with the next source.

The second full run got past twelve such doubts. After 17 hours it had patched 4,650 hosts, where the calm run had 4,842. Then it was held for good at 4,844, by a second wrong guess: that a host gets at least a fifth of what its source sends.
That source had five moves at once. What is compared now is the rate of all of the source's moves together.
With that, a smaller run completed by itself in 14.2 hours, through 14 reboots of switches and three deaths. It had 1,000 hosts, of which 60 were slow and 300 could be down, four canaries of each kind, and hours of 45 s.

That comparison was too kind by itself: a source at a quarter of its speed cleared firmware that ran at a sixteenth. So the source's rate, shared among the moves that it had when the doubt arose, must also be
under 15% of the host's rate before its patch. A source that has since been five times as quick clears nobody. The runs above were made before these two rules.
With them, one rough run of 1,000 hosts completed by itself (`--cells 2 --hour-s 20 --seed 18211`), and its bad firmware halted at one host. It had no calm run beside it.

## Guests that die by themselves
The roll went on past the death of a guest that it had never touched, but ended as `failed`. It now leaves that guest out of its count, and names it in its reason.
To keep the count and still complete would have broken the rule that no completed job has lost a guest.

A death on a patched host still halts the roll, and in a real fleet half of all chance deaths fall there. Forgiving as many as die on unpatched hosts would let firmware that kills rarely go further than it did in 0.3.
So the benchmark kills only untouched guests.

## Silent racks
A new leader could not tell whether a patched host or its rack had fallen silent first. The old leader now stores when a silence is the host's own. Storing the opposite, that it is the rack's, would be
safer with an old store, but it would miss a leader that is cut off together with the rack.
It stores that of unpatched hosts too. Otherwise neighbours that had long been silent excused a canary that fell silent in an election.

A rack whose hosts all have the patch still holds the roll. But a hold spreads the patch no further than a halt, so one silence that began everywhere at once now gets the patch's deadline, and not five minutes.
Keeping one host of each rack unpatched until the last wave would make such racks rare. That was not built.

Firmware that floods its switch silences unpatched hosts too, so the rule takes it for a failed switch. On model hosts, with one canary and a soak of 60 s, it got this far:

| it silences its rack | racks | hosts | the roll then |
| --- | --- | --- | --- |
| 10 s after the patch, with one kind of hardware | 2 of 8 | 2 | waits, and is shown as stuck |
| the same, with two kinds | 4 of 8 | 4 | the same |
| 90 s after the patch, so after the canary's soak | 3 of 5 | 11 of 30 | halts, but only because one silent rack had no unpatched host |


## Making room
A plan was made afresh after each step, and the greedy search need not find the same plan twice. A notice showed that, but any ceiling does the same. We drew 102,031 plans of two or more steps, for
evacuations of four to six hosts, and disturbed each of their 224,498 steps in two ways. These are the cases that then got stuck:

| | that step is held up | only that step is taken |
| --- | --- | --- |
| a new plan each time | 40 | 566 |
| the rest of the plan is kept | 40 | 39 |
| and the evacuated host's guests wait for it | 0 | 13 |
| and a full host counts as one that can be freed | 0 | 0 |

The plan was not stored at first, so an election between two steps had the first row's odds. [It is now](bugs/jobs-election-loses-a-plan.md).

## A rack's limit under 0.3
Refusing the limit while a controller is old does nothing for a roll that is taken back to 0.3. So the field that 0.3 reads as a cell's ceiling also holds no more than the rack's limit, and the true share has a new field.

## A destination at a hundredth of its speed
One host with four guests of 192 MiB was evacuated over links of 400 Mbit/s, which allow 16 s. One of three destinations carried 4 Mbit/s. In three runs on a busy machine the job took 21.0, 22.3 and 22.5 s.
The next guest started after 3.2 to 3.9 s, the slow pre-copy was left after 3.9 to 5.1 s, and `hosts_slow` was raised each time. That is [as at a tenth](grey-hosts.md).

## Where the main job idles
In one hybrid run, on a busy machine, the roll started nothing for 13.5 s of the switch's reboot, and for about 4 s each during the first wave's patches and the election. The last patch took another 5 s.
The hold can't go, since a test of bad firmware demands it. The rest is the tail. One rack has two fifths of the memory, and only one host of a rack sends at a time, the heaviest last. So that rack sent from 15 s to 101 s.

[A trial](experiments/heavy-racks-first.patch) let a rack have senders in proportion to its load, and took heavy hosts first in the last two waves, both only in hybrid mode. On a quiet machine the job then took 77.3 and 74.4 s (seeds 96101 and 96102),
against 86.0 s without it (96101). The mean stall was 0.004 s against 0.005. Those are too few runs to claim a gain, and the two changes were not measured apart.

## The first whole rough run
With the seed 177446 at `f3edb72`, under a load average of 50 to 150, the rough roll completed by itself in 23.76 hours, and was held for 6.89 of them. The calm one took 20.63, so the ratio is 1.152, against a target of 1.15. We did not run it again.
After 21 hours it had 5,950 hosts, and after 22 and 23 it had 5,997. So the last three hosts set its time; we did not look at why, but slow hosts that are left for last would do that.
That commit lacks three later fixes, each of which had let bad firmware past its halt. [Later runs](end-of-a-roll.md#scouts) find slow hosts early.
