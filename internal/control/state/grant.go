package state

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/grant"
)

// maxCachedGrantCount covers the generations of a stream in the states from which tables are built at one time.
const maxCachedGrantCount = 4

// grantCache lets all the entries of a generation share one signature, which the first table that needs it computes.
type grantCache struct {
	mutex   sync.Mutex
	entries []signedClaims
}

type signedClaims struct {
	claims    grant.Claims
	signature []byte
}

func (c *grantCache) getSignature(claims grant.Claims, key ed25519.PrivateKey) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.entries {
		if c.entries[index].claims == claims {
			return c.entries[index].signature
		}
	}
	if len(c.entries) == maxCachedGrantCount {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	signature := claims.Sign(key)
	c.entries = append(c.entries, signedClaims{claims, signature})
	return signature
}

func (s *State) applyGrantKey(command *Command) error {
	if command.GrantKey == nil {
		return nil
	}
	s.metadata.GrantKey = command.GrantKey
	s.editStreams(func(stream *Stream) { stream.TableRevision++ })
	return s.checkGrantKey()
}

func (s *State) checkGrantKey() error {
	if size := len(s.metadata.GrantKey); size != 0 && size != ed25519.PrivateKeySize {
		return fmt.Errorf("grant_key has %d bytes, expected %d", size, ed25519.PrivateKeySize)
	}
	return nil
}

// getPublicGrantKey returns nil below cluster version 4.
func (s *State) getPublicGrantKey() ed25519.PublicKey {
	if len(s.metadata.GrantKey) == 0 {
		return nil
	}
	return ed25519.PublicKey(s.metadata.GrantKey[ed25519.SeedSize:])
}

// addGrant gives a complete entry the grant for its newest generation.
func (s *State) addGrant(entry *nodeapi.Stream, stream *Stream) {
	publicKey := s.getPublicGrantKey()
	if publicKey == nil {
		return
	}
	for _, routes := range [...][]nodeapi.Route{entry.Routes, entry.ContributionRoutes} {
		for index := range routes {
			if route := &routes[index]; route.Generation > entry.Grant.Generation {
				entry.Grant = nodeapi.Grant{Generation: route.Generation, ReservedBps: route.ReservedBps}
			}
		}
	}
	claims := grant.FromEntry(entry, grant.GetKeyID(publicKey)).Claims
	entry.Grant.Signature = stream.grants.getSignature(claims, s.metadata.GrantKey)
}
