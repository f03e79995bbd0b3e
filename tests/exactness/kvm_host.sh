#!/bin/busybox sh
# shellcheck shell=dash
# The first process of the emulated host of hosts.py. It boots a VM under KVM, and runs /checks.
/bin/busybox --install -s /bin
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do insmod "$module"; done
ip link set lo up
head -c 16777216 /dev/zero >/tmp/disk

# shellcheck disable=SC2046 # that file has several words
qemu-system-x86_64 -L /boot -M q35 -accel kvm -cpu host $(cat /memory) -nodefaults -display none \
  -serial file:/tmp/console -qmp unix:/tmp/qmp,server=on,wait=off \
  -drive file=/tmp/disk,format=raw,if=virtio \
  -netdev tap,id=n,ifname=tap0,script=no,vhost=on -device virtio-net-pci,netdev=n,romfile= \
  -kernel /boot/vmlinuz -initrd /boot/initrd -append "$(cat /arguments)" &
qemu=$!
until grep -qs 'ferry-lab: ready' /tmp/console; do
  sleep 1
  kill -0 $qemu || poweroff -f
done
ip address add 10.0.2.2/24 dev tap0
ip link set tap0 up

while read -r rounds left_out; do
  ferry-check-log /tmp/qmp --address 10.0.2.15 --pass-ms 500 --rounds "$rounds" --leave-out "$left_out"
done </checks
echo "The VM's console:"
grep -v 'ferry-lab: disk ' /tmp/console
grep 'ferry-lab: disk ' /tmp/console | tail -n 1
poweroff -f
