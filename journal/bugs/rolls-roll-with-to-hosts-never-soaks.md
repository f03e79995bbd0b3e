# rolls-roll-with-to-hosts-never-soaks: a roll patched every host with no soak, if no guest could go to its canary

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** With `--to-hosts`, or on a cordoned rack (`roll_patches_every_host_with_no_soak`), a whole rack got deadly firmware within 5 s.

**Cause.** A canary that no guest suited was replaced as soon as it was back, and then no longer counted as unproven.

**Fix.** jobs/soak.cc now has every way out of a soak, and each needs the whole soak time. An empty canary then gives way if its kind may yet be tried with a guest. Otherwise it proves the patch for its own cell.
The planner prefers a canary that the roll's guests may go to.

**What failed.** At first, a roll of cordoned hosts widened by empty soaks. The simulator's seed 6291 objected, rightly: a cordon may be lifted, and guests would then reach many untried hosts at once.

**Cost.** One soak for each canary that gets no guest. Cordoned hosts soak one after another for as long as any of them has guests.

**Test.** `roll_with_to_hosts_never_soaks`, and `Soaks.ARollWhoseHostsMayGetNoGuestGoesOnOnlyByEmptySoaks`.
