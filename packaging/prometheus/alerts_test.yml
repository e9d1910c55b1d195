rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: each alarm names its stream or target, and a brief warning does not alert
    interval: 5s
    input_series:
      - {series: 'treecast_alarm{instance="m1",kind="output-failed",severity="critical",stream="news",target="east"}', values: 1x4}
      - {series: 'treecast_alarm{instance="m1",kind="history-failed",severity="warning",target="m2"}', values: 1x4}
      - {series: 'treecast_alarm{instance="m1",kind="exposed",severity="warning",stream="news"}', values: 1 stale}
    alert_rule_test:
      - alertname: TreecastCriticalAlarm
        eval_time: 0s
        exp_alerts:
          - exp_labels: {kind: output-failed, severity: critical, stream: news, target: east}
            exp_annotations: {summary: "output-failed of stream news at east."}
      - alertname: TreecastWarningAlarm
        eval_time: 10s
        exp_alerts:
          - exp_labels: {kind: history-failed, severity: warning, target: m2}
            exp_annotations: {summary: "history-failed at m2."}

  - name: an election does not alert, but a lost quorum does
    interval: 5s
    input_series:
      - {series: 'treecast_manager_has_leader{instance="m1"}', values: 1 0 1x10 0x10}
    alert_rule_test:
      - {alertname: TreecastQuorumLost, eval_time: 10s, exp_alerts: []}
      - {alertname: TreecastQuorumLost, eval_time: 1m, exp_alerts: []}
      - alertname: TreecastQuorumLost
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No manager has a leader. Streams keep flowing, but no change is possible."}

  - name: every manager is dead
    interval: 5s
    input_series:
      - {series: 'up{job="treecast-manager",instance="m1"}', values: 1 0x20}
      - {series: 'treecast_manager_has_leader{instance="m1"}', values: 1 stale}
    alert_rule_test:
      - alertname: TreecastQuorumLost
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No manager has a leader. Streams keep flowing, but no change is possible."}

  - name: one manager is dead
    interval: 5s
    input_series:
      - {series: 'up{job="treecast-manager",instance="m1"}', values: 0x20}
      - {series: 'treecast_manager_has_leader{instance="m2"}', values: 1x20}
    alert_rule_test:
      - {alertname: TreecastQuorumLost, eval_time: 90s, exp_alerts: []}
      - alertname: TreecastManagerDown
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warning, job: treecast-manager, instance: m1}
            exp_annotations: {summary: "Manager m1 is unreachable or has no leader."}

  - name: a waiting input is normal
    interval: 5s
    input_series:
      - {series: 'treecast_stream_inputs{state="waiting"}', values: 5x20}
      - {series: 'treecast_stream_inputs{state="lost"}', values: 0x10 2x10}
      - {series: 'treecast_stream_inputs{state="failed"}', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: TreecastInputLost, eval_time: 50s, exp_alerts: []}
      - alertname: TreecastInputLost
        eval_time: 70s
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Streams with a lost or failed input: 3."}

  - name: one of two inputs stays off air
    interval: 5s
    input_series:
      - {series: 'treecast_streams_without_standby', values: 0x10 2x10}
    alert_rule_test:
      - {alertname: TreecastStandbyInputLost, eval_time: 50s, exp_alerts: []}
      - alertname: TreecastStandbyInputLost
        eval_time: 75s
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Streams of whose two inputs only one is on air: 2."}

  - name: a sender stays over its rate
    interval: 5s
    input_series:
      - {series: 'treecast_streams_over_rate', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: TreecastSenderOverRate, eval_time: 50s, exp_alerts: []}
      - alertname: TreecastSenderOverRate
        eval_time: 75s
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Streams whose sender exceeds the admitted rate: 1."}

  - name: an exposure outlasts re-protection and an election
    interval: 5s
    input_series:
      - {series: 'treecast_streams_exposed{instance="m1"}', values: 4x8 stale}
      - {series: 'treecast_streams_exposed{instance="m2"}', values: _x9 4x10}
    alert_rule_test:
      - {alertname: TreecastStreamExposed, eval_time: 20s, exp_alerts: []}
      - alertname: TreecastStreamExposed
        eval_time: 65s
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Streams that one more failure would interrupt: 4."}

  - name: only the nearly full link alerts
    interval: 5s
    input_series:
      - {series: 'treecast_link_reserved_ratio{link="nyc:chi"}', values: 0.95x70}
      - {series: 'treecast_link_reserved_ratio{link="chi:lax"}', values: 0.85x70}
    alert_rule_test:
      - alertname: TreecastLinkNearlyFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, link: "nyc:chi"}
            exp_annotations: {summary: "Link nyc:chi is 95% reserved."}

  - name: a relay and its links are down
    interval: 5s
    input_series:
      - {series: 'treecast_nodes{role="relay",state="up"}', values: 7x20}
      - {series: 'treecast_nodes{role="relay",state="down"}', values: 0x10 1x10}
      - {series: 'treecast_links{state="down"}', values: 0x10 3x10}
    alert_rule_test:
      - {alertname: TreecastNodeDown, eval_time: 50s, exp_alerts: []}
      - {alertname: TreecastLinkDown, eval_time: 50s, exp_alerts: []}
      - alertname: TreecastNodeDown
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warning, role: relay}
            exp_annotations: {summary: "Nodes with role relay that are not up: 1."}
      - alertname: TreecastLinkDown
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Links that are down: 3."}

  - name: certificates expire in 29 and in 31 days
    interval: 5s
    input_series:
      - {series: 'treecast_certificate_expiry_timestamp_seconds{instance="nyc"}', values: 2505600x70}
      - {series: 'treecast_certificate_expiry_timestamp_seconds{instance="chi"}', values: 2678400x70}
    alert_rule_test:
      - alertname: TreecastCertificateExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: nyc}
            exp_annotations: {summary: "The certificate of nyc expires within 30 days."}
