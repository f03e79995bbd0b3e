# upgrade-vm-restarts-on-an-older-agent: a VM that was started again on an agent of 0.4.0 was shown in conflict

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** It went back to generation 1, and the next leader took its last host's word against it (P99, P18, P90).

**Cause.** The leader told old agents by their lack of a census, which 0.4.0 has.

**Fix.** An agent says that it can start a VM again. Any other host is refused, or passed over if none was named.

**Test.** `vm_started_again_on_an_older_agent`.

**Cost.** That host must be upgraded first.
