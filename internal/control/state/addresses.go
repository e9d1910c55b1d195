package state

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Address is an input or an output of a stream at one gateway, which only one stream may use at a time (I15).
type Address struct {
	PlacedURL
	// Site is the id of the gateway's site.
	Site      string
	placement *endpoint.Placement
}

// getAddressHash is equal for any two addresses that collide.
func getAddressHash(site string, port uint16) uint64 {
	return uint64(crc32.ChecksumIEEE([]byte(site)))<<16 | uint64(port)
}

func (a Address) collidesWith(other Address) bool {
	if a.Gateway == other.Gateway {
		return a.placement.SharesAddress(other.placement.Endpoint)
	}
	return a.Site == other.Site && a.placement.SharesDestination(*other.placement)
}

// addressSet holds the addresses of one stream, in order of their hashes.
type addressSet struct {
	hashes    []uint64
	addresses *lazyAddresses
	// indexed adds the hashes of the source ports and of the inputs' ports to hashes.
	indexed []uint64
}

// inputPortBit marks the hash of an input's port at any site.
const inputPortBit = 1 << 63

// ListStreamsWithPort returns the streams that may have port in a URL at a gateway of siteID, also as a source port, in order of id.
func (s *State) ListStreamsWithPort(siteID string, port uint16) []*Stream {
	return s.listLiveUsers([]uint64{getAddressHash(siteID, port)})
}

// ListStreamsWithInputPort returns the streams with an input that has one of ports, in order of id.
func (s *State) ListStreamsWithInputPort(ports []uint16) []*Stream {
	hashes := make([]uint64, len(ports))
	for index, port := range ports {
		hashes[index] = inputPortBit | uint64(port)
	}
	slices.Sort(hashes)
	return s.listLiveUsers(slices.Compact(hashes))
}

func (s *State) listLiveUsers(hashes []uint64) []*Stream {
	return slices.DeleteFunc(s.findStreams(s.addresses.listUsers(hashes)), func(stream *Stream) bool { return stream.IsDeleted })
}

func collectAddresses(graph *topology.Graph, spec api.StreamSpec) addressSet {
	set := addressSet{addresses: &lazyAddresses{graph: graph, spec: spec}}
	visitAddresses(graph, spec, func(placed PlacedURL, site string, parsed *endpoint.Endpoint) {
		set.hashes = append(set.hashes, getAddressHash(site, parsed.Port))
		if parsed.Socket.LocalPort != 0 {
			set.indexed = append(set.indexed, getAddressHash(site, uint16(parsed.Socket.LocalPort)))
		}
		if placed.Direction == endpoint.Input {
			set.indexed = append(set.indexed, inputPortBit|uint64(parsed.Port))
		}
	})
	slices.Sort(set.hashes)
	set.indexed = append(set.indexed, set.hashes...)
	slices.Sort(set.indexed)
	set.indexed = slices.Compact(set.indexed)
	return set
}

// visitAddresses calls visit for each URL of spec that has a port. parsed is valid only during that call.
func visitAddresses(graph *topology.Graph, spec api.StreamSpec, visit func(placed PlacedURL, site string, parsed *endpoint.Endpoint)) {
	var parsed endpoint.Endpoint
	for _, placed := range ListURLs(graph, spec) {
		var err error
		parsed, err = endpoint.Parse(placed.URL, placed.Direction)
		if err == nil && parsed.Port != 0 {
			visit(placed, graph.Site(graph.NodeSite(placed.Gateway)).ID, &parsed)
		}
	}
}

// lazyAddresses parses a stream's URLs again when they are first needed. Few streams
// have a hash in common with another, and the results would be most of the state's memory.
type lazyAddresses struct {
	graph  *topology.Graph
	spec   api.StreamSpec
	once   sync.Once
	values []Address
}

// getAddress takes an index of addressSet.hashes.
func (l *lazyAddresses) getAddress(index int) Address {
	l.once.Do(func() { l.values = parseAddresses(l.graph, l.spec) })
	return l.values[index]
}

// parseAddresses returns the addresses that are parallel to addressSet.hashes.
func parseAddresses(graph *topology.Graph, spec api.StreamSpec) (addresses []Address) {
	visitAddresses(graph, spec, func(placed PlacedURL, site string, parsed *endpoint.Endpoint) {
		placement := &endpoint.Placement{Endpoint: *parsed, Gateway: endpoint.ParseNodeAddress(graph.Node(placed.Gateway).Address)}
		addresses = append(addresses, Address{PlacedURL: placed, Site: site, placement: placement})
	})
	slices.SortStableFunc(addresses, func(a, b Address) int {
		return cmp.Compare(getAddressHash(a.Site, a.placement.Port), getAddressHash(b.Site, b.placement.Port))
	})
	return addresses
}

// Collision is an address of Stream that Other has too.
type Collision struct {
	Stream, Other         *Stream
	Address, OtherAddress Address
}

// appendCollisions ignores the times of the two streams.
func appendCollisions(collisions []Collision, stream, other *Stream) []Collision {
	own, others, first := &stream.addresses, &other.addresses, 0
	for index, hash := range own.hashes {
		for first < len(others.hashes) && others.hashes[first] < hash {
			first++
		}
		for match := first; match < len(others.hashes) && others.hashes[match] == hash; match++ {
			if stream == other && match >= index {
				break
			}
			address, otherAddress := own.addresses.getAddress(index), others.addresses.getAddress(match)
			// Both gateways of a pair may send one stream to one address.
			if (stream != other || address.Gateway == otherAddress.Gateway) && address.collidesWith(otherAddress) {
				collisions = append(collisions, Collision{stream, other, address, otherAddress})
			}
		}
	}
	return collisions
}

// ListCollisions returns the collisions of stream, which s need not have yet, with itself and with each other stream
// at any time. That includes the deleted streams, which still drain through their outputs.
func (s *State) ListCollisions(stream *Stream) []Collision {
	if s.FindStream(stream.ID) != stream {
		stream = new(*stream)
		stream.addresses = collectAddresses(s.graph, stream.Spec)
	}
	collisions := appendCollisions(nil, stream, stream)
	for _, other := range s.findStreams(s.addresses.listUsers(stream.addresses.hashes)) {
		if other.Number != stream.Number {
			collisions = appendCollisions(collisions, stream, other)
		}
	}
	return slices.DeleteFunc(collisions, func(c Collision) bool { return c.Other.IsDeleted && c.OtherAddress.Direction == endpoint.Input })
}

// IsConcurrent reports whether the two streams are on air together at some time after now.
func (c Collision) IsConcurrent(now time.Time) bool {
	hasEnded := func(stream *Stream) bool {
		return stream.IsDeleted || (!stream.Spec.EndAt.IsZero() && !stream.Spec.EndAt.After(now))
	}
	return !hasEnded(c.Stream) && !hasEnded(c.Other) && AreConcurrent(&c.Stream.Spec, &c.Other.Spec)
}

// IsTakeable reports whether the same gateways send both, so that each can cut from one stream to the other.
func (c Collision) IsTakeable() bool {
	return c.Stream != c.Other && c.Address.OutputKey != "" && c.Address.OutputKey == c.OtherAddress.OutputKey
}

// GetTakeRanks returns the ranks of Stream and Other at the address.
func (c Collision) GetTakeRanks() (own, other uint64) {
	return c.Stream.OutputIntervals[c.Address.OutputKey][c.Address.URL].TakeRank, c.Other.OutputIntervals[c.OtherAddress.OutputKey][c.OtherAddress.URL].TakeRank
}

// IsTake reports whether Stream takes the address from Other.
func (c Collision) IsTake() bool { return c.IsTakeable() && cmp.Compare(c.GetTakeRanks()) > 0 }

// Describe names the other stream and the address.
func (c Collision) Describe() string {
	action := "sends to"
	if c.OtherAddress.placement.IsListener() {
		action = "listens on"
	}
	if c.Stream == c.Other {
		return fmt.Sprintf("the stream %s the address of %s at site %s twice", action, c.Address.placement, c.Address.Site)
	}
	return fmt.Sprintf("stream %s already %s the address of %s at site %s", c.Other.ID, action, c.Address.placement, c.Address.Site)
}

// ListNewCollisions returns the concurrent collisions, and those with deleted streams, that
// stream has and the stored version of stream has not. The stored ones are on air, and must not block a change.
func (s *State) ListNewCollisions(now time.Time, stream *Stream) []Collision {
	type identity struct {
		other   uint32
		gateway topology.NodeIndex
		url     string
		key     string
	}
	getIdentity := func(c Collision) identity {
		return identity{c.Other.Number, c.OtherAddress.Gateway, c.OtherAddress.URL, c.Address.OutputKey}
	}
	listRelevant := func(version *Stream) []Collision {
		return slices.DeleteFunc(s.ListCollisions(version), func(c Collision) bool { return !c.Other.IsDeleted && !c.IsConcurrent(now) })
	}
	collisions, isStored := listRelevant(stream), map[identity]bool{}
	if stored := s.FindStream(stream.ID); stored != nil && len(collisions) > 0 {
		for _, c := range listRelevant(stored) {
			isStored[getIdentity(c)] = true
		}
	}
	return slices.DeleteFunc(collisions, func(c Collision) bool { return isStored[getIdentity(c)] })
}

// checkAddresses returns ErrConflict if command, which leads from s to next, gives an address to a second
// stream without a take. Two requests that were decided on the same state can do that together.
func (s *State) checkAddresses(next *State, command *Command) error {
	var decidedAt time.Time
	if len(command.Events) > 0 {
		decidedAt = command.Events[0].Time
	}
	for _, change := range command.Streams {
		stream := next.FindStream(change.ID)
		if stream == nil || change.Definition == nil {
			continue
		}
		for _, c := range s.ListNewCollisions(decidedAt, stream) {
			if !c.Other.IsDeleted && !c.IsTake() {
				return fmt.Errorf("stream %s: %w: %s", stream.ID, ErrConflict, c.Describe())
			}
		}
		if len(stream.OutputIntervals) == 0 {
			continue
		}
		for _, c := range next.ListCollisions(stream) {
			if own, other := c.GetTakeRanks(); own > 0 && own == other && c.IsTakeable() && c.IsConcurrent(decidedAt) {
				return fmt.Errorf("stream %s: %w: stream %s has taken the same output", stream.ID, ErrConflict, c.Other.ID)
			}
		}
	}
	return nil
}

// ListSharedOutputs returns a collision for each started stream that sends to an address together with
// another one. Only earlier releases admitted that.
func (s *State) ListSharedOutputs(now time.Time) (shared []Collision) {
	streamsByHash, isListed := map[uint64][]*Stream{}, map[*Stream]bool{}
	for _, stream := range s.findStreams(s.addresses.listSharingUsers()) {
		if stream.Phase != PhaseStarted {
			continue
		}
		var collisions []Collision
		isCompared := map[*Stream]bool{stream: true}
		for _, hash := range stream.addresses.hashes {
			for _, other := range streamsByHash[hash] {
				if !isCompared[other] {
					isCompared[other], collisions = true, appendCollisions(appendCollisions(collisions, other, stream), stream, other)
				}
			}
			streamsByHash[hash] = append(streamsByHash[hash], stream)
		}
		for _, c := range collisions {
			if own, other := c.GetTakeRanks(); !isListed[c.Stream] && c.IsConcurrent(now) && (own == other || !c.IsTakeable()) {
				isListed[c.Stream], shared = true, append(shared, c)
			}
		}
	}
	return shared
}
