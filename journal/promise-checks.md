# Every run of the check of the promises

Every run of [the check](../tests/promises/README.md) on 0.3 and 0.4, oldest first, under the commit whose programs it ran. The check was written independently of those programs. The machine had 32 cores, and was busy with other tests.
Two trials of under a minute, with no faults, are left out, and so is one run that could not start.

[The runs from seed 38000](#the-runs-from-seed-38000), [those from 39000](#the-runs-from-seed-39000), [those from 43000](#the-runs-from-seed-43000) and [those of 0.4](#the-runs-from-seed-44000) have sections of their own. **At `0e0c298`, the last commit before them, only P18 was broken:** [a job's count of moved guests can fall](bugs/jobs-moved-count.md). That is no proof of the other rows. Runs of some minutes miss most of
the bugs that [scenes of their own](../tests/bugs/README.md) show, and a row that [an open bug](bugs/README.md) breaks is broken whatever these runs saw.

| broken | the bug | how that is known |
| --- | --- | --- |
| P18 | [jobs-moved-count](bugs/jobs-moved-count.md), which is new | a reproducer |
| P85, with seed 36007 | [jobs-halt-in-one-cell](bugs/jobs-halt-in-one-cell.md), which is new | a reproducer |
| P7 | [status-lost-move-count](bugs/status-lost-move-count.md), which is new | a reproducer |
| P24, P44 to P47, P55, P57 and P85, in runs with late requests | B3, though B16, B37 and the halt's bug may have a share | by the symptom |
| P27, P40 | B15 | by the symptom |
| P14, P38 | B17 | by the symptom |
| P53 | B18 | by the symptom |
| P57, in other runs | B37 | by the symptom |

Until seed 36042 a late request came on a new connection, as through a proxy, which B3's first fix did not stop. Since then it comes on the connection that it was sent on, or on either if it carries the CLI's stamp.

The rules were ported while these runs went on. Where one objected to something that 0.3 documents, or that a lost store explains, it was corrected, and each such excuse is in
[the list of what the check lets pass](../tests/promises/README.md#what-the-check-lets-pass) or in its row. Every record was then judged again, and the tables give that verdict. No run was repeated.
`--tamper` showed that each rule can fail but three, for which no lie was caught in the records that were tried: those of P32 and P61, and P53's for jobs that stay open.

## The runs
`14e2698`, "Add a reproducer for each known bug, as an expected failure"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36001 | postcopy | 151 | 4,960 | 461 | 56 | 10 | 59 |  | P18 |
| 36002 | hybrid | 146 | 4,685 | 447 | 42 | 13 | 64 |  | P18, P27 |
| 36003 | postcopy | 164 | 4,798 | 503 | 81 | 0 | 47 | 2 lost stores, 18 late requests, 210 open jobs | P18, P27, P45, P46, P53, P55 |
| 36004 | hybrid | 203 | 6,619 | 618 | 82 | 0 | 69 | 9 moves of real VMs | P18, P27, P57 |
| 36005 | hybrid | 268 | 9,976 | 1,023 | 94 | 0 | 94 | 39 late requests | P18, P24, P38, P44, P45, P46, P47, P55, P57, P85 |

`5c80d75`, "Keep the list of promises, and a check of what clients are told against it"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36006 | postcopy | 386 | 12,781 | 1,152 | 203 | 18 | 137 | 5 lost stores | P18 |
| 36007 | hybrid | 384 | 13,005 | 1,167 | 151 | 21 | 151 | 5 lost stores | P18, P57, P85 |
| 36009 | hybrid | 383 | 12,961 | 1,203 | 158 | 24 | 141 |  | P18, P27 |

`e8ac2ed`, "Show that a halted roll goes on in its other cells, and judge each lost store's moves apart"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36010 | postcopy | 453 | 15,696 | 1,454 | 201 | 40 | 161 | 6 lost stores | P18, P57 |
| 36011 | hybrid | 456 | 15,562 | 1,374 | 210 | 43 | 178 | 19 moves of real VMs | P14, P18, P38, P57 |
| 36019 | postcopy | 450 | 15,156 | 1,405 | 222 | 27 | 196 |  | P7, P18, P27, P57 |

`02e43ef`, "Check reports at the door, go by the hosts file, and announce every loss (B22, B27 to B29, B31, B32, B38, B40)"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36020 | postcopy | 334 | 10,532 | 1,011 | 154 | 7 | 109 | 4 lost stores | P14, P18, P57 |
| 36021 | hybrid | 320 | 10,183 | 968 | 143 | 28 | 113 | 4 lost stores | P18 |
| 36022 | hybrid | 329 | 9,977 | 920 | 115 | 27 | 148 |  | P18 |

`9c92dd8`, "A write binds nothing after its store is lost"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36030 | postcopy | 349 | 10,775 | 982 | 173 | 11 | 108 | 4 lost stores, 210 open jobs | P18, P40 |
| 36031 | hybrid | 323 | 10,557 | 900 | 129 | 20 | 112 | 14 moves of real VMs | P18, P38 |
| 36032 | hybrid | 326 | 10,397 | 978 | 113 | 31 | 128 | 4 lost stores | P18, P27 |

`2953c16`, "Close a gap between the audit's samples, and a race in the test of a revoked key"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36040 | postcopy | 158 | 4,429 | 471 | 61 | 9 | 57 | 17 late requests | P18, P55 |
| 36041 | hybrid | 165 | 4,810 | 488 | 52 | 6 | 45 | 2 lost stores, 20 late requests | P18, P55, P57 |
| 36042 | hybrid | 147 | 4,375 | 455 | 56 | 11 | 51 | 15 late requests | P18, P47, P55 |
| 36043 | postcopy | 148 | 3,907 | 351 | 59 | 6 | 41 |  | P18 |

`57254af`, "Make the starved scenarios' burst last ten seconds, and run the scenarios first"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36050 | postcopy | 267 | 9,165 | 893 | 138 | 21 | 102 | 3 lost stores, 35 late requests | P18 |
| 36051 | hybrid | 288 | 9,144 | 845 | 98 | 18 | 109 | 33 late requests, 210 open jobs | P18 |
| 36052 | hybrid | 266 | 8,971 | 791 | 121 | 17 | 97 | 3 lost stores, 8 moves of real VMs | P18 |

`0c227c7`, "Record the runs of the last cases of hosts and losses"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36060 | hybrid | 267 | 9,163 | 927 | 107 | 0 | 90 | 3 lost stores, 30 late requests | P18 |
| 36061 | postcopy | 272 | 9,197 | 881 | 125 | 18 | 100 | 30 late requests, 14 moves of real VMs | P18 |
| 36064 | postcopy | 288 | 8,612 | 770 | 126 | 13 | 72 | 3 lost stores, 210 open jobs | P18 |

`c290837`, "Grant no place in a budget while a leader has yet to hear two of its hosts (B56)"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36070 | hybrid | 213 | 6,880 | 633 | 102 | 0 | 72 | 2 lost stores, 26 late requests | P18 |
| 36074 | postcopy | 229 | 7,374 | 687 | 79 | 12 | 72 | 26 late requests, 210 open jobs | P18 |
| 36075 | hybrid | 200 | 6,322 | 550 | 125 | 19 | 69 | 5 moves of real VMs | P18 |

`0e0c298`, "Keep the result of every run of the promises' check"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36080 | hybrid | 210 | 6,652 | 623 | 66 | 0 | 69 | 2 lost stores, 25 late requests | none |
| 36085 | postcopy | 201 | 6,860 | 655 | 95 | 15 | 94 | 2 lost stores, 25 late requests | P18 |
| 36086 | postcopy | 199 | 6,835 | 549 | 94 | 21 | 76 | 10 moves of real VMs | P18 |
| 36087 | hybrid | 236 | 7,044 | 657 | 88 | 9 | 74 | 26 late requests, 210 open jobs | P18 |

## The runs from seed 38000
A model that wrote neither the programs nor the check made these 20 runs: 192,802 requests, 19,453 confirmed writes, 2,528 handovers and 1,927 faults.
Each `--with` option was used in each mode. No run was repeated or left out.

**No run broke a row, but two scenes that came from reading the code did:**

| broken | what happened |
| --- | --- |
| P111, P114 | A guest was resumed on its source while the word that every page had arrived was on its way. The move stayed `completed`, and the source kept an image that nothing freed. It was fixed in `2e45cc7`. |
| P15, P27, P40 | After a restore, `ferry vm delete` exited with 0 for a guest that had moved to a silent host since the backup. The guest ran on, and came back. It was fixed in `64ea4e1`. |

With seed 38014 the rule of P22 objected to a job that was cancelled with no cancel. An accepted abort of its move had cancelled it, before the store went back, and the rule looked only at the moves that were listed since.
It now looks at all of them, and the table gives the verdict after that change. The rules of P115 and P117 are new, and the records that are older than they were judged again.

A second set of checks, written apart from the rules, read every record too. It looked for a 404 or a loss of a guest that ran, for runs that overlapped, and for planned reboots that hit a process.
All that it found had a documented cause or is in [the list of what the check lets pass](../tests/promises/README.md#what-the-check-lets-pass). One of those excuses cost guests: with seed 38016 a host that had rebooted in one second
was still called safe for its boot before, and a second reboot on that answer killed two guests that the roll had sent there meanwhile.

`b78d7c1`, "Bring the known issues and the index of bugs up to date"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38000 | hybrid | 271 | 10,148 | 1,090 | 106 | 13 | 91 | 3 lost stores, 36 late requests | none |
| 38002 | postcopy | 269 | 9,268 | 935 | 114 | 22 | 92 | 3 lost stores, 33 late requests | none |
| 38003 | hybrid | 260 | 7,796 | 752 | 77 | 11 | 73 | 4 lost stores, `long_hang`, `crowd`, `wrong_cell`, `old_store` | none |
| 38005 | postcopy | 268 | 7,330 | 759 | 125 | 0 | 75 | 4 lost stores, `long_hang`, `crowd`, `wrong_cell`, `old_store` | none |
| 38006 | hybrid | 272 | 9,920 | 935 | 104 | 0 | 94 | 14 moves of real VMs | none |
| 38007 | postcopy | 276 | 9,843 | 997 | 157 | 0 | 84 | 35 late requests, 210 open jobs | none |
| 38008 | hybrid | 282 | 9,365 | 937 | 123 | 16 | 94 | 3 lost stores, 210 open jobs | none |
| 38009 | postcopy | 262 | 9,241 | 906 | 131 | 23 | 104 | 14 moves of real VMs | none |
| 38010 | hybrid | 327 | 12,224 | 1,221 | 150 | 26 | 127 |  | none |
| 38011 | postcopy | 323 | 10,817 | 926 | 123 | 21 | 131 |  | none |

`8eddbc1`, "Say that a death must be declared again after a restore"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38013 | postcopy | 333 | 10,179 | 1,001 | 171 | 20 | 93 | 10 lost stores, 32 late requests, `old_store`, `wrong_cell` | none |
| 38014 | hybrid | 321 | 9,327 | 1,012 | 114 | 9 | 103 | 9 lost stores, 33 late requests, `old_store`, `wrong_cell` | none |

`0f5d9ea`, "Add eleven rows to the list of promises, and rules for two of them"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38015 | hybrid | 329 | 11,261 | 1,095 | 159 | 16 | 108 | 4 lost stores, `crowd` | none |
| 38016 | postcopy | 327 | 11,862 | 1,081 | 162 | 0 | 109 | 3 lost stores, `long_hang` | none |

`1de0a82`, "Let a move show its own grant, and mend two checks that the code had left behind"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38018 | postcopy | 334 | 11,113 | 1,215 | 186 | 0 | 120 | 40 late requests, `wrong_cell` | none |
| 38019 | hybrid | 340 | 10,818 | 1,129 | 127 | 23 | 107 | 7 lost stores, 36 late requests, `old_store` | none |

`3a5ca95`, "Describe eight bugs of real VMs"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38020 | hybrid | 333 | 11,125 | 1,197 | 110 | 15 | 112 | 4 lost stores, 40 late requests, `wrong_cell` | none |
| 38021 | postcopy | 358 | 9,540 | 951 | 124 | 17 | 102 | 9 lost stores, 32 late requests, `old_store` | none |

`01952d1`, "Describe the fixes of the crawl, a pre-copy's return and the thin link, and what is left"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38024 | hybrid | 285 | 5,742 | 648 | 78 | 12 | 56 | 2 lost stores, 20 late requests, `crowd` | none |
| 38025 | postcopy | 272 | 5,883 | 666 | 87 | 2 | 52 | 2 lost stores, 17 late requests, `wrong_cell` | none |

## Four runs after more fixes
`8ab5783`, "Record what the fixes cost the main job, and the reviews of fixes and changed checks". A developer ran these, with the rules as they stood.

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38100 | hybrid | 209 | 7,085 | 809 | 78 | 7 | 55 | 2 lost stores, 25 late requests, `wrong_cell` | none |
| 38101 | postcopy | 228 | 4,851 | 497 | 57 | 14 | 55 | 6 lost stores, `old_store`, `wrong_cell` | P72, by its rule |

With seed 38101 the rule objected that a host was patched twice. The record shows that its health command had failed, and that a client then retried it, so Ferry was right. The rule learns of failures only from views of the job,
and this one showed only in the text of a 409. The rule has since been mended, and the record passes.

`8706dd2`, which has every fix of the programs so far. A developer ran these too, beside a build.

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38110 | hybrid | 125 | 2,910 | 308 | 32 | 3 | 32 | 3 lost stores, `old_store`, `wrong_cell` | none |
| 38111 | postcopy | 104 | 3,122 | 321 | 26 | 2 | 38 | 10 late requests, 2 moves of real VMs | P40, P58 |

Both have been fixed since: [P58](bugs/guest-old-process-outlives-an-evacuation.md), and [P40](bugs/api-create-denies-a-start.md).
- **P58.** A move completed, and its evacuation 10 ms later. The guest's stopped process was seen on the source 20 ms after that, and was gone within 70 ms.
- **P40.** Bad firmware froze a guest 0.3 s after its start, while the controllers were down. `ferry vm create` exited with 1 and said that it "did not start (the guest does not answer its agent)". It had started.

## The runs from seed 39000
A model that wrote none of the programs made these 28 runs, on a very busy machine: 207,690 requests, 21,188 confirmed writes, 2,817 handovers and 2,019 faults.
Each `--with` option was used in each mode. No run was repeated or left out.

**Up to `dd451ee`, no run showed a bug, but three scenes that came from reading the code did,** at `8d6063c`. [The index of bugs](bugs/README.md) says which are fixed.

| broken | what happened |
| --- | --- |
| P66, P67 | A controller that had just begun to lead accepted an uncordon or a "patched" while the patch command still ran. The host took a guest, and the patch's reboot killed it. The scene passed at `dd451ee`. |
| P40, P60, P72, P88, P104 | [A leader died between two transactions of one large write](bugs/store-half-stored-decision.md). An evacuation then completed with 125 lost guests uncounted, and a roll without one of its hosts. Both scenes passed at `fda6c73`. |
| P84 | A roll was held because a roll of the same patch had halted in another cell. Its controller restarted, and it patched a host. The scene passed at `dd451ee`. |

With seed 39005 the rule of P30 objected that a lost guest became `presumed_lost`. Its host had lost power and then an older backup was restored, so no record of the loss was left anywhere. The rule now allows just that.
The rule of P72 was mended too, and P69 lost its excuse for a change of leader. [All three changes are listed](replaced-checks.md), and the records from before them were judged again.

Two other checks ran at `8d6063c`, and found nothing. One killed, froze or restarted agents about 550 times around the steps of about 300 moves, and then verified every guest.
The other made about 4,000 confirmed writes and 27,000 reads at all three controllers, while those and the store were frozen, cut off and restarted, and looked for a read that went back.

`8d6063c`, "Record two more runs of the check of the promises, and three smaller gaps"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 39000 | hybrid | 266 | 9,489 | 1,025 | 128 | 24 | 91 | 3 lost stores, 33 late requests | none |
| 39001 | postcopy | 285 | 7,724 | 805 | 111 | 21 | 63 | 4 lost stores, `long_hang`, `crowd`, `wrong_cell`, `old_store` | none |
| 39002 | hybrid | 279 | 7,396 | 796 | 107 | 12 | 66 | 4 lost stores, `long_hang`, `crowd`, `wrong_cell`, `old_store` | none |
| 39003 | postcopy | 264 | 9,429 | 1,073 | 154 | 21 | 85 | 3 lost stores, 33 late requests | none |
| 39004 | hybrid | 268 | 8,873 | 831 | 118 | 19 | 96 | 8 moves of real VMs | none |
| 39005 | postcopy | 292 | 8,648 | 922 | 128 | 21 | 78 | 3 lost stores, 210 open jobs | P30, by its old rule |
| 39006 | hybrid | 288 | 9,027 | 911 | 153 | 0 | 81 | 32 late requests, 210 open jobs | none |
| 39007 | postcopy | 278 | 9,425 | 910 | 116 | 0 | 98 | 31 late requests, 13 moves of real VMs | none |
| 39008 | hybrid | 264 | 9,310 | 870 | 96 | 0 | 92 |  | none |
| 39009 | postcopy | 264 | 9,360 | 899 | 144 | 15 | 110 |  | none |
| 39010 | hybrid | 265 | 8,982 | 1,000 | 106 | 18 | 96 | 33 late requests, `wrong_cell` | none |
| 39011 | postcopy | 275 | 8,435 | 837 | 120 | 12 | 85 | 3 lost stores, `wrong_cell` | none |
| 39012 | hybrid | 269 | 7,672 | 757 | 117 | 1 | 82 | 7 lost stores, `old_store` | none |
| 39013 | postcopy | 276 | 7,399 | 791 | 72 | 7 | 76 | 4 lost stores, 23 late requests, `old_store` | none |
| 39014 | hybrid | 275 | 8,498 | 810 | 124 | 22 | 90 | `crowd` | none |
| 39015 | postcopy | 280 | 9,501 | 948 | 171 | 27 | 80 | `long_hang` | none |

`58eba23`, "Have the test of the list of hosts wait for the new store's leader"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 39020 | hybrid | 223 | 7,590 | 772 | 79 | 4 | 50 | 2 lost stores, 19 late requests, `crowd` | none |
| 39021 | postcopy | 210 | 6,489 | 680 | 102 | 7 | 57 | 2 lost stores, 22 late requests, `crowd` | none |
| 39022 | hybrid | 199 | 5,478 | 566 | 60 | 12 | 53 | 3 lost stores, `old_store`, `wrong_cell`, `long_hang` | none |
| 39023 | postcopy | 228 | 5,741 | 562 | 52 | 12 | 46 | 3 lost stores, `old_store`, `wrong_cell`, `long_hang` | none |

`fda6c73`, "Drop the README's empty list of smaller gaps"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 39030 | hybrid | 221 | 6,633 | 557 | 69 | 0 | 64 | 6 moves of real VMs, 210 open jobs | none |
| 39031 | postcopy | 225 | 6,409 | 675 | 93 | 15 | 71 | 2 lost stores, 210 open jobs | none |

`cbb3140`, "Record the cause of slow moves on stolen cores, and that the main job has shown it too"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 39040 | hybrid | 202 | 5,778 | 611 | 85 | 0 | 54 | 2 lost stores, 17 late requests, `crowd` | none |
| 39041 | postcopy | 222 | 6,670 | 660 | 108 | 0 | 59 | 8 moves of real VMs, `long_hang`, `wrong_cell` | none |

`83a5542`, "Review the excuse of the main job, and measure capped moves again"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 39052 | hybrid | 229 | 5,737 | 594 | 49 | 0 | 62 | 4 lost stores, 22 late requests, `wrong_cell`, `old_store` | none |
| 39053 | postcopy | 197 | 5,932 | 670 | 85 | 18 | 65 | 2 lost stores, 19 late requests, `wrong_cell` | none |

`dd451ee`, "Hold a new roll whose leader lacks a command, and don't read 0.2's limit of lost guests as failed hosts"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 39060 | hybrid | 95 | 3,061 | 321 | 38 | 10 | 35 | 11 late requests | none |
| 39061 | postcopy | 96 | 3,004 | 335 | 32 | 0 | 34 | 9 late requests | none |

## The runs from seed 39500
A model that wrote none of the programs made these six runs side by side: 20,650 requests and 2,145 confirmed writes. No run was repeated or left out, and none broke a row.
They were short and had no real VMs, and only two patched a host. So they say little of the latest fixes, which are mostly to rolls and real VMs.

`d8ff24c`, "Record what the last runs of the suite showed, and list the new bugs"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 39500 | hybrid | 117 | 3,582 | 370 | 48 | 16 | 40 |  | none |
| 39501 | postcopy | 119 | 3,609 | 380 | 51 | 0 | 39 | 12 late requests | none |
| 39502 | hybrid | 120 | 3,417 | 363 | 39 | 0 | 36 | 1 lost store, 11 late requests | none |
| 39503 | postcopy | 141 | 3,036 | 312 | 51 | 0 | 28 | 2 lost stores, `old_store` | none |
| 39504 | hybrid | 107 | 3,513 | 364 | 51 | 4 | 38 | `wrong_cell`, `long_hang` | none |
| 39505 | postcopy | 141 | 3,493 | 356 | 37 | 0 | 41 | `many_jobs`, `wrong_cell` | none |

## The runs from seed 40000
A model that wrote none of the programs made these 23 runs, on a very busy machine: 180,350 requests, 17,757 confirmed writes, 2,503 handovers (119 of real VMs) and 1,814 faults.
Each `--with` option was used in each mode. No run was repeated or left out.

**No run showed a bug, but two rules objected wrongly,** as the programs' logs showed. [Both changes are listed](replaced-checks.md), and all 23 records pass the new rules.

- **P69, seed 40005.** A backup brought back a halted roll that had been cancelled. The rule blamed it for the patches of a later roll, which that backup lacked.
- **P34, seed 40027.** Two moves were aborted, and each guest later went to the same host while the store was being emptied. The rule took those arrivals for the aborted moves'.

Three other checks ran, at commits from `130396f` to `ba46d31`:

- 1,760 moves were each held at one step, and met 3 to 12 random events, such as crashes, cuts, wrong declarations of death, deletions, full folders and restores.
  **That found [one bug](bugs/returned-guests-move-stays-lost.md), which broke P34:** a guest came back after it had been deleted as lost, and its move stayed `lost`. `c1f0c2f` fixed it, and 112 scenes that were aimed at it then passed.
- 84 such scenes moved a Linux VM, and also killed libvirtd and froze `ferry-qemu`. Its client read every key back after each.
- About 2,900 confirmed writes and 5,400 reads at three controllers met 28 faults of those and of the store, at `54d9846`. No read went back.

`130396f`, "Record six more runs of the check, and review the last fixes and replaced checks by reading"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40000 | hybrid | 241 | 8,497 | 881 | 72 | 13 | 89 | 3 lost stores, 27 late requests | none |
| 40001 | postcopy | 263 | 6,778 | 679 | 106 | 9 | 65 | 6 lost stores, `long_hang`, `crowd`, `wrong_cell`, `old_store` | none |
| 40002 | hybrid | 267 | 7,453 | 699 | 104 | 14 | 57 | 6 lost stores, `long_hang`, `crowd`, `wrong_cell`, `old_store` | none |
| 40003 | postcopy | 239 | 7,993 | 795 | 114 | 23 | 88 | 3 lost stores, 28 late requests | none |
| 40004 | hybrid | 254 | 8,493 | 928 | 97 | 20 | 104 | 29 late requests, `many_jobs` | none |
| 40020 | hybrid | 250 | 8,406 | 783 | 149 | 0 | 79 | 20 moves of real VMs | none |
| 40021 | postcopy | 238 | 8,630 | 801 | 94 | 14 | 86 | 29 late requests, 15 moves of real VMs | none |
| 40022 | hybrid | 244 | 7,980 | 722 | 93 | 10 | 86 | 3 lost stores, 6 moves of real VMs | none |
| 40023 | postcopy | 247 | 7,891 | 740 | 128 | 14 | 80 | 3 lost stores, 13 moves of real VMs | none |

`a478005`, "Call no host safe to reboot while a roll's patch command has it"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40024 | hybrid | 240 | 8,653 | 864 | 99 | 20 | 94 | 30 late requests, 6 moves of real VMs, `long_hang` | none |

`54d9846`, "Have a second member of the store confirm each answer"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40005 | postcopy | 271 | 8,103 | 794 | 133 | 8 | 92 | 3 lost stores, `many_jobs` | P69, by its old rule |
| 40006 | hybrid | 238 | 7,918 | 776 | 80 | 15 | 90 |  | none |
| 40025 | postcopy | 253 | 7,295 | 667 | 78 | 11 | 65 | 5 lost stores, 8 moves of real VMs, `old_store` | none |
| 40026 | hybrid | 245 | 8,446 | 872 | 135 | 10 | 79 | 12 moves of real VMs, `wrong_cell` | none |

`fe112d9`, "End a backup whose member has died"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40007 | postcopy | 244 | 7,647 | 685 | 109 | 0 | 82 |  | none |
| 40008 | hybrid | 258 | 7,366 | 749 | 98 | 0 | 56 | 4 lost stores, 23 late requests, `old_store` | none |

`ba30a6b`, "Drop a backup's record of a guest that another cell has found"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40009 | postcopy | 235 | 7,126 | 731 | 128 | 0 | 66 | 23 late requests, `crowd` | none |
| 40027 | hybrid | 261 | 8,496 | 912 | 105 | 11 | 79 | 3 lost stores, 28 late requests, `crowd` | P34, by its old rule |

`ba46d31`, "Wait for a whole store before a test cuts a member's power"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40010 | hybrid | 230 | 6,678 | 689 | 77 | 8 | 73 | 2 lost stores, `wrong_cell` | none |
| 40011 | postcopy | 240 | 7,743 | 759 | 119 | 11 | 77 | 29 late requests, `wrong_cell` | none |
| 40028 | postcopy | 249 | 7,522 | 728 | 144 | 9 | 64 | 27 moves of real VMs, `crowd` | none |
| 40029 | hybrid | 242 | 8,138 | 769 | 138 | 0 | 79 | 3 lost stores, 12 moves of real VMs | none |
| 40031 | postcopy | 211 | 7,098 | 734 | 103 | 0 | 84 | 2 lost stores, 25 late requests | none |

Two short runs followed, with the new rules. Neither patched a host.

`82fc85b`, "Record 23 more runs of the check of the promises, and mend two rules that objected wrongly"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40040 | hybrid | 96 | 2,652 | 271 | 28 | 0 | 34 | 8 late requests | none |
| 40041 | postcopy | 104 | 3,246 | 367 | 61 | 0 | 31 | 12 late requests | none |

## The runs from seed 41000
A model that wrote none of the programs made these eight short runs side by side, on the round's final code. Each `--with` option was used. A first start failed at once on a wrong path to the programs. No run was repeated or left out.

**With seed 41004 two rules objected. The rule of P32 has been changed since, and the bug fixed.**

- **P32.** The rule is wrong. The frozen process was an incoming copy that never ran. The guest moved to another host under the same generation, ran there, and was rightly shown as `running`.
- **P69.** A guest on a patched host was shown as unresponsive at 98 s, and the roll was held. The hung guests woke at 108.8 s, and the roll patched another host at 109.0 s. The row counts as broken, and that is [a bug that has since been fixed](bugs/jobs-guests-that-hang-together.md).

`779c513`, "Keep closed hosts closed in a roll's rehearsal, and drop a backup's move that ended in another cell"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 41000 | hybrid | 96 | 2,637 | 291 | 31 | 3 | 35 | 1 lost store, 9 late requests | none |
| 41001 | postcopy | 86 | 2,626 | 276 | 44 | 3 | 26 | 1 lost store, 9 late requests | none |
| 41002 | hybrid | 88 | 2,577 | 210 | 27 | 5 | 23 | 6 moves of real VMs | none |
| 41003 | postcopy | 89 | 2,815 | 298 | 47 | 8 | 24 | 10 late requests, 6 moves of real VMs | none |
| 41004 | hybrid | 114 | 2,458 | 260 | 32 | 7 | 21 | `many_jobs`, `long_hang` | P69; P32, by its rule |
| 41005 | postcopy | 93 | 2,599 | 308 | 45 | 7 | 21 | `wrong_cell`, `long_hang` | none |
| 41006 | hybrid | 73 | 1,543 | 182 | 28 | 4 | 14 | 1 lost store, `old_store`, `wrong_cell` | none |
| 41007 | postcopy | 91 | 2,482 | 257 | 48 | 9 | 17 | `crowd` | none |

## The runs from seed 42000
A model that wrote none of the programs made these 26 runs, on a very busy machine: 202,127 requests, 20,355 confirmed writes, 2,777 handovers (93 of real VMs) and 2,019 faults.
Each `--with` option was used in each mode. No run was repeated or left out. The list gained P125 to P138.
A run with "more faults" used a changed recorder, which is not kept. It also corrupted packets, made black holes and lossy links, crashed agents several times in a second, left agents and controllers
short of descriptors, and hung copies that had yet to run.

**Two bugs showed.** Both have been fixed, and the scripts that first showed them pass at `718fcbfa`.

- **P30, seed 42004.** A backup had a guest as `creating`. It ran and was lost, and after the restore [it was `failed`](bugs/status-backup-says-never-started.md), as if it had never started.
- **P16, seeds 42007 and 42013.** [A controller that was short of descriptors aborted](bugs/controller-short-of-descriptors.md). The recorder did not start it again in seed 42007, which broke P17.

**Two rules objected wrongly, and [were changed](replaced-checks.md).**

- **P32.** The record of seed 41004 was not kept, but its scene came again with seeds 42002, 42005 and 42011. The old rule objects to all three, though another process really ran the guest. The tables give the new rule's verdict.
- **P69, seed 42002.** It blamed a roll for guests that were shown as lost 7 s before that roll was asked for. The record passes the new rule.

**Two more objected, and have not been changed,** so they will do so again.

- **P30, seeds 42004 and 42032.** A guest was lost after a backup. After the restore it was `unknown` for up to 2 s, while a host was silent, and then `presumed_lost`. No node remembered the loss,
  and [fleet.md](../docs/internals/fleet.md#evidence) gives that order, but the check lets only `presumed_lost` pass.
- **P34, seed 42023.** A move was aborted, and 18 s later another took the guest to the same host, as the agents' logs show. The store was lost before any client had listed the second, so the rule took that arrival for the first's.

Three other checks found nothing:

- A second set of checks, written apart from the rules, read every record. It looked for runs that overlapped, guests that ran after their loss, planned reboots that hit a process, and ends that changed.
  Its two alarms were about processes that were last seen 45 and 55 ms before a reboot, of guests that ran on elsewhere.
- At `312b3622`, six busy guests were handed over 1,632 times, while their agents were killed, restarted, reset and left short of descriptors or memory. Every guest equalled its replay. A third such run gave no verdict, for a slip in its script.
- At `312b3622` and `5f9e661f`, seven clients raced to create, label and delete three names in two cells, through 108 faults of the control plane. No name had two guests, and no confirmed change was lost.

`312b3622`, "Show that a roll goes on after guests have hung together"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42000 | hybrid | 208 | 7,590 | 829 | 107 | 0 | 66 | 2 lost stores, 27 late requests | none |
| 42001 | postcopy | 209 | 5,712 | 544 | 75 | 9 | 49 | 3 lost stores, `long_hang`, `crowd`, `wrong_cell`, `old_store` | none |
| 42002 | hybrid | 247 | 8,319 | 807 | 106 | 21 | 79 | `long_hang`, `many_jobs`, more faults | P69, by its old rule |
| 42004 | postcopy | 288 | 9,628 | 992 | 129 | 22 | 101 | 3 lost stores, 34 late requests, `many_jobs` | P30 |
| 42005 | hybrid | 267 | 7,022 | 710 | 106 | 17 | 69 | 4 lost stores, `long_hang`, `crowd`, `wrong_cell`, `old_store` | none |
| 42007 | postcopy | 284 | 7,001 | 901 | 150 | 6 | 35 | `long_hang`, more faults | P16, P17 |
| 42008 | hybrid | 269 | 9,809 | 1,038 | 149 | 27 | 117 | 35 late requests, 8 moves of real VMs | none |
| 42010 | postcopy | 258 | 8,819 | 781 | 92 | 0 | 74 | 3 lost stores, 23 moves of real VMs | none |
| 42011 | hybrid | 290 | 10,204 | 955 | 125 | 0 | 75 | 2 lost stores, `long_hang`, more faults | none |
| 42013 | postcopy | 281 | 7,749 | 807 | 143 | 19 | 121 | 27 late requests, `wrong_cell`, `crowd`, more faults | P16 |
| 42014 | hybrid | 279 | 8,636 | 917 | 127 | 17 | 96 | 2 lost stores, 11 moves of real VMs, `long_hang`, `wrong_cell` | none |
| 42016 | postcopy | 317 | 7,094 | 722 | 129 | 10 | 78 | 5 lost stores, `many_jobs`, `old_store`, `crowd` | none |
| 42017 | hybrid | 269 | 9,203 | 954 | 112 | 12 | 88 | 3 lost stores, 33 late requests | none |

`5f9e661f`, "Record what a tester tried against the newest fixes on real processes"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42020 | hybrid | 274 | 10,316 | 1,068 | 122 | 0 | 86 | 36 late requests, 19 moves of real VMs, `long_hang` | none |
| 42023 | postcopy | 279 | 7,542 | 717 | 97 | 13 | 78 | 7 lost stores, `wrong_cell`, `old_store`, `crowd` | P34, by its rule |
| 42025 | postcopy | 269 | 9,021 | 819 | 134 | 15 | 105 | 17 moves of real VMs | none |
| 42026 | hybrid | 295 | 9,030 | 824 | 89 | 23 | 97 | 3 lost stores, `many_jobs` | none |

`a8692b60`, "Model the present rules for a deletion, and check that none is false"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42031 | hybrid | 203 | 6,719 | 648 | 67 | 0 | 63 | 2 lost stores, 23 late requests, 4 moves of real VMs | none |
| 42032 | postcopy | 216 | 8,137 | 836 | 116 | 0 | 59 | 2 lost stores, 29 late requests, `long_hang` | P30, by its rule |
| 42034 | hybrid | 222 | 5,660 | 554 | 73 | 7 | 70 | 4 lost stores, `old_store`, `wrong_cell`, `crowd` | none |
| 42036 | postcopy | 219 | 7,241 | 749 | 141 | 10 | 75 |  | none |

`718fcbfa`, "Test that a load which ends after a refusal starts nothing"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42040 | postcopy | 212 | 8,034 | 866 | 108 | 22 | 70 | 2 lost stores, 28 late requests, 11 moves of real VMs | none |
| 42041 | hybrid | 203 | 7,307 | 776 | 70 | 6 | 63 | 2 lost stores, 23 late requests, `long_hang` | none |
| 42043 | postcopy | 184 | 4,742 | 493 | 79 | 0 | 46 | 3 lost stores, `old_store`, `wrong_cell`, `crowd` | none |
| 42046 | hybrid | 206 | 6,748 | 605 | 76 | 13 | 84 |  | none |
| 42047 | postcopy | 151 | 4,844 | 443 | 55 | 6 | 75 | more faults | none |

## The runs from seed 43000
A model that wrote none of the programs made these seven runs after the round's main fixes, on a very busy machine. The first six ran side by side. Each `--with` option was used, and no run was left out. **No rule objected.**
A few later fixes were not in these programs.

- **Seed 43003 exited with 2.** One of the recorder's streams of faults failed, since `ss --kill` did, for a reason that it did not give. Its record was still judged. Seed 43007 was added with the same options.
- A retried patch whose command finds nothing to do now waits for `ferry host patched`. The recorder's operator does not say that, and cancels the roll when its patience ends. So these runs don't check that way of ending a patch.

`b2607acc`, "Index the newest bugs"

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 43000 | hybrid | 255 | 4,631 | 563 | 90 | 0 | 53 | 2 lost stores, 14 late requests | none |
| 43001 | postcopy | 243 | 5,055 | 617 | 93 | 0 | 70 | 16 late requests, 17 moves of real VMs | none |
| 43003 | hybrid | 272 | 3,631 | 472 | 86 | 10 | 36 | 3 lost stores, `old_store`, `wrong_cell`, `crowd` | none |
| 43004 | postcopy | 429 | 8,511 | 803 | 121 | 19 | 83 | `many_jobs`, `long_hang` | none |
| 43005 | hybrid | 256 | 4,647 | 576 | 94 | 11 | 40 | `long_hang`, `crowd` | none |
| 43006 | postcopy | 264 | 4,370 | 541 | 89 | 14 | 43 | 2 lost stores, `wrong_cell` | none |
| 43007 | hybrid | 128 | 3,187 | 346 | 47 | 5 | 35 | 2 lost stores, `old_store`, `wrong_cell`, `crowd` | none |

## The runs from seed 44000
These 12 runs are of 0.4. They ran three at a time on a busy machine. Each `--with` option was used, and no run was left out. **No rule objected.**

- The rules are those of 0.3, so what 0.4 added to the list is left to the tests that each row names.
- From seed 44011 on, the programs have mends to events and concerns that were written by the model that made these runs.
- In the runs with no patches, the recorder's operator patches by hand, and no patch command runs.
- Any fix after the last commit that is named here was not in these programs.

At "Rename a fixture that shared its name with another suite":

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 44000 | hybrid | 332 | 12,036 | 1,218 | 120 | 0 | 109 | 4 lost stores, 41 late requests | none |
| 44002 | postcopy | 343 | 11,598 | 1,162 | 174 | 0 | 101 | `many_jobs`, `long_hang` | none |
| 44003 | hybrid | 333 | 10,880 | 1,133 | 227 | 39 | 123 | 29 moves of real VMs, `crowd` | none |

At the same, with most of "Announce a job's end from every cell, and let no election undo a verdict":

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 44011 | postcopy | 321 | 8,470 | 857 | 131 | 0 | 89 | 9 lost stores, `old_store`, `wrong_cell` | none |
| 44016 | postcopy | 320 | 11,495 | 1,181 | 179 | 24 | 117 |  | none |
| 44018 | hybrid | 334 | 10,970 | 1,106 | 121 | 15 | 125 | 37 late requests, `wrong_cell` | none |

At "Record two more checks of clones and plans":

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 44026 | hybrid | 354 | 9,439 | 857 | 118 | 13 | 93 | 8 lost stores, `old_store`, `wrong_cell`, `crowd` | none |
| 44028 | postcopy | 329 | 11,795 | 1,149 | 201 | 31 | 119 | 4 lost stores, 39 late requests, 22 moves of real VMs | none |
| 44030 | hybrid | 356 | 11,903 | 1,198 | 140 | 17 | 133 | `many_jobs`, `long_hang` | none |

At "Excuse no bricked host, and let a restarted source keep its window":

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 44038 | postcopy | 326 | 10,789 | 1,135 | 164 | 13 | 130 | 4 lost stores, 39 late requests | none |
| 44039 | hybrid | 356 | 10,810 | 993 | 166 | 31 | 114 | 16 moves of real VMs | none |
| 44041 | hybrid | 342 | 9,388 | 932 | 130 | 15 | 92 | 6 lost stores, `old_store`, `wrong_cell`, `crowd` | none |

## The runs from seed 8101
These four ran side by side on a very busy machine, at "Record what the digests gain, and what got worse". No run was left out. **Two of them had an objection.** The rules are unchanged, so P155 and the later rows are left to their own tests.

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | postcopy | 316 | 11,662 | 1,120 | 119 | 25 | 146 |  | none |
| 8102 | hybrid | 335 | 11,744 | 1,216 | 134 | 20 | 149 | 4 lost stores | none |
| 8103 | hybrid | 329 | 11,839 | 1,142 | 220 | 27 | 117 | 18 moves of real VMs | P45 |
| 8104 | hybrid | 328 | 10,976 | 1,097 | 164 | 26 | 124 | `defaults` | P27 |

- **P27** was [a bug](bugs/status-deleted-guest-is-presumed-lost.md), which is fixed. This run was not repeated. The deletion was carried out, but the guest was shown as `presumed_lost` meanwhile.
- **P45** objected to two reads. In each the host was cordoned, and its `reason` began with the cordon's. It went on to say that libvirt still listed a VM whose move had ended there within the last 0.3 s.
  [The guide](../docs/guides/hypervisor.md#domains-that-ferry-does-not-know) has a host show such a doubt, but the rule accepts only the cordon's exact words. No cordon was lost. The rule is unchanged, so this record still fails it.
- In the run with `defaults`, only two connections were forwarded, so it says little about forwarding.

## The runs from seed 18201
These ran on a very busy machine. The last three were at "Clear no bad firmware by a source that is hardly slow, or by neighbours that were silent before an election".
The first five were at "Commit no VM whose QEMU is being ended, even if its ferry-qemu has not noticed", with an earlier form of that change. The rules are unchanged. **One run had an objection.**

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18201 | postcopy | 272 | 8,922 | 851 | 133 | 22 | 81 | 3 lost stores, 31 late requests | P30 |
| 18202 | hybrid | 265 | 8,922 | 821 | 87 | 19 | 97 | `defaults` | none |
| 18203 | hybrid | 271 | 8,928 | 854 | 120 | 12 | 112 | `defaults`, 8 moves of real VMs | none |
| 18208 | hybrid | 269 | 9,308 | 871 | 100 | 16 | 102 | `defaults`; two controllers and four agents ran 0.3 | none |
| 18209 | postcopy | 274 | 8,823 | 853 | 144 | 23 | 97 | `defaults` | none |
| 18215 | postcopy | 266 | 8,775 | 798 | 107 | 23 | 102 | 20 moves of real VMs | none |
| 18217 | hybrid | 262 | 6,095 | 558 | 84 | 0 | 64 | `defaults`, 4 lost stores, `old_store`, `wrong_cell`, `crowd` | none |
| 18218 | postcopy | 208 | 6,594 | 634 | 96 | 0 | 72 | `defaults`; each controller and agent changed between 0.3 and 0.4 whenever it was started | none |

- **P30** is [an open bug](bugs/status-restore-doubts-a-loss.md). After a restore, a lost guest was `presumed_lost` for about 3 s.
- The check has no option for a mixed fleet, so a script chose each machine's program. In seed 18214 it let a controller of 0.3 get a flag of 0.4, so that run failed and left no record.

## The runs from seed 51704
The check gained grey hosts, mixed fleets and the rules for what 0.4 added while these ran. The first three records lack the facts that those rules need.
The runs before seed 51740 were at `202b616e`, and the rest at "Complete a move only once the destination has the VM's TPM, UEFI variables and definition on disk".

| seed | mode | requests | confirmed writes | handovers | patches | faults | `--with` | objections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 51704 | hybrid | 9,488 | 902 | 120 | 18 | 106 | `defaults,real_vms` | none |
| 51706 | postcopy | 9,828 | 967 | 143 | 14 | 89 | `defaults,late_request,long_hang` | none |
| 51707 | hybrid | 8,860 | 846 | 127 | 19 | 94 | `defaults,crowd,lost_store` | none |
| 51711 | hybrid | 6,247 | 493 | 59 | 0 | 57 | `defaults,grey,policies,detour,dead_source,dead_pair` | none |
| 51716 | hybrid | 7,261 | 714 | 77 | 8 | 80 | `defaults,mixed` | none |
| 51728 | postcopy | 6,723 | 721 | 123 | 9 | 69 | `defaults,mixed,lost_store,lone_image` | none |
| 51729 | hybrid | 6,871 | 566 | 95 | 13 | 55 | `defaults,policies,dead_pair,lost_store` | P34 |
| 51736 | hybrid | 6,768 | 644 | 79 | 7 | 71 | `defaults,mixed,real_vms` | none |
| 51737 | hybrid | 7,644 | 741 | 71 | 8 | 80 | `defaults,grey,real_vms,policies` | none |
| 51739 | postcopy | 6,365 | 660 | 66 | 18 | 77 | `defaults,grey,policies,detour,dead_source` | P72 |
| 51740 | hybrid | 5,723 | 495 | 48 | 5 | 43 | `defaults,policies,dead_pair,lost_store,late_request` | none |
| 51741 | postcopy | 6,547 | 660 | 118 | 3 | 61 | `real_vms,lone_image,dead_source,long_hang,crowd` | none |
| 51747 | hybrid | 5,979 | 579 | 50 | 12 | 78 | `defaults,grey,mixed` | none |
| 51748 | hybrid | 4,283 | 414 | 65 | 6 | 45 | `defaults,old_store,wrong_cell,lost_store,detour` | none |

- **P34's objection was wrong.** The aborted move's own copy never ran. The guest came by a second move, which no client had listed when the store was emptied 3 s later. The rule is unchanged, so this record still fails it. A client now asks for a guest's moves as each copy appears.
- **P72's was wrong too.** A new leader repeated a patch, as the row allows. The cell had been handed to a controller 5.7 s after that one's restart, and the rule expected a new leader only within 5 s of a fault. It now also goes by the terms that clients were shown.
- Seed 51725 left no record, since the recorder tried to read a guest's file as that was being renamed. That is mended.
- A move between two hosts that could not connect was given up after 10.0 to 10.1 s. A split guest of up to 32 MiB went round a cut in 4 to 7 s, over links of 150 Mbit/s.
- Counting each rule's cases showed that 10 to 23 of about 90 rules judge nothing in any one run of three minutes. So the whole check now has fifteen runs, with scenes for the rarer rules.

## The runs from seed 60063
These are `whole_check.sh 13`, at "Add a script that runs the check of the promises with every scene". They took 13 minutes on a busy machine.

| seed | mode | requests | confirmed writes | handovers | patches | faults | `--with` | objections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60063 | hybrid | 5,551 | 567 | 95 | 10 | 43 | `defaults,real_vms,long_hang` | none |
| 60064 | postcopy | 5,490 | 642 | 94 | 13 | 63 | `real_vms,late_request` | none |
| 60065 | hybrid | 4,684 | 505 | 70 | 3 | 50 | `defaults,grey,policies,detour` | none |
| 60066 | postcopy | 4,770 | 519 | 93 | 8 | 44 | `defaults,grey,policies,crowd` | none |
| 60067 | hybrid | 4,748 | 426 | 69 | 7 | 55 | `defaults,mixed,real_vms` | none |
| 60068 | postcopy | 5,263 | 540 | 91 | 12 | 57 | `defaults,mixed,lost_store` | none |
| 60069 | hybrid | 6,733 | 634 | 67 | 12 | 79 | `defaults,grey,mixed` | none |
| 60070 | hybrid | 3,744 | 350 | 55 | 11 | 28 | `defaults,policies,dead_pair,dead_source --without declare_dead` | none |
| 60071 | postcopy | 2,796 | 272 | 31 | 0 | 29 | `defaults,old_store,wrong_cell,lost_store` | none |
| 60074 | hybrid | 4,722 | 556 | 78 | 5 | 35 | `defaults,lost_store,late_request` | none |
| 60075 | postcopy | 6,606 | 643 | 106 | 11 | 78 | `lone_image,dead_source --without declare_dead` | none |
| 60076 | hybrid | 4,514 | 518 | 74 | 9 | 34 | `many_jobs,long_hang` | none |
| 60077 | postcopy | 5,594 | 515 | 87 | 18 | 48 | `defaults,lost_store,detour --without declare_dead` | P169 |
| 60078 | hybrid | 6,627 | 588 | 104 | 25 | 63 | `defaults,policies --without bad_firmware,failed_patch,declare_dead` | none |
| 60079 | hybrid | 7,271 | 682 | 89 | 16 | 81 | `defaults,grey,real_vms,lost_store` | P169 |

**P169's objections were mistakes of that new rule.** After a restore it gave the runs of a later roll to the roll that the backup had brought back. It now judges each run under the store that began it, and both records pass.
Only P155's rule judged nothing in any run, so a further run now has its scene.

## The runs from seed 64683
These are `whole_check.sh 14`, at "Judge each run of a patch command under the store that began it". Other work kept the load average at 460 to 600, on 32 cores. Seven runs had ended after 15 minutes, and the rest were then stopped or never begun.

| seed | mode | requests | confirmed writes | handovers | patches | faults | `--with` | objections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64683 | hybrid | 3,718 | 246 | 48 | 0 | 31 | `defaults,real_vms,long_hang` | P3, P10 |
| 64684 | postcopy | 3,809 | 144 | 36 | 1 | 23 | `real_vms,late_request` | P3, P10, P17 |
| 64685 | hybrid | 2,865 | 258 | 42 | 2 | 41 | `defaults,grey,policies,detour` | none |
| 64686 | postcopy | 3,429 | 198 | 48 | 3 | 25 | `defaults,grey,policies,crowd` | P17, P29 |
| 64688 | postcopy | 6,435 | 299 | 66 | 5 | 38 | `defaults,mixed,lost_store` | P17 |
| 64690 | hybrid | 2,852 | 165 | 14 | 0 | 23 | `defaults,policies,dead_pair,dead_source --without declare_dead` | P17, P158 |
| 64691 | postcopy | 1,764 | 201 | 30 | 0 | 24 | `defaults,old_store,wrong_cell,lost_store` | none |

**Five runs failed, each by a time limit.** No page, key or answer was wrong.
- P17: the store took over 60 s to be whole, and twice the API did not return in 45 s.
- P3 and P10: the clients of three real VMs did not read their keys back in 60 s. Those VMs were running, but their memory was not verified.
- P158: a move between hosts that were cut apart lasted 15.05 s. The store missed its deadlines meanwhile, with no fault.
- P29: every list of guests at the end got 503, so the rule had no list to compare.

The likely cause is the lack of CPU, since the store's and the controllers' code was that of the fifteen runs before. That was not proved, and no limit was changed.

## The earlier findings
Each of R1 to R16, H1 to H4, S1 to S6, V1 and V2 has [a file in the journal](bugs/README.md) that names its test. Those tests passed at `5c80d75`, but for V1's, which is newer and passed 6 runs of 6.
The 17 scripts that first showed R1 to R11, H1 to H4, S1 and S2 all exited with 0 at `14e2698`. Five more findings were about the checks themselves:

| | what was found at `1594943` | now |
| --- | --- | --- |
| C1 | three planted bugs passed the unit tests and the simulator | each is [a mutant](../tests/mutants/README.md): `earlier-proof`, `leaderless-budget` and `vcpu-not-woken`. The tests for the first two passed; the mutants were not run for this |
| C2 | scenarios were skipped when time ran short, none ran in hybrid mode, and `one-hang` allowed a block of 2.7 s | with 16 cores none is skipped for time, each that has faults runs in both modes, and that limit is 1.5 s |
| C3 | two tests had been weakened with no review | both are in [the list of replaced checks](replaced-checks.md), and their old forms are back |
| C4 | stall is a mean over vCPUs, so a late cut costs half as much as an early one | unchanged, and no test holds it. The glossary says that it is a mean |
| C5 | the README's stall for hybrid mode left out lost work | it gives both |

## The page of the latest check, before the final one
./dev build programs && tests/promises/whole_check.sh NUMBER FOLDER

makes fifteen runs of [the check](../tests/promises/README.md), and takes about 13 minutes on ten cores. They use both modes, real VMs, grey hosts, fleets that mix 0.3 and 0.4, lost stores and late requests.
Each number gives other seeds. [The journal](promise-checks.md#the-runs-from-seed-60063) has every run.

| number | the machine | result |
| --- | --- | --- |
| 13 | 32 cores, busy with other work | No row was broken. Two objections were mistakes of a new rule, which is corrected. Every rule had a case but that of P155, which had cases in earlier runs. |
| 14 | the same, at a load average of 460 to 600 | Five of the seven runs that ended missed time limits (P3, P10, P17, P29 and P158), and the rest were stopped. No page or answer was wrong. The lack of CPU is the likely cause, but that was not proved. |

Both checks came before the last changes of 0.4.

## The final check of 0.4
*2027-01-08* `tests/promises/whole_check.sh 15` ran at `2a3bc30c`, after the last change to a program, beside other tests. None of the time-outs of the overloaded check came back, but these are other seeds.

| seed | mode and scenes | requests | handovers | faults | result |
| --- | --- | --- | --- | --- | --- |
| 69303 | `hybrid defaults,real_vms,long_hang` | 8,527 | 116 | 71 | held |
| 69304 | `postcopy real_vms,late_request` | 7,367 | 106 | 90 | held |
| 69305 | `hybrid defaults,grey,policies,detour` | 6,202 | 57 | 62 | held |
| 69306 | `postcopy defaults,grey,policies,crowd` | 6,971 | 87 | 72 | held |
| 69307 | `hybrid defaults,mixed,real_vms` | 7,481 | 100 | 67 | held |
| 69308 | `postcopy defaults,mixed,lost_store` | 7,168 | 85 | 71 | held |
| 69309 | `hybrid defaults,grey,mixed` | 7,222 | 47 | 85 | held |
| 69310 | `hybrid defaults,policies,dead_pair,dead_source --without declare_dead` | 6,326 | 90 | 49 | held |
| 69311 | `postcopy defaults,old_store,wrong_cell,lost_store` | 6,663 | 76 | 72 | held |
| 69314 | `hybrid defaults,lost_store,late_request,dead_source` | 7,479 | 87 | 67 | **P30 objected** |
| 69315 | `postcopy lone_image,dead_source --without declare_dead` | 6,680 | 134 | 81 | held |
| 69316 | `hybrid many_jobs,long_hang` | 8,060 | 115 | 64 | held |
| 69317 | `postcopy defaults,lost_store,detour --without declare_dead` | 7,154 | 69 | 54 | held |
| 69318 | `hybrid defaults,policies --without bad_firmware,failed_patch,declare_dead` | 7,478 | 101 | 76 | held |
| 69319 | `hybrid defaults,grey,real_vms,lost_store` | 7,589 | 65 | 91 | held |

In 69314, vm61's host lost power, and the guest was shown as `lost`. Ten seconds later every disk of the store was lost, and a backup was restored. The guest was then `unknown` in one answer, and `presumed_lost` a second later, because "only a restored backup names it".
That reason shows that the backup had it as alive. The rule lets `presumed_lost` pass there, but not the `unknown` that every guest has until its host is heard. No leader could have said `lost`, since no record of the loss was left. The rule was not changed, and the run was not repeated.

## After the first fixes of 0.4
*2027-01-09* `tests/promises/whole_check.sh 31` ran on `356897d` with a draft of the changes to a job's steering, at a load average of about 120.

| seed | mode and scenes | requests | handovers | faults | result |
| --- | --- | --- | --- | --- | --- |
| 143223 | `hybrid defaults,real_vms,long_hang` | 6,667 | 117 | 73 | held |
| 143224 | `postcopy real_vms,late_request` | 7,205 | 111 | 74 | held |
| 143225 | `hybrid defaults,grey,policies,detour` | 5,352 | 51 | 61 | held |
| 143226 | `postcopy defaults,grey,policies,crowd` | 6,906 | 124 | 78 | held |
| 143227 | `hybrid defaults,mixed,real_vms` | 6,588 | 79 | 87 | held |
| 143228 | `postcopy defaults,mixed,lost_store` | 5,916 | 106 | 74 | held |
| 143229 | `hybrid defaults,grey,mixed` | 7,127 | 76 | 76 | **P27 objected** |
| 143230 | `hybrid defaults,policies,dead_pair,dead_source --without declare_dead` | 6,640 | 64 | 55 | held |
| 143231 | `postcopy defaults,old_store,wrong_cell,lost_store` | 4,423 | 56 | 54 | held |
| 143234 | `hybrid defaults,lost_store,late_request,dead_source` | 6,973 | 73 | 77 | held |
| 143235 | `postcopy lone_image,dead_source --without declare_dead` | 6,725 | 129 | 73 | held |
| 143236 | `hybrid many_jobs,long_hang` | 6,376 | 70 | 72 | held |
| 143237 | `postcopy defaults,lost_store,detour --without declare_dead` | 5,633 | 78 | 57 | held |
| 143238 | `hybrid defaults,policies --without bad_firmware,failed_patch,declare_dead` | 7,256 | 112 | 70 | held |
| 143239 | `hybrid defaults,grey,real_vms,lost_store` | 6,789 | 68 | 75 | held |

In 143229 a guest was `presumed_lost` for 2 s after its deletion. The record shows that the cell's leader then ran 0.3, so this is [a bug that 0.4 fixed](bugs/status-deleted-guest-is-presumed-lost.md). The rule was not changed, and the run was not repeated.

## With fewer excuses
*2027-01-09* The rules granted excuses that no promise does. These are gone:
- A request that got no answer could undo a later one for 25 s, against P102. One that an earlier store had got could do so for ever.
- A cordon or a label could go with the store, against P127 and P95. Two new rules judge that, and the scene `kept_cordon` gives them cases.
- A split guest could die with its old process and its source's agent, against P92. It has a new rule, and the scene `dead_agent`.
- A guest could die with its source although it had arrived whole, or its move had completed, against P155 and P10.

Each of these was shown on a doctored record, with `--tamper`. The recorder still sends no enrolment, and no key with a change other than a job or a command of `ferry`'s.

These runs had the programs of `d0e22d86`, at a load average of 50 to 200. All were judged by the new rules, some from their saved records. The three mixed runs were started twice, since they did not find 0.3's programs at first.

| seed | mode and scenes | requests | handovers | faults | result |
| --- | --- | --- | --- | --- | --- |
| 263344 | `postcopy real_vms,late_request` | 6,813 | 100 | 68 | held |
| 263345 | `hybrid defaults,grey,policies,detour` | 5,546 | 44 | 62 | held |
| 263346 | `postcopy defaults,grey,policies,crowd` | 7,422 | 101 | 69 | held |
| 263348 | `postcopy defaults,mixed,lost_store` | 6,833 | 113 | 81 | held |
| 263349 | `hybrid defaults,grey,mixed` | 6,585 | 76 | 79 | held |
| 263350 | `hybrid defaults,policies,dead_pair,dead_source --without declare_dead` | 5,790 | 70 | 62 | held |
| 263351 | `postcopy defaults,old_store,wrong_cell,lost_store` | 5,560 | 77 | 70 | held |
| 263354 | `hybrid defaults,lost_store,late_request,dead_source` | 5,567 | 89 | 52 | held |
| 263355 | `postcopy lone_image,dead_source --without declare_dead` | 5,486 | 88 | 61 | held |
| 263356 | `hybrid many_jobs,long_hang` | 6,127 | 56 | 66 | held |
| 263357 | `postcopy defaults,lost_store,detour --without declare_dead` | 6,573 | 84 | 67 | held |
| 263358 | `hybrid defaults,policies --without bad_firmware,failed_patch,declare_dead` | 6,895 | 107 | 71 | held |
| 263359 | `hybrid defaults,grey,real_vms,lost_store` | 6,787 | 87 | 74 | held |
| 263360 | `hybrid defaults,lost_store,lone_image,late_request` | 6,174 | 73 | 71 | held |
| 263362 | `postcopy lost_store,lone_image` | 7,309 | 108 | 89 | held |
| 263365 | `hybrid defaults,lost_store,dead_source` | 6,939 | 86 | 71 | held |
| 263441 | `hybrid defaults,lost_store,kept_cordon,late_request` | 5,060 | 59 | 58 | held |
| 263442 | `postcopy dead_agent,dead_source --without declare_dead` | 7,358 | 121 | 74 | held |
| 263443 | `postcopy lost_store,kept_cordon,dead_agent` | 6,006 | 80 | 72 | held |
| 263444 | `hybrid defaults,dead_agent,dead_source --without declare_dead` | 6,744 | 107 | 93 | held |
| 263445 | `hybrid defaults,kept_cordon,dead_agent` | 5,431 | 68 | 64 | held |
| 263446 | `postcopy defaults,mixed,kept_cordon,dead_agent` | 5,508 | 78 | 71 | held |

Of six later runs, the first three had `05789b64`, and the others `f6d2d2b6`.

| seed | mode and scenes | requests | handovers | faults | result |
| --- | --- | --- | --- | --- | --- |
| 263541 | `hybrid defaults,lost_store,kept_cordon,late_request` | 5,601 | 74 | 47 | held |
| 263542 | `postcopy late_request,dead_agent,dead_source` | 6,794 | 80 | 72 | held |
| 263543 | `hybrid defaults,policies,grey` | 6,834 | 45 | 89 | held |
| 263641 | `hybrid defaults,lost_store,kept_cordon,dead_agent` | 4,312 | 51 | 55 | held |
| 263642 | `postcopy late_request,dead_source` | 5,698 | 73 | 59 | held |
| 263643 | `postcopy defaults,mixed,lost_store` | 5,560 | 114 | 57 | held |

## Enrolments in the record
*2027-01-09* With `--with enrolled`, plain libvirt boots two Linux domains, which are enrolled while the faults go on. Four new rules judge that, and each caught its lie on these records.
Two first runs ended in a mistake of the recorder's. These two had the programs of `28729a6`.

| seed | mode and scenes | requests | handovers | of real VMs | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| 9014 | `hybrid defaults,enrolled` | 8,522 | 115 | 12 | 109 | held |
| 9015 | `postcopy enrolled` | 8,738 | 154 | 12 | 80 | held |

At the same commit an independent check, by a model, gave each of the 281 promises a verdict. It had nine loaded runs, with 55,986 requests and 573 faults, five runs with hosts that changed cells, and its own scripts.
It found 71 held and 32 broken, and could not decide 178 from a record. The broken ones came from 14 new finds and three known bugs, which [the index](bugs/README.md) lists.

## Two whole checks
*2027-01-10* Each ran eleven at a time, on 32 cores.

`whole_check.sh 61` ran at `7c57dfa2`, and 15 of its 22 runs held. Seeds 281823, 281824, 281829, 281830, 281833, 281834 and 281838 broke P75: a viewer or operator got 503, and not 403, for a change.
Seed 281830 also broke P22 and P57, since a change of a job got 409 and was then shown. Both bugs have been fixed. Seeds 281829, 281830 and 281838 were run again, and held.

`whole_check.sh 62` ran at `ef773170`, after the last change to the programs.

| seed | mode and scenes | requests | handovers | faults | result |
| --- | --- | --- | --- | --- | --- |
| 286443 | `hybrid defaults,real_vms,long_hang` | 7,179 | 124 | 66 | held |
| 286444 | `postcopy real_vms,late_request` | 6,686 | 101 | 76 | held |
| 286445 | `hybrid defaults,grey,policies,detour` | 5,912 | 57 | 73 | held |
| 286446 | `postcopy defaults,grey,policies,crowd` | 5,461 | 88 | 60 | held |
| 286447 | `hybrid defaults,mixed,real_vms` | 6,501 | 76 | 77 | held |
| 286448 | `postcopy defaults,mixed,lost_store` | 6,276 | 94 | 77 | held |
| 286449 | `hybrid defaults,grey,mixed` | 6,357 | 51 | 78 | held |
| 286450 | `hybrid defaults,policies,dead_pair,dead_source --without declare_dead` | 5,695 | 76 | 57 | held |
| 286451 | `postcopy defaults,old_store,wrong_cell,lost_store` | 4,482 | 60 | 51 | held |
| 286452 | `hybrid defaults,enrolled,lost_store` | 6,201 | 117 | 60 | held |
| 286453 | `postcopy enrolled` | 5,631 | 102 | 72 | held |
| 286454 | `hybrid defaults,lost_store,late_request,dead_source` | 6,145 | 92 | 72 | held |
| 286455 | `postcopy lone_image,dead_source --without declare_dead` | 5,136 | 104 | 62 | held |
| 286456 | `hybrid many_jobs,long_hang` | 6,579 | 71 | 60 | held |
| 286457 | `postcopy defaults,lost_store,detour --without declare_dead` | 5,308 | 73 | 59 | held |
| 286458 | `hybrid defaults,policies --without bad_firmware,failed_patch,declare_dead` | 5,823 | 105 | 78 | held |
| 286459 | `hybrid defaults,grey,real_vms,lost_store` | 6,354 | 65 | 67 | held |
| 286541 | `hybrid defaults,lost_store,kept_cordon,late_request` | 4,180 | 49 | 36 | held |
| 286542 | `postcopy dead_agent,dead_source --without declare_dead` | 5,275 | 120 | 62 | held |
| 286543 | `postcopy lost_store,kept_cordon,dead_agent` | 4,873 | 83 | 61 | held |
| 286544 | `hybrid defaults,dead_agent,dead_source --without declare_dead` | 5,567 | 111 | 69 | held |
| 286545 | `hybrid defaults,kept_cordon,dead_agent` | 5,008 | 61 | 62 | held |

## The rules for 0.5, and their first runs
A model that wrote none of the features added P250 to P261 to the list, 15 rules, and the scenes `first_moves`, `disks`, `limits` and `flood`. Each new rule caught each of its lies in one of these records.
The narrower excuse for P30 was shown on two records that were doctored by hand, both of which the old excuse let pass.

The runs were made while the features were being mended, on several builds, and with a load of about 300 on 32 cores. So they are short, and are no check of a release. No seed was repeated.

| seed | mode and scenes | requests | handovers | faults | result |
| --- | --- | --- | --- | --- | --- |
| 626991 | `hybrid defaults,disks,flood,limits` | 2,050 | 22 | 23 | held, but the lab's pools had no room, so no guest had a disk |
| 6545793 | `postcopy disks,lost_store` | 1,964 | 26 | 21 | the same |
| 8730549 | `hybrid defaults,disks,limits,dead_source` | | | | stopped by hand, for that reason |
| 361052 | `postcopy defaults,flood,lost_store` | 2,886 | 47 | 34 | held |
| 7576279 | `hybrid defaults,disks,limits,dead_source` | 2,650 | 57 | 32 | held |
| 3620267 | `hybrid defaults,first_moves` | 5,226 | 47 | 81 | held, with two first moves that completed and twelve that were aborted |
| 5215531 | `postcopy disks,flood,lost_store,lone_image` | 4,822 | 46 | 39 | held |
| 788249 | `hybrid defaults,mixed,policies` | 2,395 | 42 | 38 | held |
| 1547128 | `hybrid defaults,first_moves,lost_store` | 3,580 | 66 | 58 | held, but no first move completed |
| 908860271 | `postcopy defaults,old_store,wrong_cell` | 1,590 | 23 | 25 | held |
| 908860276 | `hybrid many_jobs,long_hang` | | | | out of time at 375 s, since its first fault came only after 230 s |
| 908860281 | `hybrid defaults,disks,limits,flood` | 3,132 | 35 | 24 | **broke P17** |

**In seed 908860281, one controller's API answered nobody for about 70 s after a flood.** It led its cell throughout, and the other two answered. It had used 8% of a core, and held over 400 more descriptors than usual.
So it was starved, and was probably working through the handshakes of clients that give up after 0.7 s and call again at once. That cause is not proven. If it is right, a controller that skipped
the handshake of a client which has already left would recover sooner.

**A review of the fixes** found one wrong answer. Hosts had begun to list their dirty log among their offers, while the report of readiness still read the old field. So it said that every domain outside Ferry would be split. That is fixed.

## Twenty-two seeds, with the features of 0.5
They ran at `3065565a`, eleven at a time on 32 cores, for three minutes each. Every run held, none was repeated, and each rule judged something. The four with a flood kept P17.

| seed | mode and scenes | requests | handovers | faults |
| --- | --- | --- | --- | --- |
| 1064189283 | `hybrid defaults,first_moves,lost_store` | 6,537 | 97 | 63 |
| 1064189284 | `postcopy real_vms,late_request` | 6,216 | 93 | 57 |
| 1064189285 | `hybrid defaults,grey,policies,detour` | 5,318 | 50 | 59 |
| 1064189286 | `postcopy defaults,grey,policies,crowd` | 5,703 | 86 | 60 |
| 1064189287 | `hybrid defaults,mixed,real_vms` | 6,045 | 89 | 61 |
| 1064189288 | `postcopy defaults,mixed,lost_store` | 5,780 | 62 | 64 |
| 1064189290 | `hybrid defaults,policies,dead_pair,dead_source --without declare_dead` | 4,512 | 60 | 48 |
| 1064189291 | `postcopy defaults,old_store,wrong_cell` | 3,959 | 58 | 46 |
| 1064189292 | `hybrid defaults,first_moves` | 5,268 | 103 | 56 |
| 1064189293 | `postcopy enrolled` | 4,989 | 97 | 58 |
| 1064189294 | `hybrid defaults,lost_store,late_request,flood` | 10,737 | 78 | 39 |
| 1064189296 | `hybrid many_jobs,long_hang` | 6,112 | 82 | 62 |
| 1064189297 | `postcopy defaults,lost_store,detour --without declare_dead` | 6,095 | 87 | 57 |
| 1064189298 | `hybrid defaults,policies,limits --without bad_firmware,failed_patch,declare_dead` | 5,417 | 100 | 63 |
| 1064189301 | `hybrid defaults,disks,limits,flood` | 9,677 | 86 | 41 |
| 1064189302 | `postcopy disks,lost_store` | 5,127 | 82 | 47 |
| 1064189303 | `postcopy defaults,flood,lost_store` | 8,836 | 90 | 40 |
| 1064189304 | `hybrid defaults,disks,grey,dead_source` | 5,848 | 80 | 75 |
| 1064189305 | `postcopy defaults,disks,flood,lone_image --without declare_dead` | 12,346 | 100 | 56 |
| 1064189382 | `postcopy dead_agent,dead_source --without declare_dead` | 5,181 | 101 | 83 |
| 1064189383 | `postcopy lost_store,kept_cordon,dead_agent` | 5,066 | 70 | 63 |
| 1064189385 | `hybrid defaults,limits,kept_cordon,dead_agent` | 5,003 | 72 | 60 |

## Twenty-two seeds, with real VMs' disks
They ran at `88c6afd7`, eleven at a time on 32 cores beside other work, for three minutes each. None was repeated. **Two broke a row.**

| seed | mode and scenes | requests | handovers | faults | result |
| --- | --- | --- | --- | --- | --- |
| 426839694 | `hybrid defaults,first_moves,lost_store` | 7,500 | 135 | 91 | held |
| 426839695 | `postcopy real_vms,late_request` | 7,946 | 94 | 72 | **broke P70** |
| 426839696 | `hybrid defaults,grey,policies,detour` | 7,367 | 73 | 75 | held |
| 426839697 | `postcopy defaults,grey,policies,crowd` | 7,254 | 90 | 72 | held |
| 426839698 | `hybrid defaults,mixed,real_vms` | 6,996 | 99 | 83 | held |
| 426839699 | `postcopy defaults,mixed,lost_store` | 6,725 | 93 | 68 | held |
| 426839700 | `hybrid defaults,policies,dead_pair,dead_source --without declare_dead` | 6,331 | 78 | 51 | **broke P158** |
| 426839701 | `postcopy defaults,old_store,wrong_cell` | 5,768 | 79 | 69 | held |
| 426839702 | `hybrid defaults,local_files,disks` | 6,918 | 89 | 86 | held |
| 426839703 | `postcopy enrolled` | 7,769 | 125 | 74 | held |
| 426839704 | `hybrid defaults,lost_store,late_request,flood` | 14,699 | 83 | 62 | held |
| 426839705 | `hybrid many_jobs,long_hang` | 7,701 | 82 | 64 | held |
| 426839706 | `postcopy defaults,lost_store,detour --without declare_dead` | 7,389 | 113 | 75 | held |
| 426839707 | `hybrid defaults,policies,limits --without bad_firmware,failed_patch,declare_dead` | 6,469 | 67 | 69 | held |
| 426839708 | `hybrid defaults,disks,limits,flood` | 13,713 | 84 | 68 | held |
| 426839709 | `postcopy disks,local_files,lost_store` | 7,091 | 95 | 80 | held |
| 426839710 | `postcopy defaults,flood,lost_store` | 13,270 | 118 | 57 | held |
| 426839711 | `hybrid defaults,disks,grey,dead_source` | 6,764 | 70 | 80 | held |
| 426839712 | `postcopy defaults,disks,flood,lone_image --without declare_dead` | 12,826 | 129 | 63 | held |
| 426839713 | `postcopy dead_agent,dead_source --without declare_dead` | 6,475 | 90 | 82 | held |
| 426839714 | `postcopy lost_store,kept_cordon,dead_agent` | 5,458 | 79 | 68 | held |
| 426839715 | `hybrid defaults,limits,kept_cordon,dead_agent` | 5,643 | 73 | 71 | held |

- **P70: the rule is wrong.** An earlier roll had brought two hosts to the new roll's level. The guide lets such a host be soaked as the canary without another patch, and both carried guests through that soak. The rule knew only of a canary that its own roll had patched.
- **P158: a bug, which 3ba5b251 has too.** One move's abort put its pair of hosts on record 0.2 s before another move's limit, which then doubled, since that guest had failed once. We first took it for a move that had been prepared ahead.

[A patch](unfinished-for-0.5.md) mends both.
