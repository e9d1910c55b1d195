// Package proxy stands between gosrt and its peers. gosrt implements SRT, but opens its
// own sockets and has no hook for their datagrams. So the handshake passes through a socket
// on the loopback interface, and later packets through the connection's unexported fields;
// see attachLibrary. The proxy is the only code that corrects the library:
//
//   - gosrt refuses a peer that has turned off too-late packet drop, periodic loss
//     reports or timed delivery. These only change the peer's own side, so the proxy
//     sets their flags in the peer's handshake.
//   - gosrt sends drop requests to a peer without too-late packet drop, after which
//     libsrt 1.5.1 handles no further datagram. The proxy withholds them; see Conn.CanStall.
//   - A gosrt caller sends each handshake request once. The proxy repeats it.
//   - A gosrt listener rejects some callers without telling the application. The
//     proxy reports each of them with its cause.
//   - On a peer's shutdown or an ICMP error, gosrt discards the packets that still
//     wait for their latency. The proxy withholds both; see Conn.HasPeerLeft.
//   - gosrt sends a message above the negotiated segment size as several messages.
//     The proxy marks those packets as the parts of one; see fragmentTable.
//   - gosrt changes to a key that the peer has not confirmed. The proxy repeats the
//     announcement, and delays the packets that need that key; see keyRefresh.
//   - gosrt adds a delay of the first data packet to the latency. The proxy corrects
//     its clock; see peerClock.
//   - gosrt drops acknowledged packets after a stall; see Conn.EnlargeReadQueue.
//
// journal/gateway-srt.md and journal/srt-output-cost.md have the alternatives.
package proxy
