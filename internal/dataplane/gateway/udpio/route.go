package udpio

import (
	"errors"
	"net"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// routeMonitor tells a lost route from other causes of a failed send, such as a full socket buffer.
type routeMonitor struct {
	isLost bool
	// dropCount is the output's at the latest probe.
	dropCount   uint64
	nextProbeAt monotime.Time
}

func (o *output) checkRoute(now monotime.Time) {
	if dropCount := o.countDrops(); (o.route.isLost || dropCount != o.route.dropCount) && now >= o.route.nextProbeAt {
		o.route = routeMonitor{isLost: o.probeRoute() != nil, dropCount: dropCount, nextProbeAt: now.Add(reopenInterval)}
		if !o.route.isLost && o.socketErr != nil { // A standby has no message that would reopen its socket.
			o.socketErr = o.openSocket()
		}
	}
}

// probeRoute connects a socket with the output's options, which looks the route up and sends nothing.
func (o *output) probeRoute() error {
	address := o.address
	address.Socket.LocalPort = 0
	connection, err := openSendingSocket(o.remote.Addr(), address)
	if err != nil {
		return err
	}
	defer connection.Close()
	destination, zoneErr := convertZoneToIndex(o.remote)
	socket, err := connection.SyscallConn()
	if err := errors.Join(zoneErr, err); err != nil {
		return err
	}
	zoneIndex, _ := strconv.Atoi(destination.Addr().Zone()) // It is 0 without a zone.
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.Connect(int(descriptor), newGroupAddress(destination, &net.Interface{Index: zoneIndex}))
	})
	return errors.Join(controlErr, err)
}
