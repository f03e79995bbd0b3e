# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: a switch's reboot and a change of leader wake nobody
    interval: 10s
    input_series:
      - {series: 'up{job="ferry-controller", instance="c1"}', values: 1 0x6 1x60}
      - {series: 'up{job="ferry-controller", instance="c2"}', values: 1x70}
      - {series: 'ferry_store_reachable{instance="c1"}', values: 0x70}
      - {series: 'ferry_store_reachable{instance="c2"}', values: 1x70}
      - {series: 'ferry_cells_without_leader{instance="c2"}', values: 0 1 0x68}
      - {series: 'ferry_migrations{cell="a", state="paused"}', values: 0 300x4 0x64}
      - {series: 'ferry_hosts{cell="a", state="unreachable"}', values: 0 40x4 0x64}
      - {series: 'ferry_vms{cell="a", state="lost"}', values: 0x70}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[11m])
        eval_time: 11m
        exp_samples: []

  - name: a long pause pages once, though the leader changes half way
    interval: 10s
    input_series:
      - {series: 'ferry_migrations{cell="a", state="paused", instance="c1"}', values: 300x3 stale}
      - {series: 'ferry_migrations{cell="a", state="paused", instance="c2"}', values: _x4 300x9}
    alert_rule_test:
      - eval_time: 70s
        alertname: FerryMigrationsPaused
        exp_alerts:
          - exp_labels: {severity: page, cell: a}
            exp_annotations:
              summary: "Migrations paused in cell a: 300. Reboot nothing."
              runbook: Migrations are paused

  - name: a concern names its own section of the runbook
    interval: 10s
    input_series:
      - {series: 'ferry_concerns{cell="a", kind="k", title="It broke", severity="page"}', values: 2x9}
    alert_rule_test:
      - eval_time: 70s
        alertname: FerryNeedsAttention
        exp_alerts:
          - exp_labels: {severity: page, cell: a, kind: k, title: It broke}
            exp_annotations: {summary: "It broke in cell a: 2", runbook: It broke}

  - name: guests and hosts in trouble
    interval: 1m
    input_series:
      - {series: 'up{job="ferry-controller"}', values: 1x20}
      - {series: 'ferry_vms{cell="a", state="lost"}', values: 1x20}
      - {series: 'ferry_vms{cell="a", state="presumed_lost"}', values: 2x20}
      - {series: 'ferry_hosts{cell="a", state="quarantined"}', values: 1x20}
      - {series: 'ferry_hosts{cell="a", state="unreachable"}', values: 1x20}
      - {series: 'ferry_controller_refusals_total{reason="version"}', values: 0+60x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 0s
        exp_samples:
          - {labels: '{alertname="FerryGuestLost"}', value: 1}
          - {labels: '{alertname="FerryGuestPresumedLost"}', value: 1}
          - {labels: '{alertname="FerryHostQuarantined"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="ticket"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="FerryConnectionsRefused"}', value: 1}
          - {labels: '{alertname="FerryHostQuarantined"}', value: 1}
          - {labels: '{alertname="FerryHostsUnreachable"}', value: 1}

  - name: the store goes, and then the only controller
    interval: 1m
    input_series:
      - {series: 'up{job="ferry-controller", instance="c1"}', values: 1x2 0x9}
      - {series: 'ferry_store_reachable{instance="c1"}', values: 0x2 stale}
      - {series: 'ferry_cells_without_leader{instance="c1"}', values: 1x2 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="FerryCellWithoutLeader"}', value: 1}
          - {labels: '{alertname="FerryStoreDown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FerryControllerDown"}', value: 1}
          - {labels: '{alertname="FerryNoController"}', value: 1}
