# docs/operating/operations.md has a runbook for each alert, under the alert's name.
# Only the leader exports the cluster's gauges. max() removes its instance label, so
# that an election does not reset an alert.
groups:
  - name: treecast
    rules:
      # These two turn every alarm into an alert, which has the alarm's labels.
      - alert: TreecastCriticalAlarm
        expr: max by (kind, severity, stream, target) (treecast_alarm{severity="critical"})
        annotations: &alarm
          summary: "{{ $labels.kind }}{{ with $labels.stream }} of stream {{ . }}{{ end }}{{ with $labels.target }} at {{ . }}{{ end }}."

      - alert: TreecastWarningAlarm
        expr: max by (kind, severity, stream, target) (treecast_alarm{severity="warning"})
        for: 10s
        annotations: *alarm

      - alert: TreecastQuorumLost
        expr: (max(treecast_manager_has_leader) or 0 * count(up{job="treecast-manager"})) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No manager has a leader. Streams keep flowing, but no change is possible."

      - alert: TreecastManagerDown
        expr: up{job="treecast-manager"} == 0 or treecast_manager_has_leader == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Manager {{ $labels.instance }} is unreachable or has no leader."

      - alert: TreecastInputLost
        expr: sum(max by (state) (treecast_stream_inputs{state=~"lost|failed"})) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Streams with a lost or failed input: {{ $value }}."

      - alert: TreecastStandbyInputLost
        expr: max(treecast_streams_without_standby) > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Streams of whose two inputs only one is on air: {{ $value }}."

      - alert: TreecastSenderOverRate
        expr: max(treecast_streams_over_rate) > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Streams whose sender exceeds the admitted rate: {{ $value }}."

      - alert: TreecastStreamExposed
        expr: max(treecast_streams_exposed) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Streams that one more failure would interrupt: {{ $value }}."

      - alert: TreecastLinkNearlyFull
        expr: max by (link) (treecast_link_reserved_ratio) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} is {{ $value | humanizePercentage }} reserved."

      - alert: TreecastNodeDown
        expr: sum by (role) (max by (role, state) (treecast_nodes{state!="up"})) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Nodes with role {{ $labels.role }} that are not up: {{ $value }}."

      - alert: TreecastLinkDown
        expr: max(treecast_links{state="down"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Links that are down: {{ $value }}."

      - alert: TreecastCertificateExpiring
        expr: treecast_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
