# host-without-landlock-draws-every-guest: a host that can start no model guest is chosen for each new one

**Open.**

**Who found it.** An independent check, by a model, of the fix that starts no model guest without Landlock.

**How it shows.** One host of three has no Landlock, so it stays the emptiest. Four of four guests that name no host are placed there, and fail. `ferry status` says that nothing needs attention.

**Cause.** The agent finds out only at each launch, and its report does not say so.

**Fix.** None has been tried. The agent could report it, so that the controller keeps model guests off that host and raises a concern.

**Test.** `host_without_landlock_draws_every_guest` is expected to fail.
