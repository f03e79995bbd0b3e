# memory-sysctl-gives-huge-pages-out-twice: a routine `sysctl` gave out the memory of VMs with huge pages a second time

**Fixed.** Found by a review of the design, by a model. The fix was written without a compiler, and has not run yet.

**Cause.** A VM's memory is borrowed by shrinking the pool. Anything that writes the configured size again has the kernel take that much more from the host's ordinary memory. The guide only warned of it.

**Fix.** While any page is lent, the agent notes each pool's whole size, and looks once a second. Growth that stays within that size is undone. The note outlasts the agent.

**The hard part.** The kernel keeps the size that it reached, and not the one that was asked for. So a reset that found only some pages looks just like an operator's small addition, which the guide allows.

| rule | why not |
| --- | --- |
| undo only a return to exactly the whole size | It misses the harmful case, a host too full for the kernel to find every page |
| take every size that is written to include what is lent | Every addition by the guide's method would then come out short |

**Cost.** An addition that is no larger than what is lent is undone too, and logged. The memory is taken twice for up to a second, and for longer if another program uses the new pages at once.

**Test.** `Pools.APoolThatIsSetBackGivesNoMemoryOutTwice`, on made-up pools. No real kernel has run it.
