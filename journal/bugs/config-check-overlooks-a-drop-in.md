# config-check-overlooks-a-drop-in: `ferry-check-config` refused a file that leaves a required key to a unit's drop-in

**Fixed.** Found by an independent reading of the code, by a model.

**How it showed.** With `--listen` in a drop-in, the check refused `agent.toml`, and so the package could not be upgraded.

**Cause.** It gave each parser only `--config`.

**Fix.** For a folder `etc/ferry`, it reads the unit's `ExecStart` from the drop-ins beside it, with their variables. `systemctl show` was no use: it loses the quotes, expands no variable, and can't see another root.

**Test.** `check_overlooks_a_drop_in` failed before.

**Cost.** None. If a drop-in starts a script of the site's own, the file is checked alone, as before.
