// Package tablediff describes, for an operator, what changes on air when the gateways get other tables.
package tablediff

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// Change is one difference of a stream that is on air or booked, before or afterwards.
type Change struct {
	Stream string `json:"stream"`
	// Effect is a sentence without its subject, the stream. It holds no secret.
	Effect   string   `json:"effect"`
	Gateways []string `json:"gateways"`
}

// ListChanges compares the entries of each gateway in before with those in after. The result is in order of stream, and never nil.
func ListChanges(now time.Time, before, after map[string][]nodeapi.Stream) []Change {
	gatewaysByChange := map[[2]string][]string{}
	for _, gateway := range slices.Sorted(maps.Keys(before)) {
		previous, next := newTable(now, before[gateway]), newTable(now, after[gateway])
		either := maps.Clone(previous.entries)
		maps.Copy(either, next.entries)
		for id := range either {
			for _, effect := range listEffects(id, previous, next) {
				key := [2]string{id, effect}
				gatewaysByChange[key] = append(gatewaysByChange[key], gateway)
			}
		}
	}
	changes := []Change{}
	for key, gateways := range gatewaysByChange {
		changes = append(changes, Change{Stream: key[0], Effect: key[1], Gateways: gateways})
	}
	slices.SortFunc(changes, func(a, b Change) int { return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Effect, b.Effect)) })
	return changes
}

// table holds one gateway's entries that have not ended at now, by stream id.
type table struct {
	now     time.Time
	entries map[string]*nodeapi.Stream
	takes   []take
}

// take is an output with a take rank, of a stream that is on air.
type take struct {
	output endpoint.Endpoint
	rank   uint64
}

func newTable(now time.Time, entries []nodeapi.Stream) table {
	t := table{now: now, entries: map[string]*nodeapi.Stream{}}
	for index, entry := range entries {
		if !entry.IsDeleted && (entry.EndAt.IsZero() || entry.EndAt.After(now)) {
			t.entries[entry.ID] = &entries[index]
		}
	}
	for id, entry := range t.entries {
		for _, url := range listOutputURLs(entry) {
			if rank := entry.Output.Intervals[url].TakeRank; rank > 0 && t.isOnAir(id) {
				output, _ := endpoint.ParseOutput(url) // The managers have validated each URL.
				t.takes = append(t.takes, take{output, rank})
			}
		}
	}
	return t
}

func (t table) isOnAir(id string) bool {
	return t.entries[id] != nil && !t.entries[id].StartAt.After(t.now)
}

// listEffects describes how the stream id differs between two tables, of which at least one has it.
func listEffects(id string, previous, next table) []string {
	before, after := previous.entries[id], next.entries[id]
	switch wasOnAir, isOnAir := previous.isOnAir(id), next.isOnAir(id); {
	case wasOnAir && after == nil:
		return []string{"goes off air"}
	case wasOnAir && !isOnAir:
		return []string{"goes off air until " + formatTime(after.StartAt)}
	case isOnAir && !wasOnAir && isSuspended(after):
		return []string{"returns, but is suspended"}
	case isOnAir && !wasOnAir:
		return []string{"goes on air"}
	case after == nil:
		return []string{"is no longer booked for " + formatTime(before.StartAt)}
	case before == nil:
		return []string{"is booked for " + formatTime(after.StartAt)}
	}
	return append(compareEntries(previous.now, before, after), compareEndpoints(id, previous, next)...)
}

func compareEndpoints(id string, previous, next table) (effects effectList) {
	before, after := previous.listEndpoints(id), next.listEndpoints(id)
	for _, address := range before {
		effects.addIf(!slices.Contains(after, address), "loses the %v", address)
	}
	for _, address := range after {
		effects.addIf(!slices.Contains(before, address), "gets the %v", address)
	}
	// An output that is displaced, or that a booking will take, can differ without an effect until then.
	for _, url := range listDistinct(listOutputURLs(previous.entries[id]), listOutputURLs(next.entries[id])) {
		address := endpointAddress{"output", url}
		hasChanged := getClaim(previous.entries[id], url) != getClaim(next.entries[id], url)
		effects.addIf(hasChanged && slices.Contains(before, address) == slices.Contains(after, address), "changes its precedence at the %v", address)
	}
	return effects
}

func listDistinct(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func isSuspended(entry *nodeapi.Stream) bool { return entry.Output != nil && entry.Output.IsSuspended }

func formatTime(at time.Time) string {
	if at.IsZero() {
		return "none"
	}
	return at.UTC().Format(time.RFC3339)
}

// endpointAddress is an input or an output.
type endpointAddress struct{ role, url string }

func (a endpointAddress) String() string {
	if a.url == "" {
		return "native " + a.role
	}
	return a.role + " " + endpoint.Redact(a.url)
}

// listEndpoints omits the outputs that another stream has taken.
func (t table) listEndpoints(id string) (addresses []endpointAddress) {
	entry := t.entries[id]
	if entry.Input != nil {
		addresses = append(addresses, endpointAddress{"input", entry.Input.URL})
	}
	if entry.BackupInput != nil {
		addresses = append(addresses, endpointAddress{"backup input", entry.BackupInput.URL})
	}
	for _, url := range listOutputURLs(entry) {
		if !t.isTaken(entry, url) {
			addresses = append(addresses, endpointAddress{"output", url})
		}
	}
	return addresses
}

func listOutputURLs(entry *nodeapi.Stream) []string {
	if entry.Output == nil {
		return nil
	}
	return slices.Concat(entry.Output.URLs, entry.Output.SiteURLs)
}

// getClaim returns zero if entry lacks the output url, and otherwise one more than its take rank.
func getClaim(entry *nodeapi.Stream, url string) uint64 {
	if !slices.Contains(listOutputURLs(entry), url) {
		return 0
	}
	return entry.Output.Intervals[url].TakeRank + 1
}

// isTaken reports whether entry is on air, and a stream with a higher take rank sends to the address of its output url.
func (t table) isTaken(entry *nodeapi.Stream, url string) bool {
	return t.isOnAir(entry.ID) && slices.ContainsFunc(t.takes, func(other take) bool {
		own, _ := endpoint.ParseOutput(url) // The managers have validated each URL.
		return other.rank > entry.Output.Intervals[url].TakeRank && own.SharesAddress(other.output)
	})
}
