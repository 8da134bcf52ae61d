# Example alerts. docs/runbook.md says what to do about each.
groups:
  - name: rejoindb
    rules:
      - alert: RejoindbGroupUnavailable
        expr: max by (job, group) (rejoindb_serving) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} has no serving leader"
      - alert: RejoindbWaitingForMember
        expr: max by (job, group, awaited) (rejoindb_waiting_for_member) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} cannot recover without {{ $labels.awaited }}"
      - alert: RejoindbNoSpareVoter
        expr: min by (job, group) (rejoindb_spare_voters) < 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "One more failure stops group {{ $labels.group }}"
      - alert: RejoindbVolumeRefused
        expr: rejoindb_process_state{state="refused"} == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} runs on a volume that is not its own"
      - alert: RejoindbStorageBlocked
        expr: |
          max by (job, member) (rejoindb_storage_stalled or rejoindb_process_state{state="disk_full"}) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} cannot write to its volume"
      - alert: RejoindbSlowFsync
        expr: rate(rejoindb_slow_syncs_total[5m]) / rate(rejoindb_syncs_total[5m]) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "More than 1% of the fsyncs of {{ $labels.member }} take over 10 ms"
      - alert: RejoindbSlowMember
        expr: avg_over_time(rejoindb_slow[5m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} is much slower than its peers; rejoindb_delay_seconds has the cause"
      - alert: RejoindbLowDiskSpace
        expr: rejoindb_disk_free_bytes / rejoindb_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.member }} has {{ $value | humanizePercentage }} free"
      - alert: RejoindbTokenLimit
        expr: rejoindb_token_bytes / rejoindb_token_limit_bytes > 0.8
        labels: {severity: ticket}
        annotations:
          summary: "The tokens of {{ $labels.member }} take {{ $value | humanizePercentage }} of their limit"
      - alert: RejoindbClockSkew
        expr: abs(rejoindb_clock_skew_seconds) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.member }} is wrong by {{ $value | humanizeDuration }}"
      - alert: RejoindbMemberUnproven
        expr: min by (job, member) (rejoindb_proven) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} has not become a voter"
      - alert: RejoindbCertificateExpiring
        expr: min by (job) (rejoindb_certificate_expiry_time_seconds) - time() < 7 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A TLS certificate in use expires in {{ $value | humanizeDuration }}"
