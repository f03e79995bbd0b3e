# status-passes-members-it-did-not-compare: `status` exited with 0 beside a member whose records differed

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** `ETCDCTL_CACERT` was exported, so etcdctl refused the flag of that name.

**Cause.** A hash that failed was dropped, and "none is known to differ" passed for "all agree". `backup` had the same hole.

**Fix.** `status` exits with 0 only if every voter was found to hold the same, and otherwise says why not. After a failed comparison, `backup` saves only a member that another was found to agree with. `ferry-store` also drops every `ETCDCTL_` setting from its environment.

**Test.** `status_passes_members_it_did_not_compare`, also with `broken`.

**Cost.** Without etcdctl, `status` of a store of several now exits with 5.
