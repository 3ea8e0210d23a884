# Input of `promtool test rules`. Each case lists every alert that fires at a given time.
rule_files: [../../examples/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy network, an idle one, a small one, and one with intermittent peers
    interval: 1m
    input_series:
      - {series: 'tallynet_reachable_peers{job="tallynet"}', values: 90x150}
      - {series: 'tallynet_decision_quorum{job="tallynet"}', values: 60x150}
      - {series: 'tallynet_registered_peers{job="tallynet"}', values: 100x150}
      - {series: 'tallynet_always_on_peers{job="tallynet"}', values: 100x150}
      - {series: 'tallynet_votes{job="tallynet"}', values: 10x150}
      - {series: 'tallynet_final_rounds_total{job="tallynet"}', values: 0+1x150}
      - {series: 'tallynet_aborted_attempts_total{job="tallynet"}', values: 0+1x150}
      - {series: 'tallynet_cause{job="tallynet",cause="waiting_for_votes"}', values: 1x150}
      - {series: 'tallynet_cause{job="tallynet",cause="isolated"}', values: 0x150}
      - {series: 'up{job="tallynet"}', values: 1x150}
      - {series: 'tallynet_health{job="tallynet",instance="a",health="healthy"}', values: 1x150}
      - {series: 'tallynet_health{job="tallynet",instance="b",health="stalled"}', values: 1x150}
      - {series: 'tallynet_votes{job="tallynet-idle"}', values: 0x150}
      - {series: 'tallynet_final_rounds_total{job="tallynet-idle"}', values: 7x150}
      - {series: 'tallynet_reachable_peers{job="tallynet-small"}', values: 2x150}
      - {series: 'tallynet_decision_quorum{job="tallynet-small"}', values: 2x150}
      - {series: 'tallynet_registered_peers{job="tallynet-small"}', values: 2x150}
      - {series: 'tallynet_always_on_peers{job="tallynet-small"}', values: 2x150}
      - {series: 'tallynet_reachable_peers{job="tallynet-intermittent"}', values: 19x150}
      - {series: 'tallynet_decision_quorum{job="tallynet-intermittent"}', values: 12x150}
      - {series: 'tallynet_quorum{job="tallynet-intermittent"}', values: 120x150}
      - {series: 'tallynet_registered_peers{job="tallynet-intermittent"}', values: 200x150}
      - {series: 'tallynet_always_on_peers{job="tallynet-intermittent"}', values: 20x150}
      - {series: 'tallynet_cause{job="tallynet-intermittent",cause="waiting_for_intermittent_peers"}', values: 1x1500}
      - {series: 'tallynet_votes{job="tallynet-intermittent"}', values: 50x1500}
      - {series: 'tallynet_final_rounds_total{job="tallynet-intermittent"}', values: 7x1500}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 150m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: '{alertname="TallynetIntermittentPeersAbsent"}', value: 1}]

  - name: every fault
    interval: 1m
    input_series:
      - {series: 'tallynet_reachable_peers{job="tallynet"}', values: 65x20 50x130}
      - {series: 'tallynet_decision_quorum{job="tallynet"}', values: 60x150}
      - {series: 'tallynet_registered_peers{job="tallynet"}', values: 100x150}
      - {series: 'tallynet_always_on_peers{job="tallynet"}', values: 100x150}
      - {series: 'tallynet_votes{job="tallynet"}', values: 10x150}
      - {series: 'tallynet_final_rounds_total{job="tallynet"}', values: 7x150}
      - {series: 'tallynet_aborted_attempts_total{job="tallynet"}', values: 0x100 1+1x50}
      - {series: 'tallynet_cause{job="tallynet",cause="no_quorum"}', values: 0x20 1x130}
      - {series: 'tallynet_cause{job="tallynet",cause="waiting_for_votes"}', values: 1x20 0x130}
      - {series: 'up{job="tallynet"}', values: 1x20 0x130}
      - {series: 'tallynet_health{job="tallynet",health="stalled"}', values: 0x20 1x130}
      - {series: 'tallynet_disk_size_bytes{job="tallynet"}', values: 100x150}
      - {series: 'tallynet_disk_free_bytes{job="tallynet"}', values: 11x20 9x130}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{alertname="TallynetQuorumMarginLow"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples:
          - {labels: '{alertname="TallynetQuorumUnreachable"}', value: 1}
          - {labels: '{alertname="TallynetRoundStalled"}', value: 1}
          - {labels: '{alertname="TallynetVotesStopped"}', value: 1}
          - {labels: '{alertname="TallynetAbortsRepeated"}', value: 1}
          - {labels: '{alertname="TallynetPeerBlocked"}', value: 1}
          - {labels: '{alertname="TallynetPeerDown"}', value: 1}
          - {labels: '{alertname="TallynetDiskLow"}', value: 1}

  - name: most servers have lost their disks
    interval: 1m
    input_series:
      - {series: 'tallynet_reachable_peers{job="tallynet",instance="a"}', values: 5x150}
      - {series: 'tallynet_decision_quorum{job="tallynet",instance="a"}', values: 3x150}
      - {series: 'tallynet_always_on_peers{job="tallynet",instance="a"}', values: 5x150}
      - {series: 'tallynet_cause{job="tallynet",instance="a",cause="waiting_for_votes"}', values: 0x150}
      - {series: 'tallynet_cause{job="tallynet",instance="a",cause="no_quorum"}', values: 1x150}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples:
          - {labels: '{alertname="TallynetQuorumUnreachable"}', value: 1}
          - {labels: '{alertname="TallynetPeerBlocked"}', value: 1}

  - name: every server is restored, and none becomes ready
    interval: 1m
    input_series:
      - {series: 'tallynet_reachable_peers{job="tallynet",instance="a"}', values: 5x150}
      - {series: 'tallynet_decision_quorum{job="tallynet",instance="a"}', values: 3x150}
      - {series: 'tallynet_always_on_peers{job="tallynet",instance="a"}', values: 5x150}
      - {series: 'tallynet_cause{job="tallynet",instance="a",cause="waiting_for_votes"}', values: 0x150}
      - {series: 'tallynet_cause{job="tallynet",instance="a",cause="catching_up"}', values: 1x150}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples:
          - {labels: '{alertname="TallynetQuorumUnreachable"}', value: 1}
          - {labels: '{alertname="TallynetPeerBlocked"}', value: 1}

  - name: a removed server keeps running beside 3 healthy, idle peers
    interval: 1m
    input_series:
      - {series: 'tallynet_reachable_peers{job="tallynet",instance="a"}', values: 3x150}
      - {series: 'tallynet_decision_quorum{job="tallynet",instance="a"}', values: 2x150}
      - {series: 'tallynet_always_on_peers{job="tallynet",instance="a"}', values: 3x150}
      - {series: 'tallynet_votes{job="tallynet",instance="a"}', values: 0x150}
      - {series: 'tallynet_final_rounds_total{job="tallynet",instance="a"}', values: 7x150}
      - {series: 'tallynet_cause{job="tallynet",instance="a",cause="waiting_for_votes"}', values: 1x150}
      - {series: 'tallynet_reachable_peers{job="tallynet",instance="b"}', values: 0x150}
      - {series: 'tallynet_decision_quorum{job="tallynet",instance="b"}', values: 4x150}
      - {series: 'tallynet_always_on_peers{job="tallynet",instance="b"}', values: 6x150}
      - {series: 'tallynet_votes{job="tallynet",instance="b"}', values: 1x150}
      - {series: 'tallynet_cause{job="tallynet",instance="b",cause="waiting_for_votes"}', values: 0x150}
      - {series: 'tallynet_cause{job="tallynet",instance="b",cause="removed"}', values: 1x150}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples:
          - {labels: '{alertname="TallynetPeerBlocked"}', value: 1}

  - name: a removed server keeps running beside 4 healthy, idle peers
    interval: 1m
    input_series:
      - {series: 'tallynet_reachable_peers{job="tallynet",instance="a"}', values: 4x150}
      - {series: 'tallynet_decision_quorum{job="tallynet",instance="a"}', values: 3x150}
      - {series: 'tallynet_always_on_peers{job="tallynet",instance="a"}', values: 4x150}
      - {series: 'tallynet_votes{job="tallynet",instance="a"}', values: 0x150}
      - {series: 'tallynet_final_rounds_total{job="tallynet",instance="a"}', values: 7x150}
      - {series: 'tallynet_cause{job="tallynet",instance="a",cause="waiting_for_votes"}', values: 1x150}
      - {series: 'tallynet_reachable_peers{job="tallynet",instance="b"}', values: 0x150}
      - {series: 'tallynet_decision_quorum{job="tallynet",instance="b"}', values: 4x150}
      - {series: 'tallynet_always_on_peers{job="tallynet",instance="b"}', values: 6x150}
      - {series: 'tallynet_votes{job="tallynet",instance="b"}', values: 1x150}
      - {series: 'tallynet_cause{job="tallynet",instance="b",cause="waiting_for_votes"}', values: 0x150}
      - {series: 'tallynet_cause{job="tallynet",instance="b",cause="removed"}', values: 1x150}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples:
          - {labels: '{alertname="TallynetPeerBlocked"}', value: 1}

  - name: the certificate of one of two gateways expires in 13 days
    interval: 1m
    input_series:
      - {series: 'tallynet_gateway_certificate_expiry_timestamp_seconds{job="tallynet",instance="a"}', values: 1123200x150}
      - {series: 'tallynet_gateway_certificate_expiry_timestamp_seconds{job="tallynet",instance="b"}', values: 1296000x150}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples:
          - {labels: '{alertname="TallynetGatewayCertificateExpiring"}', value: 1}

  - name: one gateway has stopped signing, and another does not sign because it is isolated
    interval: 1m
    input_series:
      - {series: 'tallynet_gateway_signing{job="tallynet",instance="a"}', values: 1x150}
      - {series: 'tallynet_gateway_signing{job="tallynet",instance="b"}', values: 1x20 0x130}
      - {series: 'tallynet_cause{job="tallynet",instance="b",cause="waiting_for_votes"}', values: 1x150}
      - {series: 'tallynet_cause{job="tallynet",instance="b",cause="isolated"}', values: 0x150}
      - {series: 'tallynet_gateway_signing{job="tallynet",instance="c"}', values: 1x20 0x130}
      - {series: 'tallynet_cause{job="tallynet",instance="c",cause="isolated"}', values: 0x20 1x130}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing",alertname="TallynetGatewayNotSigning"}
        eval_time: 45m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertstate="firing",alertname="TallynetGatewayNotSigning"})
        eval_time: 60m
        exp_samples: [{labels: '{instance="b"}', value: 1}]
