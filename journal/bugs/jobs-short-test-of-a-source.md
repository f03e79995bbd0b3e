# jobs-short-test-of-a-source: a slow source whose last guest was small halted a roll

**Fixed.** In 0.3 any slow source can halt one.

**How it showed.** A rough weekend (seed 211701) halted at 2,694 hosts, as a sound host was "much slower than before". Its source was one of the slow ones. That source's test took 3.7 s, which is too short for a path to be called slow, and it had no other guest.

**Cause.** [The presumption](../weekend.md) for a source that can't be tested did not clear the host. The logs don't say why, and the code had three ways to fail.
One quick reading, however old, ruled it out. Its result was kept where any earlier slow path of that source overwrote it. And it then had to pass the arithmetic that protects a canary, which a source at just a tenth of its speed may not.

**Fix.** The presumption goes by the rate of the test, if there was one, and is kept with the host that it clears. It still needs eight hosts that are quick with the patch for each that is not.

**Test.** `SlowSources.OneWhoseTestIsTooShortIsBlamedIfThePatchHasBeenQuickOnManyHosts`, which has the first of the three.

**Cost.** Firmware that slows fewer than one host in nine is not seen with a source that can't be tested and has under half of the usual speed. Before, that took a source at 15%.

**What is left.** Before eight hosts have been quick, such a source still halts the roll.
