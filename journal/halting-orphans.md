# Halting an orphan, and outliving a guest

*2027-01-05*

**The problem.** Chaos once showed a guest running after it was reported lost. An orphan was sent `Stop`, and its loss was reported
without waiting, because a `Stop` saves the state and so can't finish while a vCPU waits for a page that will never come. Under QEMU it was
worse: a monitor that is blocked on a page never reads the command, and the other vCPUs run on.

| option (all argued) | why not |
| --- | --- |
| wait a fixed time for the `Stop` | it only makes the window smaller |
| kill the orphan | the declaration of death may be wrong |
| the agent sends SIGSTOP | the next agent needs the guest to answer, so it would have to wake it, and to record whose SIGSTOP it was |
| **a command, `Halt`, that each guest answers once no vCPU can execute** | chosen |

The model parks its vCPU threads in a signal handler, which also interrupts a page fault. `ferry-qemu` sends SIGSTOP to QEMU, and stays awake
itself. The destination records that it is orphaned only after the answer, so no report, list or outcome needs a rule of its own.

We first accepted that a guest which never answers is never reported lost. An independent check showed that it then can't be deleted either, and its job
never ends. So the third option is the fallback after 5 s, and a new agent sends SIGCONT to any split guest that does not answer it.

## A guest that can't help
A source needs only the image, yet it got that from the guest's process, and gave it up when the process died.

| option (all argued) | why not |
| --- | --- |
| named files in the guest's folder | they outlive everything, so "this memory is gone" would need a proof; and removing the folder would be worse |
| a second process that only holds the descriptors | it would survive the guest's and the agent's deaths together, but costs a process for each guest, and is one more thing to kill |
| systemd's descriptor store | Ferry must also run without systemd |
| **the agent's own mapping, and `/proc/PID/fd` after a restart** | chosen |

So a split guest was still lost if its old process died and that agent then restarted, until [we named the files after all](images.md). The same trick restores a removed
folder: the guest holds its socket's file open, and a socket can still be reached through `/proc` after its name is gone.
