# status-second-copy-raises-no-alarm: a VM ran on two hosts with one UUID, and nothing needed attention

**Partly fixed:** within a cell. Found by a model that ran Nova's hard reboot on a VM that Ferry had moved. On RBD no lock kept the second copy out.

**Cause.** The second copy was only an unknown domain. Hosts reported every domain's UUID, but not whether it ran, and nothing compared them.

**Fix.** A census says which domains have started. Once a second, a leader groups those by UUID (`status/twins.cc`). A guest's own images count as one run, and a copy that waits or has been handed over as none. Nor does the paused end of libvirt's own migration count.
Two reports can be from before and after a domain changed hosts, so both hosts must still list it 3 s later. A new leader does not wait for that, since it would announce the last one's alarm as cleared, unless a copy has come by `virsh migrate`.

**Also considered.** A grace in the controller needs no state, but would show each `virsh migrate` as a notice. Ferry does not stop either copy, since it can't know which one the clients use.

**What is left.** A leader sees only its own cell, and only the hosts whose agents say which domains have started.
To compare cells, each leader would have to send the controllers the UUIDs of all of its domains. `vm_runs_in_two_cells_unnoticed` is an expected failure.

**Test.** `vm_runs_on_two_hosts_unnoticed`, and `status/twins_test.cc`.
