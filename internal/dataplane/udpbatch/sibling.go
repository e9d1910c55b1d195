package udpbatch

import "golang.org/x/sys/unix"

func (c *socketConn) OpenSibling(reader *Reader, options Options, steering []unix.SockFilter) (Conn, error) {
	// The kernel numbers a port's sockets in the order of their binds.
	_ = c.overflow.close() // Its datagrams stay in their queues.
	c.overflow.socket = nil
	c.overflow.steering = steering

	opened, err := c.openSibling(options, steering)
	if err != nil {
		return nil, err
	}
	opened.overflow.steering = steering
	return &socketConn{Socket: opened, reader: reader}, nil
}
