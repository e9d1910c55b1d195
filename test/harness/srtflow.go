package harness

import (
	"context"
	"sync"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func newSRTConfig() srt.Config {
	config := srt.DefaultConfig()
	// PeerIdleTimeout must exceed the second between two keepalives, or an idle connection ends.
	config.ConnectionTimeout, config.PeerIdleTimeout = 250*time.Millisecond, 1200*time.Millisecond
	return config
}

// ListenSRT adds an SRT listener that reads from every caller, and returns the URL with which a gateway calls it.
func (d *RTPDecoder) ListenSRT(t testing.TB) string {
	address := FindFreeUDPAddress(t)
	listener := must.Get(srt.Listen("srt", address, newSRTConfig()))
	startGoroutine(t, func(ctx context.Context) {
		var readers sync.WaitGroup
		defer readers.Wait()
		context.AfterFunc(ctx, listener.Close)
		for request, err := listener.Accept2(); err == nil; request, err = listener.Accept2() {
			if connection, err := request.Accept(); err == nil {
				readers.Go(func() { d.readPackets(ctx, connection) })
			}
		}
	})
	return "srt://" + address
}

// CallSRT adds an SRT caller that reconnects, and returns the URL on which a gateway listens for it.
func (d *RTPDecoder) CallSRT(t testing.TB) string {
	address := FindFreeUDPAddress(t)
	startGoroutine(t, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(readInterval) {
			if connection, err := srt.DialWithContext(ctx, "srt", address, newSRTConfig()); err == nil {
				d.readPackets(ctx, connection)
			}
		}
	})
	return "srt://" + address + "?mode=listener"
}
