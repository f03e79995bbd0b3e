# api-repeat-undoes-a-later-request: a command whose answer was lost was carried out twice

**Fixed.** Found by an independent check of clients' records, by a model.

**How it shows.** `ferry host uncordon` repeated itself after the host had been evacuated and called safe. The host took a guest, and its reboot killed it. A repeated `resume` undid a pause, and a repeated `retry` flashed a host again.

**Cause.** The fence keeps out a first copy that is late. A repeat is sent later than what it undoes, so it looked new.

**Fix.** `ferry` gives every change a key. A leader stores the answer to each such command that it accepts, last in the write that has the change, and gives a repeat that answer. Keeping the first copy's date in the repeat would have needed no storage, but then no command could outlast an election. Keys in each subject's record would not have covered a guest that has been deleted. A first draft gave a new job a receipt too, so that its submission got the answer of its rehearsal. A second answered a late copy with 200, and `proxy_passes_on_a_late_request` failed. Such a copy gets 503, as P102 says.

**Tests.** `repeat_undoes_a_later_request`, in three forms, and `Receipts.*`.

**Cost.** One more key in the store for each command, for an hour. A leader of 0.4.0 erases the receipts.
