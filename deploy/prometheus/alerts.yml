groups:
  - name: paddock
    rules:
      - alert: PaddockHasNoLeader
        expr: min(paddock_cluster_leaderless_partitions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} partitions have no leader, so calls on their files wait.'
          action: 'Bring back a majority of the metadata servers.'
      - alert: PaddockIsUnseen
        expr: absent(paddock_cluster_leaderless_partitions)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'No metadata server can be scraped.'
          action: 'Run "paddock status". If all is well, look at the scrape configuration.'
      - alert: PaddockServerIsDown
        expr: max by (server) (paddock_cluster_server_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.server }} does not answer.'
          action: 'Start it, or look at its log and its network. Stop no other server meanwhile.'
      - alert: PaddockServerStaysBehind
        expr: min by (server) (paddock_cluster_server_catching_up) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.server }} has lacked something for an hour.'
          action: 'Look at its log. A block server catches up faster with a greater --rebuild-rate.'
      - alert: PaddockDataIsAtRisk
        expr: min(paddock_cluster_at_risk_arenas) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} arenas are short of a copy.'
          action: 'Bring back the block server that is down, or see that the others have room for its copies.'
      - alert: PaddockServerIsFull
        expr: max by (server) (paddock_cluster_server_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.server }} is nearly out of disk.'
          action: 'Give it more room, or delete files. What the trash holds is freed by "paddock trash purge".'
      - alert: PaddockIsFillingUp
        expr: 1 - sum(paddock_block_free_bytes) / sum(paddock_block_used_bytes + paddock_block_pinned_bytes + paddock_block_free_bytes) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The block servers are {{ $value | humanizePercentage }} full.'
          action: 'Delete files, or add a block server. What the trash holds is freed by "paddock trash purge".'
      - alert: PaddockFenceIsStuck
        expr: min(paddock_cluster_mounts{state="fencing"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'A fence has not been recorded for two minutes, so what its mount held stays held.'
          action: 'A fence needs every partition. Run "paddock status".'
      - alert: PaddockMountsAreHeld
        expr: min(paddock_cluster_mounts{state="held"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Fenced mounts have been refusing changes for ten minutes.'
          action: '"paddock status" names them. End the tasks that they had, and then run "paddock release".'
      - alert: PaddockLeasesAreRunningOut
        expr: sum(increase(paddock_fences_total{reason="its lease ran out"}[10m])) > 20
        labels: {severity: warning}
        annotations:
          summary: 'More than 20 mounts lost their leases in ten minutes.'
          action: 'Look at the network, and for render nodes that are swapping. The metadata servers'' logs name them.'
      - alert: PaddockLeadersKeepChanging
        expr: sum by (instance) (increase(paddock_store_terms_total[10m])) > 100
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has won more than 100 elections in ten minutes.'
          action: 'Look for a metadata server that is short of CPU, or has a slow disk or a bad link.'
      - alert: PaddockDiskIsSlow
        expr: histogram_quantile(0.99, rate(paddock_store_sync_seconds_bucket[5m])) > 0.05 or histogram_quantile(0.99, rate(paddock_block_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'One sync in a hundred takes over 50 ms on {{ $labels.instance }}.'
          action: 'Every close waits for syncs. Look at that disk, and at what else uses it.'
      - alert: PaddockFoundDamage
        expr: sum by (kind) (paddock_scrub_findings_total{outcome="left"} unless paddock_scrub_findings_total offset 1h or increase(paddock_scrub_findings_total{outcome="left"}[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: 'The scrubber found something that it could not mend: {{ $labels.kind }}.'
          action: 'Run "paddock scrub --once" to list it.'
      - alert: PaddockCredentialExpires
        expr: paddock_credential_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'The credential of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}.'
          action: 'Run "paddock credential renew", and copy the file to that host.'
      - alert: PaddockSnapshotsAreNotTaken
        expr: max(paddock_snapshot_overdue) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The schedule of snapshots is paused or failing.'
          action: 'Run "paddock snapshot list". After a restore, set the schedule again. Otherwise the log of the leader of partition 0 says why.'
      - alert: PaddockQuotaIsNearlyFull
        expr: max by (path, limit) (paddock_quota_used_ratio) >= 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.path }} has used {{ $value | humanizePercentage }} of its quota of {{ $labels.limit }}.'
          action: 'Find what fills it with "paddock du". Delete some of that, or raise the limit with "paddock quota set".'
