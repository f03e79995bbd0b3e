# transport-return: after a few outages of the main network, a pre-copy took over 10 s to resume

**Fixed.**

**How it showed.** In the scenario `two-networks`, a pre-copy waited about 9 s on the fallback network. In a scene with four outages in a row, it resumed 16 s after the fourth had healed, which breaks promise 4.

**Found by.** A developer, while reading a scenario's timings.

**Cause.** A pre-copy flees to the fallback network like any move, but may copy nothing there. Each return doubled the time for which the main network had to be steady before the next, from 2 s up to 32.

**Fix.** A move that can't go on where it is returns after 2 s each time (`path_finder.cc`).

**Test.** `precopy_waits_on_the_fallback` and `Finding.AMoveThatCannotGoOnWhereItIsReturnsAsSoonEachTime` fail without the fix. The case then passed 5 runs of 5, on a loaded machine.

**Cost.** Such a move follows a flapping main network back and forth, with a new epoch each time. Its guest runs on at the source meanwhile.

**Review.** A tester tried it on real processes: seven outages, some flapping, each resumed in 2.0 to 2.2 s.
