# rolls-old-loss-is-blamed-on-a-later-patch: a guest that died before its host's patch halted a roll

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** A guest died on an unpatched host, which one roll then patched. Another roll of that level halted: at once in the same cell, and in another cell when its controller restarted.

**Cause.** A loss went by its host's present level. Only a controller's memory had the earlier one.

**Fix.** The guest's record keeps the level that its host had at the loss.

**Cost.** A loss that 0.4 recorded has no level, so it counts only for the roll that covers its host or moved it.

**Test.** `old_loss_is_blamed_on_a_later_patch`, in both forms.
