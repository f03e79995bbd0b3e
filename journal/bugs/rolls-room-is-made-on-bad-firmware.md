# rolls-room-is-made-on-bad-firmware: a guest stepped aside to a patch that had killed a guest

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** An evacuation chose that host, though a sound one had room.

**Cause.** The search took the tightest fit, and knew nothing of last resorts.

**Fix.** A plan is sought without such hosts first.

**Cost.** Up to four searches, for a job that is stuck.

**Test.** `room_is_made_on_bad_firmware`, and `StepsAside.AGuestStepsAsideToALastResortOnlyIfNothingElseWorks`.
