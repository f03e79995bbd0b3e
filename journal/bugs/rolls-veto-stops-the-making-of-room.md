# rolls-veto-stops-the-making-of-room: a veto or a notice kept a job from making room for other hosts

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** A job asked for one refused guest for ever. A roll made no room while any host was put off, or under notice (`notice_holds_up_other_hosts`).

**Cause.** The search ignored failures, and only a roll with no host left for later made room. A cell whose hosts were all under notice also kept its turn for the canary.

**Fix.** A guest whose last three moves failed is chosen last. A roll makes room whenever nothing is under way, and such a cell passes the canary on.

**Cost.** None.

**Test.** `veto_stops_the_making_of_room`, and `StepsAside.AnotherGuestStepsAsideForOneThatIsVetoed`.
