#!/usr/bin/env bash
# usage: build.sh VERSION OUTPUT_FOLDER
# Makes the driver's .deb, and prints its path.
set -euo pipefail
umask 022

mkdir -p "$2"
PACKAGE=$(realpath "$2")/ferry-nova_$1_all.deb
TREE=$(mktemp -d)
trap 'rm -rf "$TREE"' EXIT
readonly PACKAGE TREE MODULES=usr/lib/python3/dist-packages DOC=usr/share/doc/ferry-nova
cd "$(dirname "$(realpath "$0")")"

chmod 755 "$TREE"
install -D -m 644 -t "$TREE/$MODULES/ferry_nova" ferry_nova/*.py
install -D -m 644 nova_virt_ferry.py "$TREE/$MODULES/nova/virt/ferry.py"
install -D -m 644 -t "$TREE/$DOC" ../../docs/guides/nova.md ../../deploy/package/copyright
install -D -m 644 tmpfiles.conf "$TREE/usr/lib/tmpfiles.d/ferry-nova.conf"
install -D -m 755 postinst "$TREE/DEBIAN/postinst"
sed "s/@VERSION@/$1/" control >"$TREE/DEBIAN/control"
dpkg-deb --root-owner-group --build "$TREE" "$PACKAGE" >/dev/null
echo "$PACKAGE"
