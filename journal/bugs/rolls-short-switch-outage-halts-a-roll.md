# rolls-short-switch-outage-halts-a-roll: an outage of a switch of about 3 s halted a good roll

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** The reason blamed the patch for hosts that fell silent while their rack was heard.

**Cause.** The first host to come back made the others seem silent alone.

**Fix.** A neighbour counts only if it was heard throughout the silence.

**Cost.** None.

**Test.** `short_switch_outage_halts_a_roll`, and `Evidence.ASwitchThatIsDownForAboutTheSilenceLimitIsNotTakenForFirmware`.
