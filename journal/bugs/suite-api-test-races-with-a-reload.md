# suite-api-test-races-with-a-reload: a test took its first picture of the fleet while hosts were connecting again

**Fixed.**

**Found by.** One run of `test_api.py`, at a load average of 200.

**How it showed.** `test_a_host_speaks_only_for_itself` found the list of hosts changed, though no host had changed its state. Its output was cut before the difference.

**Cause.** This is inferred. The test before it renews a controller's keys and reloads it. We polled the list during such a reload, and in four fleets of seven that controller's hosts had the reason "its link was down just now" for under 0.1 s. That reason was true.

**Fix.** The test of the reload ends only when every host is back. No comparison changed.

**Test.** That file, ten times under load.
