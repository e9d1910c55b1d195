package cli

import (
	"strings"
	"testing"
)

const camerasFile = `
streams:
  - &camera
    id: cam-1
    source: studio
    receivers: [east]
    rate_mbps: 8
    end_at: 2100-01-01T20:00:00Z
    labels: {event: final}
    input: srt://:5001?passphrase=first-secret
  - {<<: *camera, id: cam-2, input: "srt://:5002?passphrase=second-secret"}
`

func TestLineupCommands(t *testing.T) {
	startSelectedCluster(t)
	createTextFile(t, "cameras.yaml", camerasFile)
	createTextFile(t, "fast.yaml", strings.Replace(camerasFile, "rate_mbps: 8", "rate_mbps: 60", 1))
	createTextFile(t, "empty.json", `{"streams": []}`)
	createTextFile(t, "patch.json", `{"labels": {"round": "2"}}`)
	exported := runCommandCases(t, []commandCase{
		{"stream export", 0, "streams: []"},
		{"stream diff cameras.yaml", 0, "+ stream cam-1 + stream cam-2 Changes: 2. Unchanged streams: 0."},
		{"stream apply fast.yaml", 1, "stream cam-2: link"},
		{"stream apply cameras.yaml --dry-run --json", 0, `"action": "create"`},
		{"stream list --json", 0, `{ "streams": [] }`},
		{"stream apply cameras.yaml --wait", 0, "Changes: 2."},
		{"stream show cam-2", 0, "State: active"},
		{"stream export --label event=final", 0, "input: srt://:5002?passphrase=REDACTED"},
	})
	createTextFile(t, "exported.yaml", exported)
	createTextFile(t, "edited.yaml", strings.Replace(exported, "[east]", "[west]", 1))
	runCommandCases(t, []commandCase{
		{"stream apply exported.yaml", 0, "Changes: 0. Unchanged streams: 2."},
		{"stream apply edited.yaml --selection 1", 1, "repeat the dry run"},
		{"stream apply edited.yaml", 0, "~ stream cam-1 receivers: +west -east Changes: 1."},
		{"stream diff cameras.yaml", 0, "~ stream cam-1 receivers: +east -west Changes: 1."},
		{"stream update --label event=final --extend 30m --wait", 0, "cam-2 end_at: 2100-01-01T20:00:00Z -> 2100-01-01T20:30:00Z"},
		{"stream update --label event=final --rate-mbps 60", 1, "stream cam-2: link"},
		{"stream update --label event --file patch.json", 0, "labels.round: none -> 2"},
		{"stream update --label event=other --priority 1", 1, `no stream has the label "event=other"`},
		{"stream update --label event=final", 2, "at least one of the flags"},
		{"stream update --label event=final --priority 1 --preempt", 2, "--preempt needs an ID"},
		{"stream update cam-1 --priority 1 --selection 1", 2, "--selection needs --label"},
		{"stream apply empty.json", 0, "Changes: 0."},
		{"stream apply empty.json --prune", 2, "--prune and --label need each other"},
		{"stream apply empty.json --prune --label=", 2, "label is empty"},
		{"stream apply absent.yaml", 2, "no such file"},
		{"stream apply empty.json --prune --label event=final --wait", 0, "- stream cam-1 - stream cam-2"},
		{"events", 0, "stream-refused cam-2 admin"},
	})
}
