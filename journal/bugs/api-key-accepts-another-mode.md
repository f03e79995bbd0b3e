# api-key-accepts-another-mode: a job's key was accepted for a request with another mode

**Fixed.** Found by an independent check of the API, by a model.

**How it shows.** A repeat with `--mode postcopy` or `--whole-handover-ms 0` added exited with 0, and the guest moved whole in hybrid mode.

**Cause.** The comparison took an unset field for one that is 0.

**Fix.** It compares the presence of those two fields too. The other optional fields are given their defaults first.

**Tests.** `key_accepts_another_mode`, in two forms.

**Cost.** None.
