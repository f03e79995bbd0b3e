# B2: a guest that was resumed on its source ran on both hosts, and its move completed with wrong pages

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Something other than Ferry resumed a guest after its handover. It ran on, nothing was logged, and the move completed with 3,574 wrong pages. Under libvirt, a `virsh resume` and any SIGCONT to QEMU did the same.

**Cause.** The supervisor made no correction while the handover's own `Stop` was still in force. And nothing recorded that the image had changed.

**Fix.** A guest that runs after a `Stop` first sets a mark on its image's file, which outlives the agent and the guest alike. The source looks at the mark after it has read pages and before it sends them, so no changed page leaves. It then recalls the guest. A destination that has not started it refuses, and the guest runs on at its source. Otherwise the guest is reported lost, with this reason, and the source keeps its image. The supervisor stops the guest at its next query, within about a second, and freezes it if it won't stop. `ferry status` lists the guest for as long as the marked image exists.

Under libvirt the accident is also prevented. From the handover on, Ferry's library keeps QEMU from reading any monitor, so a thawed QEMU obeys no `resume` or `reset`, even if `ferry-qemu` hangs. `ferry-qemu` also freezes it again.

A destination may have received every page before the source was resumed. Its memory is right, and to call it lost would destroy a sound guest. Such a move used to be called `completed`, and now ends as `ran_twice`, with the reason. The store keeps that, and an event tells of it. Nothing can take back what the second copy sent or wrote meanwhile.

**What no fix can do.** Only the source knows that its copy ran. If the leader hears the destination first, the move is shown as `completed` until the source is heard, and is then corrected. We could have had every move wait for its source's word. But if that source loses power, a history in which its copy ran and one in which it did not leave the very same traces. So either some such move is called completed, or a sound guest's move never is.

**Test.** `resumed_source_corrupts_silently` (also `unseen`, with the agent down and the guest then killed, and `early`) and `resumed_real_vm_corrupts_silently` (also `forced`), each in both modes. Before the fix the first and both of the last ended as above; the other two variants were not run then. `late strict` resumes the guest after the last page, and failed while the move was still called completed; it also restarts the leader. There are unit tests in `end_test.cc` and `supervisor_test.cc`. Each case then passed 5 runs of 5 on a loaded machine.

**Cost.** A split guest whose source is resumed is now lost, where it used to run on with wrong memory. A source makes an `fstat` for each step and each frame after the commit. The lanes have a new message, `Recall`, and a hypervisor must set the mark (`guest.proto`). A move has one more state in the API, `ran_twice`, to which `completed` can change; the after-move command is then run again, with that state.

**Review.** A second reader ran the case that then still completed, and found that the operator was not told of it. The event and the variant `late` came of that. They also noted that only the guest sets the mark, so a hypervisor that breaks that rule is stopped again but not found out; both of Ferry's refuse to run if they can't set it.
