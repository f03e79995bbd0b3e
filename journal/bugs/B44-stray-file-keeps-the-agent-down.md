# B44: one odd or empty file in the run folder kept the agent from starting

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** With a note in `guests/`, an empty `pid` or `identity`, or no `format` file, each new agent exited at once, and every split guest on the host stayed blocked. A copy of a guest's folder did the same, and a named pipe made the agent hang.

**Cause.** An error about any one entry ended the agent. It restored only files that were missing, and did so from a descriptor of the very file that had been emptied.

**Fix.** The agent finds its live guests in `/proc`, each of which holds a sealed copy of its identity, and puts right whatever differs in their folders. It leaves alone, and logs, any entry that no agent can have made. If `format` is missing or damaged, the guests' control blocks decide. If the host's state is, its spare file or the guests' identities say which boot this is, and the host starts cordoned. The agent still refuses to start if a guest has an image and can't be identified at all, since to leave it out would be to say that it is gone.

**Test.** `stray_file_keeps_the_agent_down`, with seven kinds of harm. Each failed before the fix, and passed 5 runs after it.

**Cost.** A guest is started with one more descriptor. A host that has lost its state must be uncordoned.

**Review.** A second reader ran three attacks that bit: a guest that swaps its sealed identity for a neighbour's, or for a huge file, and a damaged state that lifted a cordon. So an identity now counts only if it names the process's own folder or image, no more than 64 KiB of any such file is read, and a lost state means a cordon. `escaped_guest_forges_its_identity` and `damaged_state_lifts_a_cordon` are those attacks, and passed 5 runs each. The reader has not seen these last changes.
