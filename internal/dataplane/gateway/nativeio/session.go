package nativeio

import (
	"context"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/pki"
)

// session is one client's use of a grant.
type session struct {
	grant  pki.Grant
	cancel context.CancelCauseFunc
}

// sessionSet holds the open sessions, so that a revocation can end them. The zero value allows every grant.
type sessionSet struct {
	mutex     sync.Mutex
	authorize func(pki.Grant) error
	sessions  map[*session]struct{}
}

// SetAuthorizer closes each connection whose grant authorize refuses, and applies it
// to later ones. The client gets the text of the error. Call it again whenever the results
// of authorize may have changed. It does not block, and is safe for concurrent use.
func (d *Driver) SetAuthorizer(authorize func(pki.Grant) error) {
	set := &d.sessions
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.authorize = authorize
	for open := range set.sessions {
		if err := authorize(open.grant); err != nil {
			open.cancel(err)
		}
	}
}

// add registers a session, unless its grant is refused.
func (s *sessionSet) add(added *session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.authorize != nil {
		if err := s.authorize(added.grant); err != nil {
			return err
		}
	}
	if s.sessions == nil {
		s.sessions = map[*session]struct{}{}
	}
	s.sessions[added] = struct{}{}
	return nil
}

func (s *sessionSet) remove(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, removed)
}
