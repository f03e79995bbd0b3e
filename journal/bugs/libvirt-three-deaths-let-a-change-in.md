# libvirt-three-deaths-let-a-change-in: a `virsh autostart` in a handover is lost if the agent, `ferry-qemu` and its keeper all die

**Open.**

**Found by.** Reading, and then a run.

**Cause.** libvirt's lock lasts while one of those three holds a connection. Without it, libvirt confirms the command for a domain that has left, since the pin stops only what rewrites a definition.

**Options.** None was built.

| option | why not |
| --- | --- |
| a fourth holder, such as `ferry-keeper` | What kills three together, such as the end of their cgroup, kills that too |
| have libvirtd hold the connection, by `virDomainFDAssociate` | By reading, it drops the descriptor with the caller's connection. If it held that too, nobody could free its worker once the domain had gone |
| make the peer a child of libvirtd, by the transport `ext` | This is the one that could work. It runs a program as root in every handover, and needs a run under AppArmor |

**Test.** `dead_keeper_lets_a_change_in agent` is expected to fail.
