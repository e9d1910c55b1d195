package history

import (
	"cmp"
	"reflect"
	"slices"
	"sort"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// versionLifetime is the longest time between two versions of a stream. Without a newer one, a permanent stream's only version would expire.
const versionLifetime = 24 * time.Hour

// version is what the leader knew about a stream from At until the next version.
type version struct {
	ID     string            `cbor:"1,keyasint"`
	Number uint32            `cbor:"2,keyasint"`
	At     int64             `cbor:"3,keyasint"`
	Labels map[string]string `cbor:"4,keyasint,omitempty"`
	// Hops is the primary tree, plus any receiver that it does not reach. It is empty once the stream is deleted.
	Hops       []hop  `cbor:"5,keyasint,omitempty"`
	Source     string `cbor:"6,keyasint,omitempty"`
	SourceSite string `cbor:"7,keyasint,omitempty"`
	// StartAt and EndAt, unless zero, limit the time in which the receivers are expected to have records.
	StartAt     int64  `cbor:"8,keyasint,omitempty"`
	EndAt       int64  `cbor:"9,keyasint,omitempty"`
	PreemptedBy string `cbor:"10,keyasint,omitempty"`
	// PendingPreemptor displaces the stream at EndAt. It would otherwise have lasted until BookedEndAt, or without an end if that is zero.
	PendingPreemptor string   `cbor:"11,keyasint,omitempty"`
	BookedEndAt      int64    `cbor:"12,keyasint,omitempty"`
	SuspendedSites   []string `cbor:"13,keyasint,omitempty"`
	// UnusedGateways holds the receiving gateways for which verdict.Gateway.IsUnused is set.
	UnusedGateways []string `cbor:"14,keyasint,omitempty"`
	// OnDemandSites holds the receivers that have the stream only during one of Takes.
	OnDemandSites []string `cbor:"20,keyasint,omitempty"`
	// Takes holds the takes in which the stream is the taker, and Loans those in which it is the owner.
	Takes []takePeriod `cbor:"21,keyasint,omitempty"`
	Loans []takePeriod `cbor:"22,keyasint,omitempty"`
}

// hop is one node of a version.
type hop struct {
	_    struct{} `cbor:",toarray"`
	Node string
	// Parent is an index into Hops, or noParent. LinkID is the nodeapi.Link.ID of the link from it.
	Parent int
	LinkID string
	// Site is set for the gateway of a receiver that is not suspended.
	Site string
}

const noParent = -1

// Catalog produces a version for each change of a stream. The zero value is ready to use.
type Catalog struct {
	streams map[uint32]catalogEntry
}

// catalogEntry keeps the inputs of a version's Hops, which the state holds anyway, and not the Hops, which are large.
type catalogEntry struct {
	graph  *topology.Graph
	stream *state.Stream
	takes  []takePeriod
	// at is the At of the latest version.
	at int64
}

// hasSameVersion reports whether newVersion gives equal results for e and other.
func (e catalogEntry) hasSameVersion(other catalogEntry) bool {
	buildVersion := newVersion
	if e.graph == other.graph && e.stream.Newest().Plan == other.stream.Newest().Plan &&
		slices.Equal(e.stream.Spec.Receivers, other.stream.Spec.Receivers) && slices.Equal(e.stream.SuspendedReceivers, other.stream.SuspendedReceivers) {
		buildVersion = newVersionWithoutHops
	}
	return slices.Equal(e.takes, other.takes) && reflect.DeepEqual(buildVersion(e.graph, e.stream), buildVersion(other.graph, other.stream))
}

// Update returns the archive's entries for the streams that have changed since the previous call.
func (c *Catalog) Update(now time.Time, current *state.State) (entries []archive.Entry) {
	previous, takesByTaker := c.streams, groupTakesByTaker(current)
	c.streams = make(map[uint32]catalogEntry, len(previous))
	for _, stream := range current.ListStreams() {
		if stream.Phase == state.PhaseDeferred {
			continue
		}
		entry, isKnown := previous[stream.Number]
		takes, isExpiring := takesByTaker[stream.Number], now.UnixNano()-entry.at > int64(versionLifetime-time.Hour)
		if stream != entry.stream || isExpiring || !slices.Equal(takes, entry.takes) {
			next := catalogEntry{current.Graph(), stream, takes, entry.at}
			if !isKnown || isExpiring || !next.hasSameVersion(entry) {
				changed := newVersion(next.graph, stream)
				changed.Takes = takes
				changed.At, next.at = now.UnixNano(), now.UnixNano()
				entries = changed.appendTo(entries)
			}
			entry = next
		}
		c.streams[stream.Number] = entry
	}
	for number, entry := range previous {
		if _, isPresent := c.streams[number]; !isPresent {
			entries = version{ID: entry.stream.ID, Number: number, At: now.UnixNano()}.appendTo(entries)
		}
	}
	return entries
}

func (v version) appendTo(entries []archive.Entry) []archive.Entry {
	key := formatStreamKey(versionPrefix, v.ID, v.Number) + formatNumbers(uint64(v.At))
	return appendEntry(entries, archive.Entry{Key: key, Revision: 1, EndAt: v.At + int64(versionLifetime)}, v)
}

func newVersionWithoutHops(graph *topology.Graph, stream *state.Stream) version {
	tree := stream.Newest().Plan
	v := version{
		ID: stream.ID, Number: stream.Number, Labels: stream.Spec.Labels,
		Source: graph.NodeID(tree.Source), SourceSite: graph.Site(graph.NodeSite(tree.Source)).ID,
		StartAt: convertToNanoseconds(stream.Spec.StartAt), EndAt: convertToNanoseconds(stream.GetEndAt()), SuspendedSites: stream.SuspendedReceivers,
		OnDemandSites: stream.ListOnDemandSites(),
	}
	for _, take := range stream.Takes {
		v.Loans = append(v.Loans, newTakePeriod(take))
	}
	for _, receiver := range tree.ListReceivers(graph) {
		if stream.HasOutputsOnlyAtPartner(graph, receiver) {
			v.UnusedGateways = append(v.UnusedGateways, graph.NodeID(receiver))
		}
	}
	if stream.IsPreempted() {
		v.PreemptedBy, v.EndAt = stream.PreemptedBy, convertToNanoseconds(stream.Spec.EndAt)
	} else if stream.PreemptedBy != "" {
		v.PendingPreemptor, v.BookedEndAt = stream.PreemptedBy, convertToNanoseconds(stream.Spec.EndAt)
	}
	return v
}

func newVersion(graph *topology.Graph, stream *state.Stream) version {
	v, tree := newVersionWithoutHops(graph, stream), stream.Newest().Plan
	v.Hops = make([]hop, 0, len(tree.Nodes))
	indices := make(map[topology.NodeIndex]int, len(tree.Nodes))
	findOrAddHop := func(node topology.NodeIndex) int {
		if _, found := indices[node]; !found {
			indices[node], v.Hops = len(v.Hops), append(v.Hops, hop{Node: graph.NodeID(node), Parent: noParent})
		}
		return indices[node]
	}
	findOrAddHop(tree.Source)
	for _, node := range tree.Nodes {
		if node.PrimaryArc != topology.NoArc {
			parent, child := findOrAddHop(graph.Arc(node.PrimaryArc).From), findOrAddHop(node.Index)
			v.Hops[child].Parent, v.Hops[child].LinkID = parent, topology.GetExplicitID(graph.Link(node.PrimaryArc.Link()))
		}
	}
	for _, siteID := range stream.ListAllReceivers() {
		if site, found := graph.FindSite(siteID); found && !slices.Contains(stream.SuspendedReceivers, siteID) {
			for _, gateway := range graph.Gateways(site) {
				index := findOrAddHop(gateway)
				v.Hops[index].Site = siteID
			}
		}
	}
	return v
}

// hasSiteWithout reports whether site is a receiver, and gatewayID is not one of its gateways.
func (v version) hasSiteWithout(site, gatewayID string) (hasSite bool) {
	for _, node := range v.Hops {
		if node.Site == site && node.Node == gatewayID {
			return false
		}
		hasSite = hasSite || node.Site == site
	}
	return hasSite
}

// incarnation holds the versions of one stream, oldest first. An id has several if it was deleted and created again.
type incarnation []version

// groupVersions splits versions that are in the order of their keys.
func groupVersions(versions []version) (incarnations []incarnation) {
	for start, index := 0, 1; index <= len(versions); index++ {
		if index == len(versions) || versions[index].Number != versions[start].Number || versions[index].ID != versions[start].ID {
			incarnations, start = append(incarnations, versions[start:index:index]), index
		}
	}
	return incarnations
}

// getPeriod returns the time in which the version at index applied. The last one applies until end.
func (i incarnation) getPeriod(index int, end int64) interval {
	if index+1 < len(i) {
		end = i[index+1].At
	}
	return interval{max(i[index].At, i[index].StartAt), min(end, cmp.Or(i[index].EndAt, end))}
}

// splitPeriod divides the time of the version at index into that before a pre-emption and that after it. Either may be empty.
// The nodes stop a stream at the time of its pre-emption, which is several seconds before the leader commits that.
func (i incarnation) splitPeriod(index int, end int64) (due, preempted interval) {
	v, period := &i[index], i.getPeriod(index, end)
	switch {
	case v.PreemptedBy != "":
		return interval{}, period
	case v.PendingPreemptor == "":
		return period, interval{}
	case index+1 < len(i):
		end = i[index+1].At
	}
	return period, interval{max(period.start, period.end), min(end, cmp.Or(v.BookedEndAt, end))}
}

// findHop returns the tree in which a link led from parent to node at the given time, and the index of node in it. hops is nil if there is none.
// The nodes use a plan before the leader has dated its version, so a version from shortly after that time counts too.
func (i incarnation) findHop(at int64, parent, node, linkID string) (hops []hop, index int) {
	for _, v := range i[max(0, sort.Search(len(i), func(index int) bool { return i[index].At > at })-1):] {
		if v.At > at+deathTolerance {
			break
		}
		index = slices.IndexFunc(v.Hops, func(child hop) bool {
			return child.Node == node && child.Parent != noParent && v.Hops[child.Parent].Node == parent && child.LinkID == linkID
		})
		if index >= 0 {
			return v.Hops, index
		}
	}
	return nil, 0
}

// getLatestLive returns the latest version before the deletion.
func (i incarnation) getLatestLive() *version {
	for index := len(i) - 1; index > 0; index-- {
		if len(i[index].Hops) > 0 {
			return &i[index]
		}
	}
	return &i[0]
}

// collectSites maps each node of any version to the site for which it received the stream, or to "".
func (i incarnation) collectSites() map[string]string {
	sites := map[string]string{}
	for _, v := range i {
		for _, node := range v.Hops {
			if site, found := sites[node.Node]; !found || (site == "" && node.Site != "") {
				sites[node.Node] = node.Site
			}
		}
	}
	return sites
}
