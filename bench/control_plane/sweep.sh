#!/usr/bin/env bash
# Makes the reports in results/ whose names begin with the argument, or all, and then the plot.
set -euo pipefail
cd "$(dirname "$0")"
readonly WANTED=${1:-}

run() {
  local name=$1
  shift
  [[ $name == "$WANTED"* ]] || return 0
  /usr/bin/python3 run.py "$@" --report "results/$name.json" || echo "$name did not finish"
}

mkdir -p results
for repeat in 1 2 3; do run "target-$repeat" --finish; done
run short-moves --transfer-s 0.5 --window-s 8
for hosts in 500 1500 3000 12000 24000; do
  run "$(printf 'hosts-%05d' "$hosts")" --hosts "$hosts" --cells $((hosts / 500))
done
run peak --hosts 24000 --cells 48 --in-flight 8000 --transfer-s 12
run peak-short-moves --hosts 24000 --cells 48 --in-flight 8000
for hosts in 1000 2000 3000 4000 6000; do run "cell-$hosts" --hosts "$hosts" --cells 1; done
/usr/bin/python3 plot.py
