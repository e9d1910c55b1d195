#!/bin/bash
# Records what a released binary stores, for the tests of this package.
#
#   record.sh BINARY COMMIT.tar.gz
#
# The archive holds cluster/ (the output of init, with every node's data directory after
# SIGKILL), treecast.backup, and expected/ (the binary's own API responses for that state).
# Each manager has a snapshot and a log tail. The keys protect nothing.
# A release after c0872c7 also gets a pair, bookings, a history, spooled records and a playout checkpoint.
# One with cluster version 2 also gets a take, a resumed receiver and a second maintenance window.
# One with version 3 also gets a URL that has moved from a site's key to a gateway's, and the idempotency keys of all changes.
set -euo pipefail
treecast=$(realpath "$1") archive=$(realpath "$2")
cd "$(mktemp -d)"
is_first_release() { [[ $archive == */c0872c7.tar.gz ]]; }
cat > topology.yaml <<EOF
managers:
  - {id: manager-1, address: "127.77.0.1:27400"}
  - {id: manager-2, address: "127.77.0.2:27400"}
  - {id: manager-3, address: "127.77.0.3:27400"}
relays:
$(for index in 1 2 3 4; do echo "  - {id: r$index, address: \"127.77.1.$index:27400\"}"; done)
sites:
  - {id: studio, address: "127.77.2.1:27400"}
  - {id: east, address: "127.77.2.2:27400"}
  - {id: west, address: "127.77.2.3:27400"}
$(is_first_release || echo '  - {id: north, gateways: [{id: north-a, address: "127.77.2.4:27400"}, {id: north-b, address: "127.77.2.5:27400"}]}')
links:
$(is_first_release || printf '  - {a: %s, b: %s, capacity_mbps: 100, delay_ms: 1}\n' north-a north-b north-a r2 north-b r3 r2 r3)
$(for site in studio east west; do for index in 1 2 3 4; do echo "  - {a: $site, b: r$index, capacity_mbps: 100, delay_ms: $index}"; done; done)
EOF
"$treecast" init --topology topology.yaml --dir cluster
export TREECAST_CONFIG=$PWD/cluster/cluster.json
trap 'kill -KILL $(jobs -p) 2> /dev/null || true' EXIT
start_nodes() {
  for id in "${@:2}"; do "$treecast" "$1" --config "cluster/nodes/$id/node.json" 2> "$id.log" & done
}
for id in manager-{1,2,3}; do "$treecast" manager bootstrap --config "cluster/nodes/$id/node.json"; done
start_nodes manager manager-{1,2,3}
start_nodes relay r{1,2,3,4}
start_nodes gateway studio east west
is_first_release || start_nodes gateway north-{a,b}
run_command() { "$treecast" "$@" > /dev/null; }
run_command status --wait

mkdir expected
run_command stream create match --source studio --receivers east,west --rate-mbps 8 --label event=final --wait \
  --input 'srt://127.77.2.1:29000?mode=listener&passphrase=fixture-passphrase' --output east=udp://127.77.2.2:29001
run_command stream create news --source east --receivers west --rate-mbps 0.02 --protection hitless --mode best-effort --latency-ms 400 --wait
run_command stream create deleted --source west --receivers east --rate-mbps 3 --wait
"$treecast" token create viewer --role viewer > expected/valid.token
"$treecast" token create revoked --role operator > expected/revoked.token
# A manager takes a snapshot after 1 MiB of log entries.
padding=$(printf '%0256d' 0)
run_command stream update deleted --label={10..40}"${padding:2}=$padding"
for index in {1..70}; do run_command stream update deleted --label "count=$index"; done
sleep 3

run_command stream delete deleted
run_command stream update match --rate-mbps 12 --wait
run_command stream create feed --source studio --receivers east,west --rate-mbps 2 --burst-ms 100 --wait \
  --input udp://127.77.2.1:29002 --output west=udp://127.77.2.3:29003
run_command stream update feed --remove-receivers east --wait
run_command token revoke revoked
run_command node revoke r4
"$treecast" topology export | sed 's/capacity_mbps: 100/capacity_mbps: 120/' > changed.yaml
run_command topology apply changed.yaml
run_command link drain studio:r1 --wait
send_with_pause() {
  for delay in 0.1 0.1 1.5 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0; do echo message; sleep "$delay"; done > /dev/udp/127.77.2.1/29002
}
if ! is_first_release; then
  run_command stream create merged --source north-a --input rtp://127.77.2.4:29004 --backup-source north-b --backup-input rtp://127.77.2.5:29004 \
    --source-mode merge --receivers east,west --output east=rtp://127.77.2.2:29006 --rate-mbps 4 --end +2h --priority 2 --wait
  run_command stream suspend merged --receivers west
  run_command stream create evening --source east --receivers north --rate-mbps 4 --start +3h --duration 1h --preemptible
  run_command link drain west:r1 --start +5h --end +6h --allow-exposed
  run_command link derate east:r2 --capacity-mbps 80 --wait
  send_with_pause
fi
if "$treecast" status --json | grep -E '"cluster_version": ?[2-9]' > /dev/null; then
  run_command stream create breaking --source west --receivers east --rate-mbps 1 --output east=udp://127.77.2.2:29001 --take-outputs --wait
  run_command stream suspend match --receivers west
  run_command stream resume match --receivers west
  run_command link drain west:r1 --start +7h --end +8h --allow-exposed
fi
if "$treecast" status --json | grep -E '"cluster_version": ?[3-9]' > /dev/null; then
  run_command stream create moved --source west --receivers north --rate-mbps 1 --output north=udp://127.77.2.4:29008 --wait
  run_command stream update moved --remove-outputs north --output north-a=udp://127.77.2.4:29008 --wait
fi
sleep 8 # Nodes save their tables within 7.5 s.

for command in "stream list" "node list" "link list" "token list" "topology export" "events --limit 1000"; do
  read -ra arguments <<< "$command"
  "$treecast" "${arguments[@]}" --json > "expected/${arguments[0]}.json"
done
run_command backup treecast.backup
if ! is_first_release; then
  "$treecast" stream report feed --json > expected/history.json
  kill -KILL %1 %2 %3 # The managers
  send_with_pause
  sleep 3
  echo buffered > /dev/udp/127.77.2.1/29002
  sleep 0.03
  kill -TERM %10 # The gateway west
  wait %10
fi
for pid in $(jobs -pr); do kill -KILL "$pid"; done
wait || true
tar --owner=0 --group=0 -czf "$archive" cluster expected treecast.backup
