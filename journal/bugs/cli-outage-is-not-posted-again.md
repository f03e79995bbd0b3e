# cli-outage-is-not-posted-again: a webhook was told that an outage of the store had cleared, and never of the outage

**Partly fixed.** A controller that restarts before the receiver has taken `critical` still posts only `cleared`. That was shown at the very end, and no fix was tried.

**Found by.** A tester, against P39.

**How it showed.** The store was away for over a minute while the receiver answered 503. The store returned first. The receiver got `cleared`, and never `critical`.

**Cause.** Of the events that can't pass through the store, a controller kept only the latest.

**Fix.** It keeps them all, and posts them in order. How far each webhook has got outlasts a reload. They are in memory only.

**Test.** `outage_is_not_posted_again` failed before, and passed 5 runs of 5 after. It tries no reload. `restart_loses_the_page_of_an_outage` is expected to fail.

**Cost.** Two events in memory for each outage of over a minute.

**Review.** A tester only read the change, and found no fault.
A second tester reloaded the controller while its posts failed, and after they had succeeded. In that one run the receiver got `critical` and `cleared`, once each. With a restart of the controller while the store and the receiver were both away, the receiver got only `cleared`, in 3 runs of 3.
