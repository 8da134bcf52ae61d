# Alerts for clusters with one scrape job each. docs/runbook.md says what to do about each.
# Every rule yields one alert for a whole cluster, with a count, so that a zone outage or a file
# that reached every machine does not raise one for each group. rejoindb status names the members.
groups:
  - name: rejoindb
    rules:
      # Counting slots also finds a group with no running process, which exports nothing.
      - alert: RejoindbGroupUnavailable
        expr: |
          16384 - (
            sum by (job) (max by (job, group) (rejoindb_served_slots))
            or 0 * count by (job) (last_over_time(rejoindb_served_slots[1d]))
          ) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} of 16384 slots have no serving leader"
      - alert: RejoindbNoSpareVoter
        expr: |
          count by (job) (min by (job, group) (rejoindb_spare_voters) < 1)
          unless on (job) ALERTS{alertname="RejoindbGroupUnavailable", alertstate="firing"}
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "One more failure stops {{ $value }} groups"
      - alert: RejoindbWaitingForMember
        expr: count by (job) (max by (job, awaited) (rejoindb_waiting_for_member) == 1)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Recoveries wait for {{ $value }} members"
      # The second term selects the jobs of replicas, witnesses and gateways.
      - alert: RejoindbProcessDown
        expr: |
          count by (job) (up == 0)
          and on (job) last_over_time(rejoindb_fault{kind="failed_reload"}[1d])
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} processes do not answer"
      - alert: RejoindbRefusedConnections
        expr: count by (job) (increase(rejoindb_client_connections_rejected_total[2m]) > 0)
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} processes refuse clients at their connection limit"
      - alert: RejoindbProcessFault
        expr: count by (job, kind) (rejoindb_fault{kind!="refused_connections"} == 1)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} processes report the fault {{ $labels.kind }}"
      - alert: RejoindbConfigurationDiffers
        expr: count by (job) (count by (job, version, settings) (rejoindb_configuration)) > 1
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "Processes run with {{ $value }} combinations of version and settings"
      - alert: RejoindbVolumeRefused
        expr: count by (job) (rejoindb_process_state{state="refused"} == 1)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} members run on volumes that are not their own"
      - alert: RejoindbStorageBlocked
        expr: |
          count by (job) (
            max by (job, member) (rejoindb_storage_stalled or rejoindb_process_state{state="disk_full"}) == 1
          )
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} members cannot write to their volumes"
      - alert: RejoindbSlowFsync
        expr: count by (job) (rate(rejoindb_slow_syncs_total[5m]) / rate(rejoindb_syncs_total[5m]) > 0.01)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "More than 1% of the fsyncs of {{ $value }} members take over 10 ms"
      - alert: RejoindbSlowMember
        expr: count by (job) (avg_over_time(rejoindb_slow[5m]) > 0.5)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} members are much slower than their peers"
      - alert: RejoindbLowDiskSpace
        expr: count by (job) (rejoindb_disk_free_bytes / rejoindb_disk_size_bytes < 0.1)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The disks of {{ $value }} members have under 10% free"
      - alert: RejoindbTokenLimit
        expr: count by (job) (rejoindb_token_bytes / rejoindb_token_limit_bytes > 0.8)
        labels: {severity: ticket}
        annotations:
          summary: "The tokens of {{ $value }} members take over 80% of their limit"
      # Most members have a skew only while their group holds a step of the wall clocks.
      - alert: RejoindbClockStep
        expr: count by (job) (avg by (job, group) (abs(rejoindb_clock_skew_seconds) > bool 1) > 0.5)
        labels: {severity: page}
        annotations:
          summary: "The clocks of {{ $value }} groups have stepped, and times to live are refused"
      - alert: RejoindbClockSkew
        expr: count by (job) (abs(rejoindb_clock_skew_seconds) > 1)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clocks of {{ $value }} members are wrong by over 1 s"
      # Without a leader, being unproven is an effect and not a cause.
      - alert: RejoindbMemberUnproven
        expr: |
          count by (job) (
            max by (job, member) (rejoindb_proven == 0 and on (job, group) rejoindb_serving == 1)
          )
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} members have not become voters"
      - alert: RejoindbCertificateExpiring
        expr: min by (job) (rejoindb_certificate_expiry_time_seconds) - time() < 7 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A TLS certificate in use expires in {{ $value | humanizeDuration }}"
      # The second term fires for an archiver that has stopped.
      - alert: RejoindbArchiveNotCurrent
        expr: |
          count by (job) (rejoindb_archive_current == 0)
          or count by (job) (last_over_time(rejoindb_archive_current[1d])) unless on (job) rejoindb_archive_current
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The archive of {{ $value }} groups is not current"
      # The second term fires once every controller has stopped.
      - alert: RejoindbControllerFailing
        expr: |
          count by (job) (rejoindb_controller_round_age_seconds > 120 or increase(rejoindb_controller_failures_total[5m]) > 0)
          or count by (job) (last_over_time(rejoindb_controller_round_age_seconds[1d])) unless on (job) rejoindb_controller_round_age_seconds
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} controllers have stopped or keep failing"
