package lease

import (
	"bytes"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A path stays in use for lingerTime after the table has dropped it, because the partner's table may change later.
const lingerTime = 5 * time.Second

type path struct {
	firstHopID         string
	outgoing, incoming []byte
	delay              time.Duration
	// isDirect is set for the link of a pair.
	isDirect  bool
	expiresAt monotime.Time
}

// pathSet holds the paths to one partner.
type pathSet struct {
	entries            []path
	minDelay, maxDelay time.Duration
}

// scheduleExpiry makes each path expire that addPath does not name again.
func (s *pathSet) scheduleExpiry(now monotime.Time) {
	for index := range s.entries {
		s.entries[index].expiresAt = min(s.entries[index].expiresAt, now.Add(lingerTime))
	}
}

func (s *pathSet) addPath(nodeID, partnerID string, entry nodeapi.PartnerPath) {
	ids := slices.Concat([]string{nodeID}, entry.Via, []string{partnerID})
	added := path{firstHopID: ids[1], outgoing: wire.FormatPath(ids), delay: entry.Delay, isDirect: len(entry.Via) == 0, expiresAt: monotime.Never}
	slices.Reverse(ids)
	added.incoming = wire.FormatPath(ids)
	if existing := s.findPath(added.incoming); existing != nil {
		*existing = added
	} else {
		s.entries = append(s.entries, added)
	}
}

func (s *pathSet) findPath(incoming []byte) *path {
	if index := slices.IndexFunc(s.entries, func(p path) bool { return bytes.Equal(p.incoming, incoming) }); index >= 0 {
		return &s.entries[index]
	}
	return nil
}

// removeExpired also updates minDelay and maxDelay.
func (s *pathSet) removeExpired(now monotime.Time) {
	s.entries = slices.DeleteFunc(s.entries, func(p path) bool { return now >= p.expiresAt })
	for index, entry := range s.entries {
		if index == 0 {
			s.minDelay, s.maxDelay = entry.delay, entry.delay
		}
		s.minDelay, s.maxDelay = min(s.minDelay, entry.delay), max(s.maxDelay, entry.delay)
	}
}
