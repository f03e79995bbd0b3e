# api-enrol-misses-a-new-domain: `ferry enrol` exited with 0, and missed a domain that had just started

**Fixed.** Found by a reading of the code, by a model.

**How it showed.** The table was empty if the host's agent was slow, or if its libvirtd had hung after it had listed another domain (P40).

**Cause.** An enrolment went by the host's last census, and told of a doubt only if that census was empty.

**Fix.** It first has the hosts take a census, as a new job does. A host in doubt gets a row with an error.

**Test.** `enrol_misses_a_new_domain`, with and without `silent`. Both failed before.

**Cost.** An enrolment waits for its hosts, for at most 3.5 s. A host has the new field `domains_in_doubt`.
