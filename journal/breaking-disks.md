# Trying to lose a write: when a file may be at its path

An independent check of [the disks of models](local-disks.md) and of [real VMs](real-disks.md). No run lost a confirmed write, and none harmed a file. What was wrong left a stale file where a VM could be started from it, or trusted too little evidence.

## What it found
| what | how it showed | the change |
| --- | --- | --- |
| A guest that was only being launched counted as one that had stayed. So a creation that an old store ordered again would give stale files their paths, and erase their mark | reading | Only a guest that has answered, and has its process, settles a mark |
| A source kept its stale files at their paths for as long as it kept a lost guest's image | reading, and then a destination's loss of power | It withdraws them once it hears of the start, hears that the destination is dead, or loses its QEMU |
| A destination kept its unfinished files at their paths while it kept a refused guest for a dead source | a source's loss of power | It withdraws them at the refusal. They stay `ARRIVING`, since they may be all that is left of that source |
| A host whose pool was missing, or had a damaged mark, called itself safe to reboot | reading | It is not safe until it has read its marks |
| The check of a VM's files took a mark that it could not read for none, and did not follow a symbolic link | reading | Both are refused |
| A device that both hosts share would have been copied onto itself | reading | The source looks for the stamp on its own device. This was tried by hand on loop devices, and has no test in the suite |
| The grace period would delete a file that somebody had started a VM from, in its folder | reading | Nothing is deleted while a QEMU writes it |
| Deleting a guest could keep files from their paths though their move had shown them to be true | reading | The move's outcome comes first |
| A lost VM that was started again on its destination left a mark that called its files true for ever | reading | A later generation ends that mark |
| A move could make a second copy behind a process that had the first one open | [the simulator](local-disks.md#twenty-thousand-seeds) | A model's move only reopens its copy, and so does a real VM's once its QEMU may have started |

## The trade-off: a destination that is wrongly called dead
Such a destination may come back and refuse the VM, and the source's QEMU then needs its paths.

- **Keep the paths until the guest is deleted.** The frozen domain keeps a namesake from starting. But whoever destroys it and starts the VM anew races with the agent's next tick.
- **Give the paths back before the move is reopened.** A split guest's pages would then wait for the source's pool.
- **Withdraw them, and give them back after the refusal** (chosen). QEMU fails to take its disks back, and tries again. A created and an enrolled VM ran on 0.6 and 0.7 s after the heal, in one run each.

An agent may die between a withdrawal and its note, so a `LEAVING` mark now goes only after its files have their paths. The price is that a file which its owner detaches and deletes just then comes back.

## The runs
| check | what ran | result |
| --- | --- | --- |
| `tests.promises.disk_steps` | 113 moves of Linux VMs, created and enrolled, raw and qcow2, each with one fault. Most had no fault in the first round | Every confirmed write was read back. One run stopped at the second row above, and the 46 moves after the last change all passed |
| `./dev promises --with local_files,disks` | seeds 6701 to 6703, of 4 to 6 minutes each, one of them with four lost stores | No promise broke. The new rules caught all five doctored records |
| [paths.pml](../tests/spec/paths.pml) | six faults, 33,147 states | It passes, and its nine mutants are caught |
| `./dev sim --disks` | 6,000 seeds | All passed. Seed 19162 failed on the code of its day, and passes there with [the new check](replaced-checks.md) |
| `./dev mutants` | the five that concern disks | All are caught |
| `test_local_disks.py` | 12 runs, under a load of 100 to 190 on 32 cores | All passed |
| `scenarios/disks/main-job-disks.json` | with a quarter of its bytes and rates, since it needs 70 GiB | It passed in both modes. With whole handovers it took 92 s, and a guest lost 0.015 s on average |

## What remains
- The pools were in memory, so no real VM's unsynced write was ever dropped. Only the models' tests have a pool that drops them.
- If the destination loses power in a handover, or keeps a refused guest for a dead source, nothing settles the source's copy. It is safe, and an operator must give it its paths back. That happened in 11 of the first 25 losses of power, nearly all of which were aimed at the handover.
- Files are at their paths from a host's boot until its agent's first look. No host had both a stale file and the VM's definition then, so libvirt could not have started it. An orchestrator that defines the VM anew could.
- A base that changes on the source during round 0 aborts the move, if QEMU changed it. But the torn copy stays at its path on the destination.
- The simulator has no paths.
