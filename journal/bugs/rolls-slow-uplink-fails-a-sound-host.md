# rolls-slow-uplink-fails-a-sound-host: a slow uplink failed a sound canary

**Partly fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** The canary's guests came from another rack, over a slow uplink, and the canary failed as "much slower than before".

**Cause.** The source's test went to a host of its own rack. It was quick, which put the blame on the canary.

**Fix.** The test goes to an unpatched host of the slow host's rack, or else of any rack but the source's. Its own rate counts, since the planner calls no move slow that has its share of the uplink. A first draft judged the test only at its end, which came too late in 4 of 20 runs.

**A second cause.** With the source's uplink slow, the canary still failed in 4 of 20 runs, and later in 1 of 30. A trace of that run showed why: a congested uplink gave 0.2 MB/s in one spell and 1.3 MB/s in the next.
A source that sent five times its slow rate was taken to have recovered, though it was still at a fortieth of its link. The canary then seemed slow again, and the source had no guest left for a test.
A source now recovers only at a fifth of its link's speed. A first draft took a tenth, where one reading that was too high cleared the source and slow firmware together. The unit test caught that.
A scene that raises the uplink from 4 to 25 Mbit/s after the test failed 4 of 5 runs before the fix, and none of 10 after it. The form `source` then passed 40 of 40.

**What is left.** A slow uplink into a rack that has no unpatched host with room looks just like firmware that slows that rack. The form `alone` shows that. A concern still names the hosts, and not the uplink.
The other two forms keep their mark as expected failures, though they pass: the lab's slow link is erratic, and so few runs can't rule out a rarer cause.

**Cost.** A source that was found slow, and then stays under a fifth of its link, can't show a patched host's speed. Another host must.

**Test.** `slow_uplink_fails_a_sound_host`, and `SlowUplinks.*`.
