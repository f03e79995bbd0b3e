# zeros-make-a-sound-host-seem-slow: a guest that was mostly zeros failed a sound canary

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** A guest that was 99% zeros moved to a roll's canary. The roll was held for that host's slowness, and halted five minutes later. In an evacuation, such a move was withdrawn.

**Cause.** A speed counts only pages of data, but zeros that have memory take time too.

**Fix.** A destination reports those zeros. While a move passes more than eight of them for each page of data, its speed says nothing of its hosts.

**Test.** `zeros_make_a_sound_host_seem_slow` in tests/bugs.

**Cost.** `MigrationReport` has a new field. Such a guest no longer shows that a host is slow.
