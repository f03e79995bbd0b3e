# jobs-slow-source-hides-firmware: a canary with slow firmware passed if a very slow source fed it

**Fixed.** No release had it.

**How it showed.** The firmware and the canary's source both ran at a twentieth of their speed. The source was [shown to be slow](../weekend.md), which cleared the canary, and the roll went on to patch more hosts.

**Cause.** A canary whose speed nothing had shown passed like one that had been quick.

**Fix.** Such a host gets one more guest, from a source that is not known to be slow, and its soak does not end before that. Slow sources come last when a canary's guests are chosen.

**Test.** `SlowSources.OneThatIsVerySlowDoesNotHideSlowFirmware`.

**Cost.** That guest waits for the canary's link, so the roll does not widen until the slow moves to it have ended.

**What is left.** The canary still passes if no other source has a guest that fits it, or if the leader changes after the slow moves have ended. The next host with the patch then shows it.
