# Prometheus rules. They assume the jobs `quorate-replica` and `quorate-gateway`, and that each
# replica's target has a `group` label. docs/monitoring.md says what to do about each.
groups:
  - name: quorate-replicas
    rules:
      - alert: QuorateReplicaDown
        expr: up{job="quorate-replica"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: QuorateReplicaMissing
        # The rule above is silent once service discovery has dropped the target.
        expr: >-
          count by (group) (up{job="quorate-replica"})
          < 3 * max by (group) (quorate_replica_faults) + 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus knows only {{ $value }} replicas of group {{ $labels.group }}"
      - alert: QuorateGroupHasNoMargin
        # A group needs 2f+1 voters, and one with a stalled disk is none. Service discovery may have
        # dropped a dead server, so the targets give f only if no replica does.
        expr: >-
          sum by (group) ((quorate_replica_voting unless quorate_replica_commit_age_seconds >= 5)
          or on (instance) 0 * up{job="quorate-replica"})
          <= (2 * max by (group) (quorate_replica_faults) + 1
          or (2 * count by (group) (up{job="quorate-replica"}) + 1) / 3)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has {{ $value }} voters, and none to spare"
      - alert: QuorateReplicaNotVoting
        expr: quorate_replica_voting == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not voted for 15 minutes"
      - alert: QuorateReplicaBehind
        expr: quorate_replica_behind == 1
        for: 30m
        labels: {severity: warning, seen_by: replica}
        annotations:
          summary: "{{ $labels.instance }} is not catching up"
      - alert: QuorateWatermarkStuck
        expr: max by (group, cause) (quorate_replica_watermark_stuck_seconds) > 3600
        labels: {severity: warning}
        annotations:
          summary: "A watermark of group {{ $labels.group }} is stuck, with the cause `{{ $labels.cause }}`; `quorate cluster status` shows more"
      - alert: QuoratePeerHoldsWatermark
        # Fewer than f+1 replicas that say so may be the liars themselves.
        expr: >-
          count by (group, peer) (quorate_replica_peer_holds_watermark_seconds > 3600)
          > on (group) group_left quantile by (group) (0.5, quorate_replica_faults)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas have waited for {{ $labels.peer }} to reach a watermark for an hour"
      - alert: QuorateDiskFull
        expr: quorate_replica_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes, because its disk is full"
      - alert: QuorateDiskNearlyFull
        expr: quorate_replica_disk_free_bytes < 0.25 * quorate_replica_store_disk_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The store on {{ $labels.instance }} has filled four fifths of its room"
      - alert: QuorateMemoryFull
        expr: quorate_replica_index_percent >= 100
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes, because its index has filled its memory"
      - alert: QuorateMemoryNearlyFull
        expr: quorate_replica_index_percent >= 80
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The index on {{ $labels.instance }} has filled four fifths of its memory"
      - alert: QuorateStoreDamaged
        # The counter misses what is found at a start, and the gauge what was found before a restart.
        expr: increase(quorate_replica_damage_total[1h]) > 0 or quorate_replica_recent_damage == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage in its store"
      - alert: QuorateSlowDisk
        # The threshold must be a bucket's edge. Those double from 0.125 ms.
        expr: histogram_quantile(0.99, rate(quorate_replica_commit_seconds_bucket[5m])) > 0.128
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Commits on {{ $labels.instance }} take over 128 ms"
      - alert: QuorateDiskStalled
        # A commit that never ends adds nothing to the histogram above.
        expr: quorate_replica_commit_age_seconds >= 5
        labels: {severity: critical}
        annotations:
          summary: "A commit on {{ $labels.instance }} has been in flight for {{ $value }} s"
      - alert: QuorateReplicaUnreached
        expr: quorate_replica_reached_by <= quorate_replica_faults
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} peers reach {{ $labels.instance }}"
      - alert: QuorateTooManySessions
        expr: increase(quorate_replica_displaced_sessions_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is dropping clients' sessions for lack of room"
      - alert: QuorateEpochsDiffer
        expr: max(quorate_replica_epoch) != min(quorate_replica_epoch)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some replicas lack the newest map"
      - alert: QuoratePeerAccused
        expr: >-
          count by (peer) (increase(quorate_replica_peer_lies_total[15m]) > 0
          or (quorate_replica_peer_lies_total > 0 unless quorate_replica_peer_lies_total offset 15m))
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas say that {{ $labels.peer }} sent invalid data"

  - name: quorate-gateways
    rules:
      - alert: QuorateGatewayDown
        expr: up{job="quorate-gateway"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: QuorateOperationsFail
        expr: >-
          sum by (instance) (rate(quorate_gateway_errors_total{kind!="refused"}[5m]))
          > 0.001 * sum by (instance) (rate(quorate_gateway_commands_total[5m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of commands fail on {{ $labels.instance }}"
      - alert: QuorateGatewayMissesReplica
        expr: sum by (replica) (1 - quorate_gateway_replica_up) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gateways have no session to {{ $labels.replica }}"
      - alert: QuorateReplicaSilent
        # Its own metrics may say that all is well.
        expr: sum by (replica) (quorate_gateway_replica_silent) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is connected, and leaves requests unanswered"
      - alert: QuorateReplicaFailsCheckups
        # An overloaded replica can fail a few.
        expr: sum by (replica) (quorate_gateway_replica_failed_checkup) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} keeps refusing or ignoring its tests, or showing old records with no cause"
      - alert: QuorateReplicaBehind
        # The cause is the replica's word, and a liar could change it, so it is not a label of the alert.
        expr: max by (replica) (quorate_gateway_replica_behind) > 0
        for: 30m
        labels: {severity: warning, seen_by: gateway}
        annotations:
          summary: "{{ $labels.replica }} lags on {{ $value }} tested keys; `quorate status` shows the cause"
      - alert: QuorateCredentialExpires
        expr: quorate_gateway_credential_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      - alert: QuorateReplicaLies
        # `increase` misses the lies that were told before a series was first scraped.
        expr: >-
          sum by (replica) (increase(quorate_gateway_replica_lies_total[15m]) > 0
          or (quorate_gateway_replica_lies_total > 0
          unless quorate_gateway_replica_lies_total offset 15m))
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.replica }} gave a gateway answers that no honest replica gives"
