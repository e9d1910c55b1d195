package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	backupURL = "udp://127.0.0.1:5002"
	siteURL   = "udp://127.0.0.1:6002"

	packetSize     = 1328
	packetInterval = 4 * time.Millisecond
	encoderBps     = packetSize * 8 * int64(time.Second/packetInterval)
	// firstSequence makes the RTP sequence number wrap 2 s after the encoders start.
	firstSequence  = 1<<16 - 500
	networkLatency = 500 * time.Millisecond
)

// backupLocation tells where a network has its backup input.
type backupLocation string

const (
	atSameGateway backupLocation = "same gateway"
	atPartner     backupLocation = "partner"
	atOtherSite   backupLocation = "other site"
)

// network runs one stream in virtual time, from the source gateways s and t to the pair a and b.
// The primary tree is the upper row with t and b. For atOtherSite, relay r5 is between s and t.
//
//	s - r1 - r3 - a
//	|   |    |    |
//	t - r2 - r4 - b
type network struct {
	t      *testing.T
	now    monotime.Time
	random *rand.ChaCha8
	nodes  []*networkNode
	arcs   map[[2]string]*wan.Link

	encoders    [2]encoder
	packetCount int
	// decoders holds what has been sent to siteURL, and to each "gateway URL".
	decoders map[string]*memoryEndpoint
	// outputKeys is keyed by gateway id.
	outputKeys map[string]outputKey
	// hasQueueingOutput makes a gateway open siteURL as a queueingOutput.
	hasQueueingOutput bool
}

// encoder sends packets that hold their index and its own ssrc.
type encoder struct {
	gatewayID, url string
	ssrc           uint32
	lagCount       int
	isStopped      bool
	dropsPacket    func(index int) bool
	// replacePacket, if set, returns the messages to send in place of packet.
	replacePacket func(index int, packet []byte) [][]byte
}

type networkNode struct {
	network    *network
	id         string
	table      nodeapi.Update
	engine     *forwarding.Engine
	gateway    *Gateway
	inputs     memoryDriver
	checkpoint pipeline.Checkpoint
	selections []pipeline.SpentSelection
	term       uint32
	isStopped  bool
	// datagram is what the engine is writing for arc.
	datagram []byte
	arc      *wan.Link
}

func newNetwork(t *testing.T, mode api.SourceMode, location backupLocation) *network {
	n := &network{
		t: t, now: monotime.Time(time.Hour), random: rand.NewChaCha8([32]byte{}), arcs: map[[2]string]*wan.Link{}, decoders: map[string]*memoryEndpoint{},
		outputKeys: map[string]outputKey{},
		encoders:   [2]encoder{{gatewayID: "s", url: inputURL, ssrc: 1}, {gatewayID: "t", url: backupURL, ssrc: 1}},
	}
	for _, id := range strings.Fields("s t r1 r2 r3 r4 r5 a b") {
		entry := nodeapi.Stream{Number: 1, ID: "match", RateBps: encoderBps, Burst: time.Second, MTU: 1500, Routes: []nodeapi.Route{newRoute(1)}}
		n.nodes = append(n.nodes, &networkNode{network: n, id: id, table: nodeapi.Update{Snapshot: true, Streams: []nodeapi.Stream{entry}}})
	}
	n.addLinks(time.Millisecond, "s:r1 t:r2 a:r3 b:r4")
	n.addLinks(5*time.Millisecond, "r1:r2 r3:r4 r1:r3 r2:r4")
	n.addLinks(0, "a:b")
	for _, node := range []struct {
		id, primary, backup string
		hops                int
	}{{"r1", "s", "r2", 2}, {"r2", "", "t", 0}, {"r3", "r1", "r4", 3}, {"r4", "", "r2", 0}, {"a", "r3", "b", 4}, {"b", "a", "r4", 3}} {
		n.setParents(node.id, node.primary, node.backup, node.hops)
	}
	for _, id := range []string{"a", "b"} {
		n.getEntry(id).Output = &nodeapi.Output{Mode: api.ModeReliable, URLs: []string{timedURL, directURL}, SiteURLs: []string{siteURL}, Latency: networkLatency}
	}
	n.addPartnerPath(0, "a", "b")
	n.addPartnerPath(7*time.Millisecond, "a", "r3", "r4", "b")
	n.addSources(mode, location)
	for _, node := range n.nodes {
		node.start()
	}
	n.stopEncoders(true)
	n.advance(3 * time.Second)
	n.stopEncoders(false)
	n.packetCount = 0
	return n
}

func newRoute(generation uint32) nodeapi.Route {
	return nodeapi.Route{Generation: generation, ReservedBps: plan.ComputeReservedBps(encoderBps)}
}

func (n *network) addSources(mode api.SourceMode, location backupLocation) {
	path := []string{"s", "t"}
	if location == atOtherSite {
		path = []string{"s", "r5", "t"}
	}
	delay := time.Duration(len(path)-2) * 4 * time.Millisecond
	for index, id := range path[1:] {
		n.addLinks(delay, id+":"+path[index])
		n.setParents(id, path[index], "", 0)
	}
	if location == atSameGateway {
		n.encoders[1].gatewayID = "s"
	} else {
		n.addReturnPath(mode, path)
		n.addPartnerPath(2*delay, path...)
		n.addPartnerPath(7*time.Millisecond, "s", "r1", "r2", "t")
	}
	if mode == api.SourceModeSwitch {
		n.encoders[1].ssrc = 2
	}
	source, backup := n.getEntry("s"), n.getEntry(n.encoders[1].gatewayID)
	source.Input, source.Selection = &nodeapi.Input{URL: inputURL}, &nodeapi.SourceSelection{Mode: mode}
	backup.BackupInput, backup.Selection = &nodeapi.Input{URL: backupURL}, source.Selection
}

// addReturnPath lets the stream flow from t to s.
func (n *network) addReturnPath(mode api.SourceMode, path []string) {
	for index, id := range path {
		entry, route := n.getEntry(id), newRoute(2)
		if route.PrimaryChildren = path[max(index-1, 0):index]; id != "t" {
			route.PrimaryParent = path[index+1]
		}
		if mode == api.SourceModeMerge {
			entry.ContributionRoutes = []nodeapi.Route{route}
		}
		if len(path) > 2 {
			entry.Routes = append(entry.Routes, route)
		}
	}
	if len(path) == 2 {
		n.setParents("s", "t", "r1", 3)
	}
}

func (n *network) findIndex(id string) int {
	return slices.IndexFunc(n.nodes, func(node *networkNode) bool { return node.id == id })
}

func (n *network) getNode(id string) *networkNode     { return n.nodes[n.findIndex(id)] }
func (n *network) getEntry(id string) *nodeapi.Stream { return &n.getNode(id).table.Streams[0] }

func (n *network) getAddress(id string) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(1+n.findIndex(id)))
}

func (n *network) addLinks(delay time.Duration, linkIDs string) {
	for _, linkID := range strings.Fields(linkIDs) {
		a, b, _ := strings.Cut(linkID, ":")
		for _, ends := range [][2]string{{a, b}, {b, a}} {
			entry, table := nodeapi.Link{Peer: ends[1], Address: n.getAddress(ends[1]).String(), CapacityBps: 1e8, Delay: delay, MTU: 1500}, &n.getNode(ends[0]).table
			table.Links, n.arcs[ends] = append(table.Links, entry), wan.NewLink(entry, 1)
		}
	}
}

func (n *network) setParents(id, primary, backup string, hops int) {
	route := &n.getEntry(id).Routes[0]
	route.PrimaryParent, route.BackupParent, route.DetourHops = primary, backup, hops
	if primary != "" {
		parent := &n.getEntry(primary).Routes[0]
		parent.PrimaryChildren = append(parent.PrimaryChildren, id)
	}
	if backup != "" {
		parent := &n.getEntry(backup).Routes[0]
		parent.BackupChildren = append(parent.BackupChildren, id)
	}
}

func (n *network) addPartnerPath(delay time.Duration, ids ...string) {
	for range 2 {
		entry := n.getEntry(ids[0])
		if entry.Partner == nil {
			entry.Partner = &nodeapi.Partner{ID: ids[len(ids)-1]}
		}
		entry.Partner.Paths = append(entry.Partner.Paths, nodeapi.PartnerPath{Via: slices.Clone(ids[1 : len(ids)-1]), Delay: delay})
		slices.Reverse(ids)
	}
}

// setCut cuts or heals the links from id to peerIDs, or else all its links.
func (n *network) setCut(isCut bool, id string, peerIDs ...string) {
	for _, entry := range n.getNode(id).table.Links {
		if len(peerIDs) == 0 || slices.Contains(peerIDs, entry.Peer) {
			n.arcs[[2]string{id, entry.Peer}].SetConditions(wan.Conditions{Cut: isCut})
			n.arcs[[2]string{entry.Peer, id}].SetConditions(wan.Conditions{Cut: isCut})
		}
	}
}

func (n *network) stopEncoders(isStopped bool) {
	n.encoders[0].isStopped, n.encoders[1].isStopped = isStopped, isStopped
}

func (n *network) advance(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; n.now = n.now.Add(tick) {
		if n.now%monotime.Time(packetInterval) == 0 {
			for _, sender := range n.encoders {
				n.sendPacket(sender, n.packetCount-sender.lagCount)
			}
			n.packetCount++
		}
		for _, node := range n.nodes {
			node.step()
		}
	}
}

func (n *network) sendPacket(sender encoder, index int) {
	input := n.getNode(sender.gatewayID).inputs[sender.url]
	if input == nil || sender.isStopped || index < 0 || (sender.dropsPacket != nil && sender.dropsPacket(index)) {
		return
	}
	packet := binary.BigEndian.AppendUint16([]byte{0x80, 33}, uint16(firstSequence+index))
	packet = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(packet, uint32(index)), sender.ssrc)
	messages := [][]byte{append(packet, bytes.Repeat([]byte{byte(index)}, packetSize-len(packet))...)}
	if sender.replacePacket != nil {
		messages = sender.replacePacket(index, messages[0])
	}
	input.messages = append(input.messages, messages...)
	input.wakeIfReadable()
}

// finish stops the encoders, lets the buffers drain, and returns the number of packets sent.
func (n *network) finish() int {
	packetCount := n.packetCount
	n.stopEncoders(true)
	n.advance(2 * networkLatency)
	return packetCount
}

// readClock gives each node its own origin.
func (n *networkNode) readClock() monotime.Time {
	return n.network.now.Add(time.Duration(n.network.findIndex(n.id)) * 7 * time.Minute)
}

func (n *networkNode) start() {
	key := sha256.Sum256([]byte(n.id))
	identity := link.Identity{GetKey: func() ([]byte, []byte) { return key[:], nil }, VerifyPeer: func(string, []byte, []byte) error { return nil }}
	n.engine = forwarding.New(forwarding.Config{NodeID: n.id, Identity: identity, Random: n.network.random})
	n.gateway = New(n.engine, pipeline.Options{
		Drivers:    map[string]driver.Driver{endpoint.SchemeUDP: n, endpoint.SchemeProbe: n},
		Checkpoint: n.checkpoint, SaveCheckpoint: func(saved pipeline.Checkpoint) { n.checkpoint = saved },
		SpentSelections: n.selections, SaveSpentSelections: func(saved []pipeline.SpentSelection) { n.selections = saved },
		PreviousTerm: n.term, SaveTerm: func(saved uint32) { n.term = saved },
	})
	n.inputs, n.isStopped = memoryDriver{}, false
	n.applyTable()
}

func (n *networkNode) applyTable() {
	n.engine.Apply(n.readClock(), &n.table)
	n.gateway.Apply(n.readClock(), &n.table)
}

func (n *networkNode) step() {
	if n.isStopped {
		return
	}
	now := n.readClock()
	for _, entry := range n.table.Links {
		arc := n.network.arcs[[2]string{entry.Peer, n.id}]
		for datagram, ok := arc.Dequeue(n.network.now); ok; datagram, ok = arc.Dequeue(n.network.now) {
			n.engine.Receive(now, link.Path{Remote: n.network.getAddress(entry.Peer)}, datagram)
		}
	}
	n.gateway.Step(now)
	n.engine.Step(now, n)
	n.flushDatagram()
}

func (n *networkNode) Allocate(_ forwarding.PeerIndex, path link.Path, size int) []byte {
	n.flushDatagram()
	n.datagram, n.arc = make([]byte, size), n.network.arcs[[2]string{n.id, n.network.nodes[path.Remote.Port()-1].id}]
	return n.datagram
}

func (n *networkNode) flushDatagram() {
	if n.datagram != nil {
		n.arc.Enqueue(n.network.now, n.datagram)
		n.datagram = nil
	}
}

func (n *networkNode) OpenInput(now monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Input, error) {
	return n.inputs.OpenInput(now, stream, address)
}

func (n *networkNode) OpenOutput(_ monotime.Time, _ *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	name := address.String()
	if name != siteURL {
		name = n.id + " " + name
	}
	if n.network.decoders[name] == nil {
		n.network.decoders[name] = &memoryEndpoint{}
	}
	output := networkOutput{memoryOutput{n.network.decoders[name]}, n.network}
	if name == siteURL && n.network.hasQueueingOutput {
		return &queueingOutput{networkOutput: output}, nil
	}
	return markIfUDP(output, address), nil
}

// networkOutput records the network's time, because two gateways may write to one decoder.
type networkOutput struct {
	memoryOutput
	network *network
}

func (o networkOutput) Write(_ monotime.Time, message []byte) {
	o.memoryOutput.Write(o.network.now, message)
}

func (n *networkNode) measure() (measurements nodeapi.Measurements) {
	n.gateway.Measure(n.readClock(), &measurements)
	return measurements
}

// reception summarizes what a decoder got. Packets around a change of the encoder count as neither lost nor repeated.
type reception struct {
	// ssrcs has a digit for each run of packets from one encoder.
	ssrcs                  string
	lostCount, repeatCount int
}

func getPacketIndex(packet []byte) int { return int(binary.BigEndian.Uint32(packet[4:])) }

func (n *network) summarizeReception(decoder string, packetCount int) (result reception) {
	next, previousSSRC := 0, byte(0)
	for _, packet := range n.decoders[decoder].messages {
		index, ssrc := getPacketIndex(packet), packet[11]
		if ssrc != previousSSRC {
			result.ssrcs += string('0' + ssrc)
		}
		if previousSSRC == 0 || ssrc == previousSSRC {
			result.lostCount, result.repeatCount = result.lostCount+max(index-next, 0), result.repeatCount+max(next-index, 0)
		}
		next, previousSSRC = index+1, ssrc
	}
	result.lostCount += packetCount - next
	return result
}

// expectReception allows up to expected.repeatCount repeated packets.
func (n *network) expectReception(decoder string, packetCount int, expected reception, maxGap time.Duration) {
	n.t.Helper()
	got, gap := n.summarizeReception(decoder, packetCount), n.decoders[decoder].computeMaxGap()
	n.t.Logf("%s: %+v, gap %v", decoder, got, gap)
	if got.ssrcs != expected.ssrcs || got.lostCount != expected.lostCount || got.repeatCount > expected.repeatCount || gap > maxGap {
		n.t.Errorf("%s got %+v with a gap of %v, expected %+v and at most %v", decoder, got, gap, expected, maxGap)
	}
}

func (n *network) expectEvents(gatewayID string, expected ...driver.Event) {
	n.t.Helper()
	if events := n.decoders[gatewayID+" "+directURL].events; !slices.Equal(events, expected) {
		n.t.Errorf("%s has events %v, expected %v", gatewayID, events, expected)
	}
}

// listSenderIDs joins the ids of the gateways that report url as an output which is not on standby.
func (n *network) listSenderIDs(url string) (ids string) {
	for _, id := range []string{"a", "b"} {
		for _, status := range n.getNode(id).measure().Receivers[1].Outputs {
			if status.URL == url && !status.IsStandby {
				ids += id
			}
		}
	}
	return ids
}

// These are the limits of the packages input and output that the tests expect.
const (
	drainTimeout    = 2 * time.Second
	highestMaxSkew  = api.HighestMaxSkewMs * time.Millisecond
	maxProgressSkew = plan.MaxGap / 2
	maxRepeatTime   = 20 * time.Millisecond
	moveTimeout     = 2 * time.Second
)
