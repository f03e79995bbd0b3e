# Probes made before the design

*2027-01-04*

These decided the install path, the cipher, the heartbeats and the lab's tools, before there was any Ferry
to measure (`5adb3a2` is the design that they led to). They are single runs on a 32-core AMD EPYC VM, and
their programs were not kept, so repeat one before relying on it. `./dev bench` repeats two of them, the
bare fault and the TCP stream.

| what | figure |
| --- | --- |
| install into a memfd, `UFFDIO_COPY`, 256 KiB batches | 1.7 GiB/s on one thread, 3.7 on 4 or 8; freeing 1 GiB takes 260 ms |
| install into a `huge=always` tmpfs through a second mapping, then `UFFDIO_CONTINUE` (minor faults, still 4 KiB at a time for the guest) | 5.5 GiB/s on one thread, 20 on 4, 36 on 8; freeing takes 12 ms |
| memory that has been free for a few seconds | can be 4 times slower to touch first: the hypervisor took it back |
| bare remote fault over loopback TCP, p50 / p99 | 200 / 340 µs with sleeping threads, 57 / 120 polling, 31 / 91 on one core |
| one core: OpenSSL 3.0 AES-128-GCM, ChaCha20-Poly1305; intel-ipsec-mb AES-128-GCM; XXH3 | 2 to 4 GB/s, 3.9 GB/s; 9.7 GiB/s; 11 GiB/s. No kernel TLS |
| one TCP stream over veth | 12 Gbit/s with BBR (the default here), 26 with CUBIC; `tbf` holds 1 and 10 Gbit/s within 8% |
| TCP left to itself after a silent cut of 5, 15, 30, 60 s | data flows 1.7, 11.7, 24.4, 47.6 s after the heal; old bytes arrive even after `close()` |
| etcd 3.4, three members | 7,000 writes/s from many clients; 128 operations a transaction, 4 MiB a reply, compaction off by default |
| the kernel | has veth, bridge, `tbf`, `htb`, nftables (`fwd`, `dup`, `tproxy`, not `queue`), tun, VXLAN, `ss -K`; no netem; `pid_max` 32,768; 20,000 descriptors |
| without root | user, network and mount namespaces, `tbf`, nftables, a huge tmpfs and `UFFD_USER_MODE_ONLY` all work |
