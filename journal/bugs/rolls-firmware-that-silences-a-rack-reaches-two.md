# rolls-firmware-that-silences-a-rack-reaches-two: firmware that cut off its rack was given to a second rack

**Fixed.** Found by an independent check of the control plane's suspects, by a model.

**How it showed.** After five minutes the roll set the canary aside, and took another.

**Cause.** A canary that was set aside counted as unproven only once there were two.

**Fix.** It keeps its place until its kind is proven, or it is skipped.

**Cost.** A failed switch in the only canary's rack stops that kind of hardware until the switch is mended or the canary skipped.

**Test.** `firmware_that_silences_a_rack_reaches_two`, and `SilentRacks.APatchThatSilencesEachRackThatItReachesGetsNoSecondCanaryUntilTheFirstIsSkipped`.
