# hung-temporary-folder-freezes-a-leader: a before-move command's files were written on the cell's thread

**Fixed.** Found by a model, in reading the agent's and the controller's calls that use a disk.

**How it showed.** A controller's temporary folder hung as a real VM was to move. Its cell answered nothing, and no other controller took it over.

**Cause.** The VM's XML was written, read and removed on the cell's own thread.

**Fix.** Each cell has a thread for those files. Only the moves of real VMs wait for it. A folder that fails is now an error: the files used to go to the working folder then.

**Test.** `hung_temporary_folder_freezes_a_leader` in tests/bugs.

**Cost.** One thread for each cell.
