# deploy-switch-fails-the-shipped-health-check: a switch that rebooted during `check-host` failed a sound host, and halted the roll

**Fixed.**

**Found by.** An independent check of the operator's tools, by a model.

**Cause.** ssh outlasts a short cut, or takes another network. `ferry doctor` then reached no controller, and the script tried again only if ssh had failed.

**Fix.** It also tries again while the doctor reaches no controller.

**Test.** `switch_blip_fails_the_shipped_health_check` failed before the fix.

**Cost.** A host whose patch has cut it off from every controller fails only when the command's time is up.
