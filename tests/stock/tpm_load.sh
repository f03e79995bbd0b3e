# shellcheck shell=dash
# Runs in the guest. It keeps a count in the TPM's own memory and a measurement in PCR 16, and
# checks both at each round. It reports as the loads of tests/lab/linux/loads.cc do.
exec >/dev/console 2>&1
readonly OWNER=40000001 INDEX=01000001 NO_PASSWORD=00000009400000090000000000

wrong() {
  echo "ferry-lab: WRONG: $*"
  exit 1
}

# Sets `answer`. Linux gives a command up if the guest is stalled meanwhile, so that one is repeated.
ask() {
  printf '8002%08x%s' $((${#1} / 2 + 6)) "$1" | xxd -r -p >/tmp/command
  answer=
  while [ -z "$answer" ]; do
    answer=$({ dd if=/tmp/command >&3 && dd count=1 <&3; } 3<>/dev/tpm0 2>/dev/null | xxd -p | tr -d ' \n')
  done
  case $answer in
    ????????????00000000*) ;;
    *) wrong "the TPM answered $answer" ;;
  esac
}

measurement() { until grep . /sys/class/tpm/tpm0/pcr-sha256/16 2>/dev/null; do :; done; }

ask "0000018200000010${NO_PASSWORD}00000001000b$(printf %064d 7)"
ask "0000012a$OWNER${NO_PASSWORD}0000000e${INDEX}000b0002000200000004"
first=$(measurement)
[ "$first" != "$(printf %064d 0)" ] || wrong "PCR 16 was not extended"
round=0
while :; do
  round=$((round + 1))
  count=$(printf %08x $round)
  ask "00000137$OWNER$INDEX${NO_PASSWORD}0004${count}0000"
  sleep 1
  ask "0000014e$OWNER$INDEX${NO_PASSWORD}00040000"
  [ "$(echo "$answer" | cut -c 33-40)" = "$count" ] || wrong "the TPM lost the write of $count: $answer"
  [ "$(measurement)" = "$first" ] || wrong "PCR 16 changed by itself"
  echo "ferry-lab: tpm $round"
done
