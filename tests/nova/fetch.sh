#!/bin/sh
# Unpacks Debian 12's Nova under build/nova/root, and installs nothing.
set -e
cd "$(dirname "$0")/../.."
mkdir -p build/nova/archives/partial
apt-get -qq update
apt-get -qq -o Dir::Cache::Archives="$PWD/build/nova/archives" install --download-only -y --no-install-recommends \
  python3-nova python3-placement python3-libvirt python3-oslotest python3-fixtures python3-testtools python3-wsgi-intercept \
  python3-ddt python3-requests-mock python3-testscenarios python3-testresources genisoimage
(cd build/nova/archives && apt-get download nova-common)
for package in build/nova/archives/*.deb; do dpkg-deb --extract "$package" build/nova/unpacking; done
mv build/nova/unpacking build/nova/root
