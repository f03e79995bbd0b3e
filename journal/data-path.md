# The data path

*2027-01-04*

**The problem.** With no cap on the link, speed is what the threads can do. The first version took 0.89 s
for 1 GiB (a single run on a busy machine), and a third of its time was in OpenSSL's AES-GCM.

**One install path.** [The first probes](first-probes.md) put minor faults on a huge tmpfs at 3 to 10 times the
speed of `UFFDIO_COPY`. Keeping both would mean proving two gates, so small pages use minor faults too.
The price is the kernel's refusal to overwrite, which the gate's claims replace.

Medians of three runs, uncapped, from [the prototype](experiments/page-path/README.md):

| | split, s | CPU s/GiB, both sides |
| --- | --- | --- |
| four lanes, OpenSSL's cipher | 0.55 | 3.8 |
| intel-ipsec-mb's cipher, as an OpenSSL provider | 0.47 | 3.4 |
| and 256 KiB writes instead of 64 | 0.45 | 3.1 |
| or 512 KiB reads instead of 128 | 0.44 | 3.2 |
| or eight lanes | 0.33 | 3.8 |
| all of them | 0.30 | 3.3 |

We kept all of them, with reads of 256 KiB so that a migration's buffers stay small. The handshake and
the record layer are still OpenSSL's; a test compares the two ciphers byte for byte.

**The bottleneck now** is the kernel: about half of the bulk threads' samples, much of it the lab's own
switch (three veth pairs, a bridge and nftables), which runs on the sender's thread. The cipher is 12%,
and copying 11% in the agent and 5% in the kernel. Kernel TLS would remove two copies, but this kernel has none.

**Touching memory.** Memory that the hypervisor has taken back costs 2 s a GiB to touch, against 0.1 s.
It is touched in prepare, so the guest doesn't wait, but the first links of a job sat idle for 3 to 5 s.
Four threads now share it.

**Not tried.** Decrypting straight into the image would save a copy, but a page would stay claimed
while its lane hung, and the urgent lane could not deliver it.
