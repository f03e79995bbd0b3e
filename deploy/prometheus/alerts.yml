# Only a cell's leader reports the cell, so rules aggregate by cell to outlast a change of leader.
# Each `runbook` names a section of docs/guides/runbook.md.
groups:
  - name: ferry-guests
    rules:
      - alert: FerryGuestLost
        expr: max by (cell) (ferry_vms{state="lost"}) > 0
        labels: {severity: page}
        annotations:
          summary: "Guests lost in cell {{ $labels.cell }}: {{ $value }}"
          runbook: A guest is lost
      - alert: FerryGuestPresumedLost
        expr: max by (cell) (ferry_vms{state="presumed_lost"}) > 0
        labels: {severity: page}
        annotations:
          summary: "Guests presumed lost in cell {{ $labels.cell }}: {{ $value }}"
          runbook: A guest is presumed lost
      - alert: FerryMigrationsPaused
        expr: max by (cell) (ferry_migrations{state="paused"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Migrations paused in cell {{ $labels.cell }}: {{ $value }}. Reboot nothing."
          runbook: Migrations are paused
      # All else that `ferry status` lists under "Needs attention". The severity comes with the metric.
      - alert: FerryNeedsAttention
        expr: max by (cell, kind, title, severity) (ferry_concerns) > 0
        for: 30s
        annotations:
          summary: "{{ $labels.title }} in cell {{ $labels.cell }}: {{ $value }}"
          runbook: "{{ $labels.title }}"

  - name: ferry-hosts
    rules:
      - alert: FerryHostsUnreachable
        expr: max by (cell) (ferry_hosts{state="unreachable"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Hosts unreachable in cell {{ $labels.cell }}: {{ $value }}"
          runbook: A host is unreachable or quarantined
      - alert: FerryHostQuarantined
        expr: max by (cell) (ferry_hosts{state="quarantined"}) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Hosts back after being declared dead in cell {{ $labels.cell }}: {{ $value }}"
          runbook: A host is unreachable or quarantined

  - name: ferry-control
    rules:
      - alert: FerryCellWithoutLeader
        expr: min(ferry_cells_without_leader) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Cells without a leader: {{ $value }}"
          runbook: A controller is dead
      - alert: FerryNoController
        expr: absent(up{job="ferry-controller"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No controller answers, so the other alerts are blind
          runbook: A controller is dead
      - alert: FerryControllerDown
        expr: up{job="ferry-controller"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Controller {{ $labels.instance }} is down"
          runbook: A controller is dead
      - alert: FerryStoreDown
        expr: max(ferry_store_reachable) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No controller can reach the store
          runbook: The store has no majority
      - alert: FerryConnectionsRefused
        expr: sum(rate(ferry_controller_refusals_total{reason=~"identity|version"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Controllers keep refusing a peer for its certificate or its version
          runbook: A host is unreachable or quarantined
