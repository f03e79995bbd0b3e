#!/usr/bin/env bash
# Makes the reports in results/, or only those that are named, and then the plot.
set -euo pipefail
cd "$(dirname "$0")"

declare -A RUNS=(
  [target]="--finish"
  [target-short-moves]="--transfer-s 0.5 --window-s 8"
  [hosts-00500]="--hosts 500 --cells 1"
  [hosts-01500]="--hosts 1500 --cells 3"
  [hosts-03000]="--hosts 3000 --cells 6"
  [hosts-12000]="--hosts 12000 --cells 24"
  [hosts-24000]="--hosts 24000 --cells 48"
  [cell-1000]="--hosts 1000 --cells 1"
  [cell-2000]="--hosts 2000 --cells 1"
  [cell-4000]="--hosts 4000 --cells 1"
)

(($# > 0)) || set -- "${!RUNS[@]}"
mkdir -p results
for name; do
  read -ra flags <<<"${RUNS[$name]}"
  /usr/bin/python3 run.py "${flags[@]}" --report "results/$name.json" || echo "$name did not finish"
done
/usr/bin/python3 plot.py
