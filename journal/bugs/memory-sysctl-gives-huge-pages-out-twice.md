# memory-sysctl-gives-huge-pages-out-twice: a routine `sysctl` gives out the memory of VMs with huge pages a second time

**Open.** Found by a review of the design, by a model.

**Cause.** A VM's memory is borrowed by shrinking the pool. Anything that writes the configured size again has the kernel take that much more from the host's ordinary memory.

**Tried, and taken out.** In [this patch](../experiments/undo-a-sysctl.patch) the agent notes each pool's whole size, and once a second undoes any growth that stays within it.
The kernel keeps the size that it reached, and not the one that was asked for. So a reset that found only some pages looks just like an operator's addition.
0.4's guide says to resize a pool by adding to its present size. The patch undoes every such addition that is no larger than what is lent, which on a full host is nearly all of them. It also never ran on a real pool.

| other rule | why not |
| --- | --- |
| undo only a return to exactly the whole size | It misses the harmful case, a host too full for the kernel to find every page |
| take every size that is written to include what is lent | Every addition by the guide's method would then come out short |

A sound fix needs the pool's intended size from the operator, as a setting of the agent.

**Test.** `sysctl_gives_huge_pages_out_twice`, on a made-up pool, is expected to fail.
