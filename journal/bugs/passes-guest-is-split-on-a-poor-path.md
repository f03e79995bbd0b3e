# passes-guest-is-split-on-a-poor-path: a busy guest was split in a brownout, or between the flaps of a switch

**Fixed.**

**How it showed.** A guest that writes at 0.45 of its link's rate lost 12 to 15 s when the uplink slowed for 25 s, though a total outage of that length cost it 0.03 s. Behind a flapping switch, every guest that wrote as fast as its link was caught split, and lost 9 to 11 s.

**Cause.** The source judged a pass by its pages alone. A slow link was no hindrance unless it was rationed, and only two hindered passes were excused.

**Fix.** [One rule](../when-to-hand-over.md), which knows the link's usual rate and the path's last outage.

**Test.** `guest_is_split_on_a_poor_path`, in the forms `brownout` and `flap`, and `handover_rule_test.cc`.

**Cost.** The job waits instead. A link that was slow before the move began still passes for usual.
