# store-init-stops-updating-a-client-file: `ferry init` took its own list of controllers for an edited one

**Fixed.** Found by an independent check of [an earlier fix](store-init-overwrites-what-is-there.md), by a model.

**How it showed.** After a retired controller's folder was deleted, `admin.toml` kept that controller and never got a new one. A run that was cut short could do the same.

**Cause.** `init` worked out from the folders what it must have written last time.

**Fix.** A comment above the list has its checksum. A list without one is taken for unedited if it names every controller that has a folder.

**Test.** `init_stops_updating_a_client_file` in four forms. The two without `edited` failed before.

**Cost.** It [dropped an address](cli-init-drops-an-added-controller.md) that an operator had added to a file of 0.4.
