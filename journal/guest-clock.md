# How the guest measures its waits, and stops quickly

*2027-01-04*

**Problem.** The leading number is stall, and it comes from the guest's own record. The QEMU
baseline counts its slowest writes as faults, so a busy host inflates them. And whatever the guest
spends on stopping and starting comes out of a blackout of 2 ms.

**Waits.** Every access times its first load, which needs no table of pages already touched: that
would be 16 MiB for a 512 GiB guest. A load that takes a microsecond or more is a wait only if the
kernel's counts for that thread show both a page fault and a voluntary switch. A threshold alone
would count preemption; switches alone would count a frozen process. The price: a vCPU that is
preempted inside the fault, and finds its page there before it sleeps, records nothing. A test
serves 1,500 faults one by one and wants between 1,350 and 1,500 waits. It passed four times of four
on two cores shared with four spinning processes.

**Stopping.** vCPUs sleep outside a gate, so a stop closes the gate and wakes nobody. A start is one
futex call to threads that already exist. Only this design was built.

Single runs on the 32-core machine, with other work on it (load 17):

| what | figure |
| --- | --- |
| `Stop` round trip from a Python client, median of 20 | 343 µs |
| sending `Start` to the vCPUs' release; to the first touch of a page | 208 µs; 392 µs |
| accesses a second, asked for 2,000, 20,000 and 200,000 | 2,000, 19,999 and 200,008 |
| one unpaced vCPU, all writes | 502,000 a second |
| boot, then verify, 1 GiB in huge pages | 0.14 s, 0.06 s (an earlier run booted in 0.55 s) |
| the same in small pages | 0.29 s, 0.12 s |
| the same for 512 GiB that is 99.9% holes | 0.19 s, 0.08 s |

**What failed.** UBSan's vptr check probes memory through a pipe, which the guest's seccomp filter
refuses, and then reports a sound object as corrupt. The `asan` preset leaves that check out.
