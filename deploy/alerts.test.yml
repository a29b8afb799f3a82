# `promtool test rules deploy/alerts.test.yml`: each alert fires for its cause, and not before.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: one of four replicas dies
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-replica", instance="a", group="0"}', values: '1x20'}
      - {series: 'up{job="quorate-replica", instance="b", group="0"}', values: '1x20'}
      - {series: 'up{job="quorate-replica", instance="c", group="0"}', values: '1x20'}
      - {series: 'up{job="quorate-replica", instance="d", group="0"}', values: '1x4 0x15'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="a", group="0"}', values: '1x20'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="b", group="0"}', values: '1x20'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="c", group="0"}', values: '1x20'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="d", group="0"}', values: '1x4 stale'}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="QuorateGroupHasNoMargin"}', value: 1}
          - {labels: '{alertname="QuorateReplicaDown"}', value: 1}
  - name: service discovery drops one replica of seven, and then another
    interval: 1m
    input_series:
      - {series: 'quorate_replica_faults{job="quorate-replica", instance="a", group="0"}', values: '2x40'}
      - {series: 'up{job="quorate-replica", instance="a", group="0"}', values: '1x40'}
      - {series: 'up{job="quorate-replica", instance="b", group="0"}', values: '1x40'}
      - {series: 'up{job="quorate-replica", instance="c", group="0"}', values: '1x40'}
      - {series: 'up{job="quorate-replica", instance="d", group="0"}', values: '1x40'}
      - {series: 'up{job="quorate-replica", instance="e", group="0"}', values: '1x40'}
      - {series: 'up{job="quorate-replica", instance="f", group="0"}', values: '1x24 stale'}
      - {series: 'up{job="quorate-replica", instance="g", group="0"}', values: '1x4 stale'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="a", group="0"}', values: '1x40'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="b", group="0"}', values: '1x40'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="c", group="0"}', values: '1x40'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="d", group="0"}', values: '1x40'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="e", group="0"}', values: '1x40'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="f", group="0"}', values: '1x24 stale'}
      - {series: 'quorate_replica_voting{job="quorate-replica", instance="g", group="0"}', values: '1x4 stale'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorateReplicaMissing"}', value: 1}
      - expr: *firing
        eval_time: 28m
        exp_samples:
          - {labels: '{alertname="QuorateGroupHasNoMargin"}', value: 1}
          - {labels: '{alertname="QuorateReplicaMissing"}', value: 1}
  - name: a disk stalls, and no commit ends
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-replica", instance="a", group="0"}', values: '1x20'}
      - {series: 'up{job="quorate-replica", instance="b", group="0"}', values: '1x20'}
      - {series: 'up{job="quorate-replica", instance="c", group="0"}', values: '1x20'}
      - {series: 'up{job="quorate-replica", instance="d", group="0"}', values: '1x20'}
      - {series: 'quorate_replica_voting{instance="a", group="0"}', values: '1x20'}
      - {series: 'quorate_replica_voting{instance="b", group="0"}', values: '1x20'}
      - {series: 'quorate_replica_voting{instance="c", group="0"}', values: '1x20'}
      - {series: 'quorate_replica_voting{instance="d", group="0"}', values: '1x20'}
      - {series: 'quorate_replica_commit_age_seconds{instance="d", group="0"}', values: '0x4 30+60x15'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="QuorateDiskStalled"}', value: 1}
          - {labels: '{alertname="QuorateGroupHasNoMargin"}', value: 1}
  - name: a replica is out of reach, and another is out of room
    interval: 1m
    input_series:
      - {series: 'quorate_replica_faults{instance="a"}', values: '1x20'}
      - {series: 'quorate_replica_reached_by{instance="a"}', values: '2x4 1x15'}
      - {series: 'quorate_replica_displaced_sessions_total{instance="b"}', values: '0x4 9x15'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="QuorateReplicaUnreached"}', value: 1}
          - {labels: '{alertname="QuorateTooManySessions"}', value: 1}
  - name: a replica is unwell
    interval: 1m
    input_series:
      - {series: 'quorate_replica_voting{instance="a"}', values: '1x9 0x50'}
      - {series: 'quorate_replica_behind{instance="a"}', values: '0x9 1x50'}
      - {series: 'quorate_replica_disk_full{instance="a"}', values: '0x9 1x50'}
      - {series: 'quorate_replica_store_disk_bytes{instance="a"}', values: '1000x60'}
      - {series: 'quorate_replica_disk_free_bytes{instance="a"}', values: '250x9 249x50'}
      - {series: 'quorate_replica_index_percent{instance="a"}', values: '79x9 100x50'}
      - {series: 'quorate_replica_damage_total{instance="a"}', values: '0x9 1x50'}
      - {series: 'quorate_replica_epoch{instance="a"}', values: '1x60'}
      - {series: 'quorate_replica_epoch{instance="b"}', values: '1x9 2x50'}
      - {series: 'quorate_replica_commit_seconds_bucket{instance="a", le="0.01"}', values: '0+100x9 900x50'}
      - {series: 'quorate_replica_commit_seconds_bucket{instance="a", le="1"}', values: '0+100x60'}
      - {series: 'quorate_replica_commit_seconds_bucket{instance="a", le="+Inf"}', values: '0+100x60'}
      - {series: 'quorate_replica_peer_lies_total{instance="a", peer="b"}', values: '0x9 1+1x50'}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="QuorateDiskFull"}', value: 1}
          - {labels: '{alertname="QuorateDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="QuorateEpochsDiffer"}', value: 1}
          - {labels: '{alertname="QuorateMemoryFull"}', value: 1}
          - {labels: '{alertname="QuorateMemoryNearlyFull"}', value: 1}
          - {labels: '{alertname="QuoratePeerAccused"}', value: 1}
          - {labels: '{alertname="QuorateReplicaBehind"}', value: 1}
          - {labels: '{alertname="QuorateReplicaNotVoting"}', value: 1}
          - {labels: '{alertname="QuorateSlowDisk"}', value: 1}
          - {labels: '{alertname="QuorateStoreDamaged"}', value: 1}
  - name: a replica finds damage before its first scrape
    interval: 1m
    input_series:
      - {series: 'quorate_replica_damage_total{instance="a"}', values: '1x70'}
      - {series: 'quorate_replica_recent_damage{instance="a"}', values: '1x59 0x10'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{labels: '{alertname="QuorateStoreDamaged"}', value: 1}]
      - expr: *firing
        eval_time: 65m
        exp_samples: []
  - name: a gateway meets a liar, fails commands, and dies
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-gateway", instance="g"}', values: '1x19 0x5'}
      - {series: 'quorate_gateway_commands_total{instance="g", command="get"}', values: '0+1000x19'}
      - {series: 'quorate_gateway_errors_total{instance="g", kind="refused"}', values: '0+100x19'}
      - {series: 'quorate_gateway_errors_total{instance="g", kind="unavailable"}', values: '0x9 10+10x9'}
      - {series: 'quorate_gateway_replica_lies_total{instance="g", replica="a"}', values: '0x9 1x9'}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="QuorateOperationsFail"}', value: 1}
          - {labels: '{alertname="QuorateReplicaLies"}', value: 1}
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="QuorateGatewayDown"}', value: 1}
  - name: a replica has lied by the time that a gateway is first scraped
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_replica_lies_total{instance="g", replica="a"}', values: '_x5 3x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="QuorateReplicaLies"}', value: 1}
      - expr: *firing
        eval_time: 30m
        exp_samples: []
  - name: a gateway loses one replica, another falls silent, and a third is late once
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_replica_up{instance="g", replica="a"}', values: '1x4 0x15'}
      - {series: 'quorate_gateway_replica_up{instance="g", replica="b"}', values: '1x20'}
      - {series: 'quorate_gateway_replica_silent{instance="g", replica="b"}', values: '0x4 1x15'}
      - {series: 'quorate_gateway_replica_up{instance="g", replica="c"}', values: '1x20'}
      - {series: 'quorate_gateway_replica_silent{instance="g", replica="c"}', values: '0x13 1 0x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="QuorateGatewayMissesReplica", replica="a"}', value: 1}
          - {labels: '{alertname="QuorateReplicaSilent", replica="b"}', value: 1}
  - name: one replica stays behind for changing causes, and another catches up
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_replica_behind{instance="g", replica="a", cause="no_room"}', values: '3x19 stale'}
      - {series: 'quorate_gateway_replica_behind{instance="g", replica="a", cause="rotation"}', values: '_x20 3x20'}
      - {series: 'quorate_gateway_replica_behind{instance="g", replica="b", cause="catching_up"}', values: '9x19 stale'}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples: []
      - expr: count by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="QuorateReplicaBehind", replica="a"}', value: 1}
  - name: one replica keeps failing its checkups, and another catches up
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_replica_failed_checkup{instance="g", replica="a"}', values: '0x2 1x17'}
      - {series: 'quorate_gateway_replica_failed_checkup{instance="g", replica="b"}', values: '0x9 1x10'}
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples: []
      - expr: count by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="QuorateReplicaFailsCheckups", replica="a"}', value: 1}
  - name: a credential expires in two weeks and ten minutes
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_credential_expiry_timestamp_seconds{instance="g"}', values: '1210200x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="QuorateCredentialExpires"}', value: 1}
  - name: two replicas wait for a member whose key needs a writer, and a liar blames another
    interval: 1m
    input_series:
      - {series: 'quorate_replica_faults{job="quorate-replica", instance="a", group="0"}', values: '1x70'}
      - {series: 'quorate_replica_watermark_stuck_seconds{job="quorate-replica", instance="c", group="0", cause="undecided"}', values: '0+60x70'}
      - {series: 'quorate_replica_watermark_stuck_seconds{job="quorate-replica", instance="c", group="0", cause="disk_full"}', values: '0x70'}
      - {series: 'quorate_replica_peer_holds_watermark_seconds{job="quorate-replica", instance="a", group="0", peer="c"}', values: '0+60x70'}
      - {series: 'quorate_replica_peer_holds_watermark_seconds{job="quorate-replica", instance="b", group="0", peer="c"}', values: '0+60x70'}
      - {series: 'quorate_replica_peer_holds_watermark_seconds{job="quorate-replica", instance="d", group="0", peer="a"}', values: '0+60x70'}
    promql_expr_test:
      - expr: *firing
        eval_time: 59m
        exp_samples: []
      - expr: count by (alertname, cause, peer) (ALERTS{alertstate="firing"})
        eval_time: 62m
        exp_samples:
          - {labels: '{alertname="QuorateWatermarkStuck", cause="undecided"}', value: 1}
          - {labels: '{alertname="QuoratePeerHoldsWatermark", peer="c"}', value: 1}
