# status-second-copy-raises-no-alarm: a VM ran on two hosts with one UUID, and nothing needed attention

**Fixed.** Found by a model that ran Nova's hard reboot on a VM that Ferry had moved. On RBD no lock kept the second copy out.

**Cause.** The second copy was only an unknown domain. Hosts reported every domain's UUID, but not whether it ran, and nothing compared them.

**Fix.** A census says which domains have started. Once a second, a leader groups those by UUID (`status/twins.cc`). A guest's own images count as one run, and a copy that waits or has been handed over as none. Nor does the paused end of libvirt's own migration count.
Two reports can be from before and after a domain changed hosts, so both hosts must still list it 3 s later. A new leader does not wait for that, since it would announce the last one's alarm as cleared, unless a copy has come by `virsh migrate`.

**Also considered.** A grace in the controller needs no state, but would show each `virsh migrate` as a notice. Ferry does not stop either copy, since it can't know which one the clients use.

**Across cells.** At first a leader saw only its own cell.
Each controller's watch now asks every leader, with its status, for a digest of each started domain. It asks for the hosts of a digest that two cells list, and confirms it by the same rule.
It pauses 0.1 ms for each domain between such lists. So, by arithmetic, 180,000 VMs cost each controller 1.4 MB every 18 s.

| also considered | why not |
| --- | --- |
| a key in the store for each UUID | A write for every start and stop of any domain, in a store that limits the fleet already |
| only the unknown domains as suspects | It is cheaper, but misses two guests that have one UUID under two names, and a twin that has been enrolled |
| only the first controller searches | Its successor would clear the alarm, and raise it again |

An independent check, by a model, timed the alarm at 5.3 to 6.1 s in four tries, and its clearing at under a second. Two `virsh migrate` between cells raised none.
It found that a controller which had restarted left the alarm out of `ferry status` for about 5 s, though it announced no clearing. It now shows what was announced until it has searched for itself.

**What is left.** Only hosts and leaders of this version take part.

**Test.** `vm_runs_on_two_hosts_unnoticed`, `vm_runs_in_two_cells_unnoticed`, and `status/twins_test.cc`.
