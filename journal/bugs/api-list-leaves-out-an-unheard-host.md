# api-list-leaves-out-an-unheard-host: `GET /v1/hosts?selector=` said nothing of a host whose labels were not known

**Fixed.**

**Found by.** A reader of the code. Its developer then ran it.

**How it showed.** The store was lost while a host was off. The list left that host out, as if its labels did not match.

**Cause.** [The earlier fix](api-selector-leaves-out-a-host.md) was only in the CLI.

**Fix.** Each page of the list names such hosts in `undecided_hosts`.

**Test.** `cordon_by_selector_leaves_out_an_unheard_host api` failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** A list with a selector has each leader go through all of its hosts, for each page.

**Review.** A tester tried ten selectors and filters on a real controller with 600 hosts that had never been heard. Each list named just the hosts that it could not decide.
