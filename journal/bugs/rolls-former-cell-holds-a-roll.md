# rolls-former-cell-holds-a-roll: a cell that had left the hosts file held rolls for ever

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** A roll was held for a halted roll or a silent host in another cell. That cell left the hosts file, and the hold stayed.

**Cause.** A controller kept each cell's last answer for good. And once only one cell was left, no news came to replace the last.

**Fix.** A controller forgets the answers of former cells, and a roll that needs no news drops the doubt that it last heard.

**Cost.** None.

**Test.** `former_cell_holds_a_roll`, in three forms.
