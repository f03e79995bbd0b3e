# guest-shortage-frees-an-image: an agent that was short of descriptors or memory for a moment freed an image that a split guest needed

**Fixed.**

**Found by.** A tester, by reading. Its developer then showed it on real processes.

**How it showed.** A source's guest process and agent died while the guest was split, which a move outlasts. In the next agent one `open` or `mmap` of the image was made to fail. That agent freed the image, and the guest was lost.

**Cause.** The agent took every failure to open a dead guest's image for proof that no move needs it. It opens the image twice, and either failure was enough.

**Fix.** If the error is `EMFILE`, `ENFILE`, `ENOMEM` or `EAGAIN`, the agent says so and exits with 1. The image stays, and the next agent tries again.

**Test.** `short_agent_frees_a_needed_image`, in three forms and both modes. Each of the six failed its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** While such a shortage lasts, an agent that finds a dead guest's image does not stay up, and its host's other moves wait. That was already so if it could not open a live guest's process.

**Review.** A tester read it, and found no way in which those four errors still free an image. Any other error still does.
A tester later started a source's agent under 50 limits on its address space, from 40 MiB to 2,980 MiB, while it held a split guest's image and that guest's process was dead. Six agents exited with the new message, and eight ended earlier. The image stayed, and the move then completed. Limits of 5 to 59 descriptors ended the agent before it looked at the image.
