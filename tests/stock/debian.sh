#!/usr/bin/env bash
# Makes what the rig needs from a release of Debian, under FOLDER. Needs root.
#
#     debian.sh FOLDER SUITE host          FOLDER/host, the files of a hypervisor as Debian ships it
#     debian.sh FOLDER SUITE emulator      FOLDER/emulator, with QEMU and its libraries
#     debian.sh FOLDER SUITE dev WORD...   runs ./dev in FOLDER/builder, on a copy of this checkout at /ferry
set -euo pipefail
FOLDER=$(realpath -m "$1")
CHECKOUT=$(realpath "$(dirname "$0")/../..")
readonly FOLDER CHECKOUT SUITE=$2

# usage: bootstrap NAME PACKAGE...
bootstrap() {
  [[ ! -e $FOLDER/$1.made ]] || return 0
  rm -rf "${FOLDER:?}/$1"
  mkdir -p "$FOLDER"
  local dates # this machine may be told to accept an old mirror
  dates=$(apt-config dump Acquire::Check-Valid-Until Acquire::Check-Date)
  mmdebstrap --variant="${variant:-minbase}" --components=main --include="${*:2}" --aptopt="${dates:-//}" --skip=cleanup/apt/lists \
    --dpkgopt=force-unsafe-io --dpkgopt='path-exclude=/usr/share/'{doc,man,locale}'/*' "$SUITE" "$FOLDER/$1"
  touch "$FOLDER/$1.made"
}

make_emulator() {
  local variant=extract
  bootstrap emulator qemu-system-x86
}

make_host() {
  bootstrap host systemd-sysv udev dbus kmod procps iproute2 nftables e2fsprogs linux-image-amd64 openssh-server \
    apparmor libvirt-daemon-system libvirt-clients qemu-system-x86 qemu-utils ovmf swtpm swtpm-tools nfs4-acl-tools nfs-kernel-server etcd-server etcd-client \
    protobuf-compiler python3 python3-protobuf python3-pytest python3-pytest-xdist python3-fusepy cpio strace openssl
}

# The dashboard's packages come from npm's cache, which a build on this machine has filled.
make_dev() {
  bootstrap builder git
  local root=$FOLDER/builder
  mkdir -p "$root"/{ferry,npm}
  git -C "$CHECKOUT" ls-files -z --cached --others --exclude-standard |
    rsync --from0 --files-from=- --ignore-missing-args --links --perms --checksum "$CHECKOUT/" "$root/ferry"
  # shellcheck disable=SC2016
  NPM_CACHE=$(npm config get cache) npm_config_registry=$(npm config get registry) unshare --mount sh -ec '
    for each in dev proc sys; do mount --rbind /$each "$0/$each"; done
    mount --bind "$NPM_CACHE" "$0/npm"
    mount --rbind "$0" "$0" && cd "$0" && pivot_root . mnt && umount --lazy /mnt && cd /ferry
    exec env -u FERRY_BIN -u TMPDIR npm_config_cache=/npm npm_config_offline=true "$@"' "$root" "${ENTRY:-./dev}" "$@"
}

"make_$3" "${@:4}"
