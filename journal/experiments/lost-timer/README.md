# A timer that QEMU's emulator loses
This makes [the hang of the lab's Linux](../../bugs/suite-linux-never-boots.md) happen on demand, with no part of Ferry. One processor maps and unmaps a PCI device, while the other sleeps and wakes.
It takes a minute, and works best on a busy machine. Add `control=1` to the kernel's arguments to leave the device alone.

```sh
gcc -O2 -static remap.c -o init && echo init | cpio -o -H newc >initrd
qemu-system-x86_64 -machine q35 -accel tcg -smp 2,sockets=2 -m 256 -nodefaults -display none -serial stdio \
  -device pcie-root-port,id=p1 -device virtio-serial-pci,bus=p1 \
  -kernel "$(ls ../../../build/linux/*/vmlinuz | head -n 1)" -initrd initrd -append 'console=ttyS0 quiet no_timer_check'
```
