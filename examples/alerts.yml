# Prometheus alert rules for tallynet. They expect one job, named tallynet, for each network.
# Scrape peers that are always on: a phone that sleeps would raise TallynetPeerDown.
groups:
  - name: tallynet
    rules:
      - alert: TallynetQuorumUnreachable
        # Reachable peers are no quorum if most have lost or restored their disks, so this uses the cause.
        expr: max by (job) (tallynet_cause{cause=~"waiting_for_.*|deciding"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No peer that answers has a quorum. No round can become final.
          remedy: >-
            `tallynet cluster status` prints the reason. Start or reconnect the missing peers; removing them
            needs a quorum too. If most disks are lost or restored, run `tallynet cluster recover`.

      - alert: TallynetQuorumMarginLow
        # Each peer's gauges are compared with its own: a removed peer exports those of an old registry.
        expr: >-
          max by (job) (tallynet_reachable_peers - tallynet_decision_quorum >= 0)
          unless max by (job) (
            tallynet_reachable_peers - tallynet_decision_quorum >= 0.1 * tallynet_always_on_peers
            or tallynet_reachable_peers >= tallynet_always_on_peers
          )
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Reachable peers above the quorum: {{ $value }}."
          remedy: Remove the peers of `tallynet membership list --absent-rounds N` while a quorum is left.

      - alert: TallynetRoundStalled
        # Set `for` well above the usual duration of a round.
        expr: >-
          max by (job) (tallynet_votes unless ignoring (cause) tallynet_cause{cause="removed"} == 1) > 0
          and max by (job) (tallynet_final_rounds_total) == max by (job) (tallynet_final_rounds_total offset 1h)
          unless max by (job) (tallynet_cause{cause=~"waiting_for_intermittent_peers|waiting_for_confirmations"}) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A round has votes, but none has become final for hours.
          remedy: "`tallynet dashboard` lists the peers and cohorts that have not voted."

      - alert: TallynetIntermittentPeersAbsent
        # A round that waits for intermittent peers takes hours, but less than a day.
        expr: >-
          max by (job) (tallynet_cause{cause=~"waiting_for_intermittent_peers|waiting_for_confirmations"}) == 1
          and max by (job) (tallynet_final_rounds_total) == max by (job) (tallynet_final_rounds_total offset 1d)
        labels: {severity: warning}
        annotations:
          summary: A round has waited for intermittent peers for a day.
          remedy: Check that they reach the always-on peers, and remove the devices that are gone.

      - alert: TallynetVotesStopped
        # The peers compare the pause with their last rounds, so this fits any size of fleet.
        expr: max by (job) (tallynet_health{health="stalled"}) == 1 unless max by (job) (tallynet_health{health="healthy"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No vote or confirmation has arrived for unusually long.
          remedy: Check that the learners run and that the phones reach the gateways. `tallynet cluster status` has the details.

      - alert: TallynetAbortsRepeated
        # An outage can cost a round one abort, so only aborts without a final round count.
        expr: >-
          max by (job) (delta(tallynet_aborted_attempts_total[30m])) >= 5
          and max by (job) (delta(tallynet_final_rounds_total[30m])) == 0
          and max by (job) (changes(tallynet_registered_peers[30m])) == 0
        labels: {severity: warning}
        annotations:
          summary: Attempts keep being aborted, and no round becomes final.
          remedy: Read `aborted_attempts` in the record of the open round.

      - alert: TallynetPeerBlocked
        expr: tallynet_cause{cause!~"waiting_for_.*|deciding"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot take part: {{ $labels.cause }}."
          remedy: "`tallynet cluster status` prints the reason and its remedy."

      - alert: TallynetGatewayNotSigning
        expr: tallynet_gateway_signing == 0 unless on (job, instance) tallynet_cause{cause!~"waiting_for_.*|deciding"} == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} signs no certificate for phones."
          remedy: Its log has the cause as `gateway_not_signing`.

      - alert: TallynetGatewayCertificateExpiring
        expr: tallynet_gateway_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Phones cannot connect to {{ $labels.instance }} once its TLS certificate or root expires, within 14 days."
          remedy: Replace gateway.crt and restart the peer, or publish a list with a new --tls-root.

      - alert: TallynetDiskLow
        expr: tallynet_disk_free_bytes < 0.1 * tallynet_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 90% full."
          remedy: Free space or enlarge the volume. A server that cannot write stops taking part until it can.

      - alert: TallynetPeerDown
        expr: up{job=~"tallynet.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          remedy: Start the peer, or check its --metrics-listen.
