# rolls-slow-uplink-fails-a-sound-host: a slow uplink failed a sound canary

**Partly fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** The canary's guests came from another rack, over a slow uplink, and the canary failed as "much slower than before".

**Cause.** The source's test went to a host of its own rack. It was quick, which put the blame on the canary.

**Fix.** The test goes to an unpatched host of the slow host's rack, or else of any rack but the source's. Its own rate counts, since the planner calls no move slow that has its share of the uplink. A first draft judged the test only at its end, which came too late in 4 of 20 runs.

**What is left.** With the source's uplink slow, the canary still failed in 4 of 20 runs under load, after all of its source's guests had left. The cause was not found, so both forms are expected failures, though the other passed 20 of 20.
A slow uplink into a rack that has no unpatched host with room looks just like firmware that slows that rack. A concern still names the hosts, and not the uplink.

**Cost.** None.

**Test.** `slow_uplink_fails_a_sound_host`, and `SlowUplinks.OneIsToldFromSlowFirmware`.
