#!/usr/bin/env bash
# Three machines under QEMU's software emulator, whose AMD-V lets them load kvm_amd. Needs root, and no /dev/kvm.
# c1 is the controller, the store and the NFS server; h1 and h2 are hosts. They live in a network namespace with no way out:
#   eth0 10.9.0.N  ssh and NFS      eth1 10.0.0.N  Ferry      eth2  the VMs' bridge br0, 10.88.0.0/16
#
#     machines.sh FOLDER disk | up EMULATORS_ROOT NAME... | down | ssh NAME COMMAND... | cut NAME | heal NAME
#
# FOLDER is debian.sh's. So is EMULATORS_ROOT, from which QEMU runs with its own libraries.
set -euo pipefail
FOLDER=$(realpath "$1")
readonly FOLDER NS=ferry-stock-${FOLDER##*/}
declare -rA NUMBER=([c1]=1 [h1]=11 [h2]=12)

inside() { ip netns exec "$NS" "$@"; }

rig_disk() {
  local root=$FOLDER/host
  [[ -e $FOLDER/key ]] || ssh-keygen -q -t ed25519 -N '' -C rig -f "$FOLDER/key"
  install -D -m 600 "$FOLDER/key.pub" "$root/root/.ssh/authorized_keys"
  install -m 755 /dev/stdin "$root/usr/local/sbin/rig-identity" <<'SCRIPT'
#!/bin/sh -e
n=$((0x$(cut -d: -f6 /sys/class/net/eth0/address)))
hostname "$(getent hosts 10.9.0.$n | awk '{ print $2 }')"
ip address add 10.9.0.$n/24 dev eth0
ip address add 10.0.0.$n/24 dev eth1
ip link add br0 type bridge
ip link set eth2 master br0
for link in eth0 eth1 eth2 br0; do ip link set $link up; done
SCRIPT
  printf '%s\n' '[Unit]' 'Before=network.target' 'Wants=network.target' {After,Requires}=sys-subsystem-net-devices-eth2.device \
    '[Service]' Type=oneshot ExecStart=/usr/local/sbin/rig-identity '[Install]' WantedBy=multi-user.target \
    >"$root/etc/systemd/system/rig-identity.service"
  printf '127.0.0.1 localhost\n10.9.0.1 c1\n10.9.0.11 h1\n10.9.0.12 h2\n' >"$root/etc/hosts"
  : >"$root/etc/machine-id"
  rm -f "$root/etc/hostname" "$root/var/lib/dbus/machine-id" "$FOLDER"/*.{raw,qcow2}
  chroot "$root" systemctl -q enable rig-identity
  chroot "$root" systemctl -q mask etcd apt-daily.timer apt-daily-upgrade.timer e2scrub_reap.service
  mke2fs -q -t ext4 -d "$root" "$FOLDER/base.raw" 8G
}

make_network() {
  ip netns add "$NS"
  inside ip link set lo up
  local index=0 address
  for address in 10.9.0.254/24 10.0.0.254/24 10.88.0.254/16; do
    inside ip link add net$index up type bridge
    inside ip address add $address dev net$((index++))
  done
}

# No VM may run on the first processor. Whenever any processor restores its FPU, the emulator rewrites the first one's
# flags without a lock, and those hold its state of AMD-V. See journal/stock-hosts.md.
boot() {
  local root=$1 name=$2 index cards=() size=(-smp '4,sockets=2' -m 4096) libraries=$1/usr/lib/x86_64-linux-gnu
  [[ $name != h1 ]] || size=(-smp '8,sockets=2' -m 4096) # `./dev qualify` runs three hosts and their VMs there
  for index in 0 1; do
    size+=(-object "memory-backend-ram,id=node$index,size=2G" -numa "node,memdev=node$index" -numa "cpu,node-id=$index,socket-id=$index")
  done
  [[ $name != c1 ]] || size=(-smp 5 -m 1024)
  [[ -e $FOLDER/$name.qcow2 ]] || qemu-img create -q -f qcow2 -F raw -b base.raw "$FOLDER/$name.qcow2"
  for index in 0 1 2; do
    inside ip link show "$name-$index" &>/dev/null || inside ip tuntap add "$name-$index" mode tap
    inside ip link set "$name-$index" master net$index up
    cards+=(-netdev "tap,id=n$index,ifname=$name-$index,script=no,downscript=no")
    cards+=(-device "virtio-net-pci,netdev=n$index,romfile=,mac=$(printf 52:54:00:00:%02x:%02x $index "${NUMBER[$name]}")")
  done
  inside "$libraries/ld-linux-x86-64.so.2" --library-path "$libraries" "$root/usr/bin/qemu-system-x86_64" \
    -L "$root/usr/share/qemu" -L "$root/usr/share/seabios" \
    -machine q35 -accel tcg,thread=multi,tb-size=512 -cpu EPYC,+svm,+npt "${size[@]}" \
    -nodefaults -display none -serial "file:$FOLDER/$name.console" -daemonize -pidfile "$FOLDER/$name.pid" "${cards[@]}" \
    -uuid "$(printf 11111111-2222-3333-4444-%012d "${NUMBER[$name]}")" -device virtio-rng-pci \
    -drive "file=$FOLDER/$name.qcow2,if=virtio,cache=unsafe" -kernel "$FOLDER"/host/boot/vmlinuz-* -initrd "$FOLDER"/host/boot/initrd.img-* \
    -append 'root=/dev/vda rw console=ttyS0 net.ifnames=0 mitigations=off no_timer_check tsc=reliable panic=1 isolcpus=0' 2>"$FOLDER/$name.errors"
}

rig_up() {
  local name
  [[ -e /run/netns/$NS ]] || make_network
  for name in "${@:2}"; do boot "$(realpath "$1")" "$name"; done
  for name in "${@:2}"; do
    until rig_ssh "$name" true 2>/dev/null; do
      ((SECONDS < 600)) || { echo "$name did not boot: see $FOLDER/$name.console" >&2 && return 1; }
      sleep 2
    done
  done
}

# An old file may have the number of another process.
rig_down() {
  local file
  for file in "$FOLDER"/*.pid; do
    [[ ! -e $file ]] || ! grep -qsF "$file" "/proc/$(<"$file")/cmdline" || kill "$(<"$file")"
  done
  for file in "$FOLDER"/*.ssh; do [[ ! -e $file ]] || ssh -F /dev/null -q -O exit -S "$file" rig || true; done
  [[ ! -e /run/netns/$NS ]] || ip netns delete "$NS"
}

rig_ssh() {
  inside ssh -F /dev/null -i "$FOLDER/key" -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=error \
    -o ConnectTimeout=20 -o ServerAliveInterval=30 -o ControlMaster=auto -o "ControlPath=$FOLDER/$1.ssh" -o ControlPersist=120 \
    "root@10.9.0.${NUMBER[$1]}" "${@:2}"
}

# Only Ferry's network. The machine keeps its carrier, as behind a dead switch.
rig_cut() { inside ip link set "$1-1" nomaster; }
rig_heal() { inside ip link set "$1-1" master net1; }

"rig_$2" "${@:3}"
