# shellcheck shell=bash
# The program knows its own commands and flags, and asks a controller for names.
_ferry() {
  mapfile -t COMPREPLY < <("$1" complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)
}
complete -o default -F _ferry ferry
