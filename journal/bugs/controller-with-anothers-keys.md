# controller-with-anothers-keys: two controllers with one name took a cell from each other for ever

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A replacement controller was given another's folder. There were five elections a second, and nothing named the cause.

**Cause.** Another boot under one's own name passed for an earlier run, even at another address.

**Fix.** A controller that finds a heartbeat under its name from another address writes nothing until that has been silent for a lease. If it goes on beating, the newcomer exits with 1, and says where the other runs. If two run all the same, the one with the higher address exits. systemd starts it again, so it takes over once the other has gone.

**Test.** `controller_with_anothers_keys`, also with `paused`. Both failed before. `moved` guards a controller that has changed its address.

**Cost.** A start takes one more read of the store. After a crash, a controller that has a new address starts 1.5 s later.
