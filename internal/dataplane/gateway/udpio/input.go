package udpio

import (
	"net/netip"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpsocket"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxPollDatagramCount bounds the time that a flood on one input takes from the event loop.
const maxPollDatagramCount = 1024

// input implements driver.AsyncInput and driver.AdoptingInput.
type input struct {
	reader              *udpbatch.Reader
	socket              *udpbatch.Socket
	stream              *driver.StreamInfo
	address             endpoint.Endpoint
	requestedBufferSize int
	sizes               datagramSizeMeter
	selector            senderSelector
	poller              driver.Poller // nil until SetPoller
	// nextSources, if set, replaces the filter of address at the first datagram that arrives from switchAt on.
	nextSources *endpoint.SourceFilter
	switchAt    monotime.Time

	local netip.AddrPort
	// earlierDropCount counts the drops of replaced sockets.
	earlierDropCount uint64
	watcher          *interfaceWatcher
	// binding is nil unless the socket depends on an interface.
	binding     *binding
	nextCheckAt monotime.Time
	reopenErr   error
}

// openSocket replaces the input's socket. After an error the socket is closed, and yields no datagram.
func (i *input) openSocket() error {
	i.Close()
	interfaceIndex, err := i.bindInterface()
	if err != nil {
		return err
	}
	connection, err := openReceivingSocket(i.local, i.address, interfaceIndex)
	if err != nil {
		return err
	}
	i.requestedBufferSize = i.computeBufferSize()
	socket, err := udpbatch.NewSocket(connection, udpbatch.Options{
		ReceiveBufferSize: i.requestedBufferSize, Timestamps: true, DisableOffload: !i.address.UsesOffload,
	})
	if err != nil {
		return err
	}
	if i.socket != nil {
		i.earlierDropCount += i.socket.Counters().OverflowCount
	}
	if i.socket = socket; i.poller == nil {
		return nil
	}
	return i.poller.AddSocket(socket.Descriptor())
}

// bindInterface returns the index of the interface for the next socket, or 0 if it depends on none.
func (i *input) bindInterface() (index int, err error) {
	if !dependsOnInterface(i.local.Addr()) {
		return 0, nil
	}
	selector := newInterfaceSelector(i.local.Addr(), i.address.Socket)
	if index, err = selector.findIndex(); err != nil {
		return 0, err
	}
	i.binding = &binding{selector: selector, index: index}
	return index, i.watcher.addBinding(i.binding)
}

func (i *input) SetPoller(poller driver.Poller) error {
	i.poller = poller
	return udpsocket.NameHostLimit(poller.AddSocket(i.socket.Descriptor()))
}

func (i *input) CanAdopt(address endpoint.Endpoint) bool {
	if !i.local.Addr().IsMulticast() { // A group is joined for each allowed source.
		address.BufferSize, address.Sources = i.address.BufferSize, i.address.Sources
	}
	return address.Equal(i.address)
}

func (i *input) Adopt(address endpoint.Endpoint) {
	i.address = address
	i.requestedBufferSize = 0
	i.setSources(address.Sources)
}

func (i *input) SwitchSources(sources endpoint.SourceFilter, at monotime.Time) {
	i.nextSources = &sources
	i.switchAt = at
}

func (i *input) setSources(sources endpoint.SourceFilter) {
	i.address.Sources = sources
	i.nextSources = nil
	if !sources.Allows(i.selector.latest.sender.Addr()) {
		i.selector = senderSelector{rejectedCount: i.selector.rejectedCount, maxHeldSize: i.selector.maxHeldSize}
	}
}

// reopenIfStale joins the group again when its interface has changed. It leaves a socket
// that still receives. It returns the time of its next check.
func (i *input) reopenIfStale(now monotime.Time) monotime.Time {
	if i.binding == nil {
		return monotime.Never
	}
	if i.nextCheckAt = max(i.nextCheckAt, i.selector.latest.arrival.Add(reopenInterval)); now < i.nextCheckAt {
		return i.nextCheckAt
	}
	i.nextCheckAt = now.Add(reopenInterval)
	if i.binding.isStale.Load() || i.reopenErr != nil {
		i.reopenErr = udpsocket.NameHostLimit(i.openSocket())
	}
	return i.nextCheckAt
}

func (i *input) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	defer i.growBuffer()
	i.selector.maxHeldSize = max(i.address.BufferSize, i.computePayloadLimit())
	for datagramCount := 0; datagramCount < maxPollDatagramCount; {
		batch := i.reader.Read(i.socket)
		for index := range batch {
			datagramCount += max(i.receive(&batch[index], ingress), 1)
		}
		if len(batch) < udpbatch.ReadBatchSize {
			// The sender's deadline is compared with now only on a drained socket.
			return min(i.reopenIfStale(now), i.selector.switchIfSilent(now, ingress))
		}
	}
	return now
}

func (i *input) receive(message *udpbatch.Message, ingress driver.Ingress) (datagramCount int) {
	if message.FollowsDrop {
		ingress.ReportLoss()
	}
	if len(message.Data) == 0 {
		i.selector.rejectedCount++ // A message has at least one byte.
	}
	if i.nextSources != nil && message.ArrivedAt >= i.switchAt {
		i.setSources(*i.nextSources)
	}
	isAllowed := i.address.Sources.Allows(message.Source.Addr())
	for datagram := range message.Datagrams() {
		datagramCount++
		// An IPv6 datagram can be 20 bytes above the limit.
		if isAllowed && len(datagram) <= api.MaxMessageSize {
			i.sizes.recordDatagram(len(datagram))
			i.selector.receive(origin{sender: message.Source, arrival: message.ArrivedAt}, datagram, ingress)
		} else {
			i.selector.rejectedCount++
		}
	}
	return datagramCount
}

func (i *input) FillStatus(status *api.InputStatus) {
	if sender := i.selector.latest.sender; sender.IsValid() {
		status.Sender = sender.String()
	}
	if i.reopenErr != nil {
		status.Error = i.reopenErr.Error()
	}
	status.RejectedCount = i.selector.rejectedCount
	status.SocketDropCount = i.earlierDropCount + i.socket.Counters().OverflowCount
	if warning := i.checkBuffer(); warning != "" {
		status.Warning = warning
	}
	status.SocketBufferBytes = i.socket.ReceiveBufferSize()
}

// Close may be called repeatedly.
func (i *input) Close() {
	i.watcher.removeBinding(i.binding)
	if i.socket != nil {
		_ = i.socket.Close()
	}
}
