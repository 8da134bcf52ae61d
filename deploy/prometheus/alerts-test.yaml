# Run with: promtool test rules deploy/prometheus/alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 30s
tests:
  - name: a zone outage pages once, and other jobs raise nothing
    interval: 30s
    input_series:
      - {series: 'rejoindb_served_slots{job="db",group="0",member="a"}', values: 8192x20}
      - {series: 'rejoindb_served_slots{job="db",group="1",member="b"}', values: 8192x20}
      - {series: 'rejoindb_spare_voters{job="db",group="0",member="a"}', values: 0x20}
      - {series: 'rejoindb_spare_voters{job="db",group="1",member="b"}', values: 0x20}
      - {series: 'rejoindb_fault{job="db",kind="failed_reload",member="a"}', values: 0x20}
      - {series: 'up{job="db",instance="c:7002"}', values: 0x20}
      - {series: 'up{job="db",instance="d:7002"}', values: 0x20}
      - {series: 'up{job="other",instance="d:9100"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, job, severity) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="RejoindbNoSpareVoter",job="db",severity="page"}', value: 1}
          - {labels: '{alertname="RejoindbProcessDown",job="db",severity="ticket"}', value: 1}
  - name: a group that exports nothing pages, instead of the groups without a spare voter
    interval: 30s
    input_series:
      - {series: 'rejoindb_served_slots{job="db",group="0",member="a"}', values: 8192x20}
      - {series: 'rejoindb_served_slots{job="db",group="1",member="b"}', values: 8192 stale}
      - {series: 'rejoindb_spare_voters{job="db",group="0",member="a"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="RejoindbGroupUnavailable"}', value: 1}]
  - name: a power cut pages, and a stopped archiver is noticed
    interval: 30s
    input_series:
      - {series: 'rejoindb_served_slots{job="db",group="0",member="a"}', values: 16384 stale}
      - {series: 'rejoindb_archive_current{job="archiver",group="0"}', values: 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RejoindbGroupUnavailable"}', value: 1}
          - {labels: '{alertname="RejoindbArchiveNotCurrent"}', value: 1}
  - name: a controller that has stopped, hangs or keeps failing is noticed
    interval: 30s
    input_series:
      - {series: 'rejoindb_controller_round_age_seconds{job="stopped"}', values: 1 stale}
      - {series: 'rejoindb_controller_round_age_seconds{job="hung"}', values: 0+30x60}
      - {series: 'rejoindb_controller_round_age_seconds{job="failing"}', values: 1x60}
      - {series: 'rejoindb_controller_failures_total{job="failing"}', values: 0+1x60}
      - {series: 'rejoindb_controller_round_age_seconds{job="healthy"}', values: 1x60}
      - {series: 'rejoindb_controller_failures_total{job="healthy"}', values: 0 1x59}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{job="stopped"}', value: 1}
          - {labels: '{job="hung"}', value: 1}
          - {labels: '{job="failing"}', value: 1}
  - name: faults of several processes raise one alert each
    interval: 30s
    input_series:
      - {series: 'rejoindb_fault{job="db",kind="failed_reload",member="a"}', values: 1x800}
      - {series: 'rejoindb_fault{job="db",kind="failed_reload",member="b"}', values: 1x800}
      - {series: 'rejoindb_client_connections_rejected_total{job="db",member="a"}', values: 0+5x800}
      - {series: 'rejoindb_client_connections_rejected_total{job="db",member="b"}', values: 0+5x800}
      - {series: 'rejoindb_configuration{job="db",member="a",version="1",settings="x"}', values: 1x800}
      - {series: 'rejoindb_configuration{job="db",member="b",version="1",settings="y"}', values: 1x800}
      - {series: 'rejoindb_archive_current{job="archiver",group="0"}', values: 1x800}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6h10m
        exp_samples:
          - {labels: '{alertname="RejoindbProcessFault"}', value: 1}
          - {labels: '{alertname="RejoindbRefusedConnections"}', value: 1}
          - {labels: '{alertname="RejoindbConfigurationDiffers"}', value: 1}
