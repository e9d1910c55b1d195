package proxy

import (
	"sync"
	"time"
)

const (
	// gosrt sends a packet whose sequence number is 1 modulo probePairPeriod together with the previous one.
	probePairPeriod = 16
	// libraryTickInterval is the time between two transmissions of gosrt.
	libraryTickInterval = 10 * time.Millisecond
)

// separateProbePair must precede each write. The second packet of a pair inherits the age of the first, so after
// a pause gosrt would count it as dropped and never retransmit it. It has no option to disable the pairs.
func (c *Conn) separateProbePair() {
	switch c.nextSequence % probePairPeriod {
	case 0:
		c.probeStartedAt = time.Now()
	case 1:
		if time.Since(c.probeStartedAt) <= libraryTickInterval {
			return
		}
		nowMs := c.GetStatistics().MsTimeStamp
		lock := getLibraryField[sync.RWMutex](c.library, "snd", "lock")
		lock.Lock()
		defer lock.Unlock()
		*getLibraryField[uint64](c.library, "snd", "probeTime") = nowMs * 1000
	}
}
