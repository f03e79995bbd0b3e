# The drafts of 0.3 are not in this history

*2027-01-05*

Most of version 0.3 was written on a branch whose test suite failed, and the commits of that branch were not kept. Its last state came in as `08eeefa`
(the code) and `70a0d07` (the documents). The journal still names those commits, to tell apart figures that were measured at different times.
None of them can be checked out. All are later than `1594943` and earlier than `08eeefa`:

`026f1c1` `057882d` `0654d73` `0d501b2` `104e8e3` `119a3d0` `123d257` `125c60a` `15c526d` `1add984` `1aef6d8` `1ebd4fa` `2a6caec` `2bc4a15` `32257b4`
`334e904` `33fa711` `3579b6c` `36bef6d` `38dc37d` `3eb05df` `4dc6307` `53c050b` `591abcd` `5a04fff` `5d15e0d` `61da680` `67cfbee` `6a2bb69` `6a8037f`
`6dbd92d` `76beabc` `78bd9ac` `79920c7` `7f47cb8` `7f7d3a8` `81b56d9` `8b9e46b` `8d11f8a` `8e8ba54` `96e4fa3` `a005685` `a0de527` `a18cdb4` `a1f2a7a`
`a26f6ca` `b4464fc` `b866a07` `ba5e540` `ba8768b` `bf9fc82` `c18394c` `c82b75b` `c8c5ffb` `c8ff880` `cc1f29a` `cd5ff09` `cfce387` `d2ea8d0` `d7845a3`
`dcd9738` `dce62c1` `dd11c5d` `e0beb23` `e350a94` `e4c7513` `e4f56af` `eaaa072` `f161852` `f2d780f` `fcaf502` `fd5cf86` `ffb14bb`

## The drafts after 0.4
*2027-01-09*

The same happened to the work between `202b616` and `d7d54cd`, whose fuzzers failed. The documents call each of these `d7d54cd-draft`:

| draft | what was measured at it |
| --- | --- |
| `489452c` | the main job, and the suite's time |
| `45402d7` | the whole load on 160 machines |
| `218cdb1`, `62266f0` | the control plane, on eight machines and on one |
| `9978738d` | a controller's hour |
| `b266279`, `f1e29ba` | the rough weekend, and the forecasts |
| `2a3bc30` | the check of the promises |
