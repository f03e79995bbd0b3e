# hung-temporary-folder-holds-a-move: a move waited without limit for its before-move command's files

**Fixed.** Found by an independent check of the core, by a model.

**How it showed.** A controller's temporary folder hung as a real VM was to move. After 80 s the move still waited for its command, whose limit is 60 s, and nothing needed attention.

**Cause.** Only the command had a limit. Writing the VM's XML before it had none, nor had reading that XML back.

**Fix.** Each of those two waits ends after 20 s. The move is then aborted, with a reason that names the folder, and a late result is dropped.

**Test.** `hung_temporary_folder_holds_a_move` in tests/bugs. It hangs the write. The read goes through the same function, and has no case of its own.
