#!/usr/bin/env bash
# usage: build.sh PROGRAMS_FOLDER OUTPUT_FOLDER
# Makes the .deb, and prints its path.
set -euo pipefail
umask 022

PROGRAMS=$(realpath "$1")
mkdir -p "$2"
OUT=$(realpath "$2")
WORK=$(mktemp -d)
trap 'rm -rf "$WORK"' EXIT
VERSION=$("$PROGRAMS/ferry" --version | cut -d ' ' -f 2)
readonly PROGRAMS OUT WORK VERSION TREE=$WORK/debian/ferry DOC=usr/share/doc/ferry
cd "$(dirname "$(realpath "$0")")/../.."

put() { install -D -m 644 "$1" "$TREE/$2"; }

put_in() { install -D -m 644 -t "$TREE/$1" "${@:2}"; }

# Each command's own help, as Markdown.
command_reference() {
  local help command
  help=$("$PROGRAMS/ferry" "$@" --help)
  printf '\n### ferry %s\n\n' "$*"
  sed '/^Subcommands:/,$d; s/^/    /' <<<"$help"
  sed -n '/^Subcommands:/,$ s/^  \([a-z-]\+\).*/\1/p' <<<"$help" |
    while read -r command; do command_reference "$@" "$command"; done
}

# usage: manual NAME SECTION SUMMARY <MARKDOWN
# The pages are made from docs/, so that there is one text to keep true.
manual() {
  {
    printf '# NAME\n%s - %s\n\n# DESCRIPTION\n' "$1" "$3"
    sed -E '1d; s/^## (.*)/# \U\1/; s/^###/##/; s/\[([^]]*)\]\([^)]*\)/\1/g'
  } | awk -f deploy/package/tables_to_lists.awk |
    lowdown -s -T man --out-no-smarty -M "title=${1^^}" -M "section=$2" -M "source=Ferry $VERSION" |
    gzip -9n >"$WORK/page"
  put "$WORK/page" "usr/share/man/man$2/$1.$2.gz"
}

install -D --strip -t "$TREE/usr/bin" "$PROGRAMS"/ferry{,-agent,-check-config,-controller,-emulator,-guest,-qemu,-store,-verify}
install -D --strip -m 644 -t "$TREE/usr/lib/ferry" "$PROGRAMS/libferry-qemu.so"
install -d "$TREE/etc/ferry"
put_in lib/systemd/system deploy/systemd/*.{service,mount}
put deploy/systemd/sysusers.conf usr/lib/sysusers.d/ferry.conf
put deploy/systemd/tmpfiles.conf usr/lib/tmpfiles.d/ferry.conf
put deploy/completion/ferry.bash usr/share/bash-completion/completions/ferry
put deploy/completion/ferry.zsh usr/share/zsh/vendor-completions/_ferry
put_in usr/share/ferry deploy/config/*.toml deploy/prometheus/{alerts,prometheus}.yml
put_in usr/share/ferry deploy/systemd/{libvirt,local-disks}.conf deploy/libvirt/apparmor-rules
install -D -t "$TREE/usr/lib/ferry" deploy/libvirt/{prepare-libvirt,qemu-hook}
put deploy/grafana/ferry.json usr/share/ferry/grafana.json
install -D -t "$TREE/usr/share/ferry" deploy/commands/*
# Laid out as in the repository, so that the guides' links to each other work.
put_in $DOC docs/*.{md,png}
for folder in guides reference internals; do put_in $DOC/$folder docs/$folder/*; done
put deploy/package/copyright $DOC/copyright

{ cat docs/reference/cli.md && printf '\n## Reference\n' && command_reference; } |
  manual ferry 1 "move running VMs, and empty hosts for patching"
manual ferry-agent 8 "move a host's guests" <docs/reference/agent.md
manual ferry-controller 8 "plan migrations, and serve the API" <docs/reference/controller.md
ln -s ferry-agent.8.gz "$TREE/usr/share/man/man8/ferry-check-config.8.gz"
manual ferry-guest 8 "the model VM, and its verifier" <docs/reference/guest.md
ln -s ferry-guest.8.gz "$TREE/usr/share/man/man8/ferry-verify.8.gz"
manual ferry-qemu 8 "run real VMs under libvirt" <docs/guides/hypervisor.md
ln -s ferry-qemu.8.gz "$TREE/usr/share/man/man8/ferry-emulator.8.gz"
manual ferry-store 8 "run and repair a member of the store" <docs/reference/store.md
manual ferry-runbook 7 "what to do when something breaks" <docs/guides/runbook.md

# dpkg-shlibdeps wants to stand in a source package. Only ferry-qemu uses libvirt, which is suggested.
touch "$WORK/debian/control"
install -D -t "$TREE/DEBIAN" deploy/package/{preinst,postinst,prerm,postrm}
# preinst runs before the programs are unpacked, so it has a copy of this one beside it.
install -t "$TREE/DEBIAN" "$TREE/usr/bin/ferry-check-config"
libraries_of() { (cd "$WORK" && dpkg-shlibdeps -O -xlibvirt0 "$@" | sed 's/^shlibs:Depends=//'); }
libraries=$(libraries_of "$TREE"/usr/bin/*)
early_libraries=$(libraries_of "$TREE/usr/bin/ferry-check-config")
architecture=$(dpkg --print-architecture)
sed "s/@VERSION@/$VERSION/; s/@ARCHITECTURE@/$architecture/; s/@LIBRARIES@/$libraries/
     s/@EARLY_LIBRARIES@/$early_libraries/
     s/@SIZE@/$(du -sk "$TREE" | cut -f 1)/" deploy/package/control >"$TREE/DEBIAN/control"
package=$OUT/ferry_${VERSION}_$architecture.deb
dpkg-deb --root-owner-group --build "$TREE" "$package" >/dev/null
echo "$package"
