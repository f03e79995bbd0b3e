# job-awaits-room-that-cannot-help: a job waited for a roll whose hosts could never take its guests

**Fixed.** Found by an independent check of what clients are told, by a model.

**How it showed.** A move whose destination had been cordoned waited for a roll, which waited for that guest. An urgent evacuation did nothing about a `never_move` guest for as long as any roll had a host down.

**Cause.** A job whose guests fitted nowhere waited for every host that another roll had closed.

**Fix.** It waits only for a host that could take one of them: not the guest's own, nor any but a named destination. If all its guests are `never_move`, it waits for no other host.

**Test.** `roll_and_doomed_move_await_each_other` and `rescue_awaits_a_roll_for_a_guest_that_never_moves`.

**Cost.** None.
