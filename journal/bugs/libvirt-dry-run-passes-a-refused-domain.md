# libvirt-dry-run-passes-a-refused-domain: an enrolment's dry run passed domains that were then refused

**Fixed.** Found by a model that used Ferry as its user would.

**How it showed.** It said "would be tried" for 13 of 15 domains that could not be enrolled or moved.

**Cause.** It checked only their names.

**Fix.** It shows the verdicts of [the report of readiness](../readiness.md#the-report).

**Cost.** Each host reads the XML of its domains that are not under `ferry-emulator` four more times every five seconds.

**Test.** `dry_run_passes_a_refused_domain`, and src/core/fleet/dispatch/readiness_test.cc.
