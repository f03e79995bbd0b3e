#!/bin/bash
# Makes 26 runs that together use every scene, five at a time, and then judges them together.
# usage: tests/promises/whole_check.sh NUMBER FOLDER, after ./dev build programs
# Each NUMBER gives other seeds. FOLDER gets the records and the logs.
set -euo pipefail
if (($# != 2)) || [[ ! $1 =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: $0 NUMBER FOLDER" >&2
  exit 2
fi
# A seed's remainders by 3, 4, 5, 7 and 11 choose the fleet's shape, so this keeps the shapes.
first=$(($1 * 4620))
mkdir "$2"
folder=$(realpath "$2")
cd "$(dirname "$0")/../.."

run() {
  local seed=$((first + $1)) status=0
  KEEP=$folder/$seed /usr/bin/python3 -m tests.promises --seed "$seed" --mode "$2" --with "${@:3}" \
    --save "$folder/$seed.gz" >"$folder/$seed.txt" 2>&1 || status=$?
  echo "seed $seed exited with $status: ${*:2}" | tee -a "$folder/exits"
}

while read -ra words; do
  while (($(jobs -rp | wc -l) >= 5)); do wait -n; done
  run "${words[@]}" </dev/null &
done <<'RUNS'
3 hybrid defaults,real_vms,long_hang
5 hybrid defaults,grey,policies,detour
8 postcopy defaults,mixed,lost_store
11 postcopy defaults,old_store,wrong_cell,lost_store
16 hybrid many_jobs,long_hang
4 postcopy real_vms,late_request
12 hybrid defaults,enrolled,lost_store
13 postcopy enrolled
6 postcopy defaults,grey,policies,crowd
7 hybrid defaults,mixed,real_vms
10 hybrid defaults,policies,dead_pair,dead_source --without declare_dead
14 hybrid defaults,lost_store,late_request,dead_source
9 hybrid defaults,grey,mixed
15 postcopy lone_image,dead_source --without declare_dead
17 postcopy defaults,lost_store,detour --without declare_dead
18 hybrid defaults,policies --without bad_firmware,failed_patch,declare_dead
19 hybrid defaults,grey,real_vms,lost_store
101 hybrid defaults,lost_store,kept_cordon,late_request
102 postcopy dead_agent,dead_source --without declare_dead
103 postcopy lost_store,kept_cordon,dead_agent
104 hybrid defaults,dead_agent,dead_source --without declare_dead
105 hybrid defaults,kept_cordon,dead_agent
20 hybrid defaults,first_moves
21 hybrid defaults,disks,limits,flood
22 postcopy disks,lost_store
23 postcopy defaults,flood,lost_store
RUNS
wait
/usr/bin/python3 -m tests.promises --judge "$folder"/*.gz
if grep -v "exited with 0" "$folder/exits"; then exit 2; fi
