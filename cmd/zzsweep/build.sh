set -e
go build -o z ./cmd/zzsweep; go build -o tc ./cmd/treecast
w=/tmp/planner/w; [ -d $w ] && exit 0; mkdir -p $w; cp ../shared/workloads/*.json* ../shared/workloads/public/*.json* $w
for t in palomar cost266 germany50 janos-us small; do for s in 201 202 203 204 205 206; do ./tc generate workload --topology $w/$t.topology.json --seed $s $([ $t = small ] && echo --streams 12 --min-receivers 3) > $w/$t-$s.jsonl; done; done
./tc generate topology --relays 300 --sites 1000 --streams 300 --seed 7 --json > $w/big.topology.json; ./tc generate workload --topology $w/big.topology.json --streams 300 --seed 17 > $w/big-17.jsonl
