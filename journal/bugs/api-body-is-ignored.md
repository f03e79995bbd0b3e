# api-body-is-ignored: a DELETE whose body asked for a dry run destroyed the guest

**Fixed.** Found by an independent check of the API, by a model.

**How it shows.** `DELETE /v1/vms/UID` with `{"dry_run": true}` got 202. A cancel did the like.

**Cause.** A command with no details never read its body.

**Fix.** `parse_command` reads the body of every command, and refuses a key that it does not take.

**Tests.** `body_of_a_change_is_ignored`, in two forms.

**Cost.** None.
