# moved-guest-grows-and-kills-a-resident: a host took a guest for whose untouched pages it had no room

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** A mostly empty guest without `huge_pages` was moved to a host with less real memory than its `--memory-mib`. It touched more pages, and the kernel killed a guest that had never moved.

**Cause.** The ledger was promised only the pages that such a guest had at its handover or its creation, and forgot the promise once the guest ran.

**Fix.** The guest's whole size is promised before it is launched, and stays a debt for as long as its image lives. A new agent takes the debt over as soon as it finds the guest, even one that does not answer.
A page of a guest that has been handed over needs room only for itself. `--overcommit` brings the old rule back. The lab sets it for its guests of 512 GiB, and so do three tests of that rule.

**Tests.** `moved_guest_grows_and_kills_a_resident` in tests/bugs, `test_room_is_kept_for_a_sparse_guest_to_grow_even_by_a_new_agent`, and two of `ShortHost`.

**Cost.** A host that relied on overcommitting refuses guests until it is given the setting. Each admission makes two system calls for each such guest on the host.
