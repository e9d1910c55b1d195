// Package tablediff describes, for an operator, what changes on air when the gateways get other tables.
package tablediff

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// Change is one difference of a stream that is on air before or afterwards.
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
		previous, next := selectOnAir(now, before[gateway]), selectOnAir(now, after[gateway])
		either := maps.Clone(previous)
		maps.Copy(either, next)
		for id := range either {
			for _, effect := range listEffects(previous[id], next[id]) {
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

// selectOnAir returns the entries that have started and not ended, by stream id.
func selectOnAir(now time.Time, entries []nodeapi.Stream) map[string]*nodeapi.Stream {
	onAir := map[string]*nodeapi.Stream{}
	for index, entry := range entries {
		if !entry.IsDeleted && !entry.StartAt.After(now) && (entry.EndAt.IsZero() || entry.EndAt.After(now)) {
			onAir[entry.ID] = &entries[index]
		}
	}
	return onAir
}

// listEffects takes nil for a stream that is not on air.
func listEffects(before, after *nodeapi.Stream) (effects []string) {
	switch {
	case after == nil:
		return []string{"goes off air"}
	case before == nil && isSuspended(after):
		return nil
	case before == nil:
		return []string{"goes on air"}
	}
	addEffect := func(applies bool, format string, arguments ...any) {
		if applies {
			effects = append(effects, fmt.Sprintf(format, arguments...))
		}
	}
	addEffect(before.Number != after.Number, "is replaced by another stream with its id")
	addEffect(isSuspended(before) && !isSuspended(after), "is no longer suspended")
	addEffect(!isSuspended(before) && isSuspended(after), "is suspended")
	addEffect(!before.EndAt.Equal(after.EndAt), "changes its end from %s to %s", formatEnd(before.EndAt), formatEnd(after.EndAt))
	addEffect(before.RateBps != after.RateBps, "changes its rate from %v to %v Mbit/s", float64(before.RateBps)/1e6, float64(after.RateBps)/1e6)
	if before.Output != nil && after.Output != nil {
		addEffect(before.Output.Latency != after.Output.Latency, "changes its latency from %v to %v", before.Output.Latency, after.Output.Latency)
	}
	previous, next := listEndpoints(before), listEndpoints(after)
	for _, address := range previous {
		addEffect(!slices.Contains(next, address), "loses the %v", address)
	}
	for _, address := range next {
		addEffect(!slices.Contains(previous, address), "gets the %v", address)
	}
	return effects
}

func isSuspended(entry *nodeapi.Stream) bool { return entry.Output != nil && entry.Output.IsSuspended }

func formatEnd(endAt time.Time) string {
	if endAt.IsZero() {
		return "none"
	}
	return endAt.UTC().Format(time.RFC3339)
}

// endpointAddress is an input or an output.
type endpointAddress struct{ role, url string }

func (a endpointAddress) String() string {
	if a.url == "" {
		return "native " + a.role
	}
	return a.role + " " + endpoint.Redact(a.url)
}

func listEndpoints(entry *nodeapi.Stream) (addresses []endpointAddress) {
	if entry.Input != nil {
		addresses = append(addresses, endpointAddress{"input", entry.Input.URL})
	}
	if entry.BackupInput != nil {
		addresses = append(addresses, endpointAddress{"backup input", entry.BackupInput.URL})
	}
	if entry.Output != nil {
		for _, url := range slices.Concat(entry.Output.URLs, entry.Output.SiteURLs) {
			addresses = append(addresses, endpointAddress{"output", url})
		}
	}
	return addresses
}
