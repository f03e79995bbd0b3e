# Which limits of the store are physical

*2027-01-09* These are arguments about the list in [limits.md](../docs/limits.md). Nobody has checked them.

| limit | verdict |
| --- | --- |
| Every disk that held a write comes back old or empty | Physical. After a power cut, the machines are as if the write had never been made. |
| The store trusts its memory | Physical only for a bit that flips before a record is sealed, or after its seal is checked. |
| A loss whose host is away, or has lost its disk, is erased or `unknown` | [Fixed](bugs/status-restore-erases-a-gone-hosts-loss.md), up to 16 KiB of losses in a cell. That bound is a choice. |
| Fewer than two other hosts have a word | With no copy, nothing shows it. One host's copy is just what a stolen key would send, so to believe it lets one key cordon any host. To keep only three copies is a choice. |
| A VM was started again, and its host has lost every trace | Not physical. Other hosts could keep the start as they keep a loss. That was not tried. |
| A loss that rested on `declare-dead` | Physical. The backup is the same whether or not that host has since returned and moved the guest to a host that is now silent. |
