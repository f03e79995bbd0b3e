"""Ferry against its first version, QEMU and the bare limits (docs/performance.md)."""
