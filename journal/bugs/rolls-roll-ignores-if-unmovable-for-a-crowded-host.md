# rolls-roll-ignores-if-unmovable-for-a-crowded-host: `if_unmovable` was ignored if each guest fitted, but not all

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** The roll got 422, or failed, under `skip_host` and `wait`.

**Cause.** No guest of such a host was asked.

**Fix.** One guest answers for the host, so that a command which deletes its guest is not run for them all.

**Cost.** None.

**Test.** `roll_ignores_if_unmovable_for_a_crowded_host`, and `CrowdedHosts.OneGuestsPolicyAnswersForAll`.
