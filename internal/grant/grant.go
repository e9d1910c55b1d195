// Package grant signs and verifies the permission to receive a stream outside its plan.
//
// The managers share one Ed25519 key, whose signatures are deterministic. So a node recognizes
// the grant of its own table by comparison, whichever manager has issued it. See journal/signed-grants.md.
package grant

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// Size is that of an encoded Grant.
const Size = 58 + ed25519.SignatureSize

// purpose starts the signed text.
const purpose = "treecast-grant/1 "

// Claims is what a manager states about one generation of a stream.
type Claims struct {
	KeyID              uint32
	Stream, Generation uint32
	// End is the result of ConvertEnd.
	End                  int64
	RateBps, ReservedBps int64
	Priority             int32
	Burst, BacklogAge    time.Duration
	MTU                  uint16
}

// Grant is signed Claims. It is a secret, because a relay serves any neighbouring relay that presents it.
type Grant struct {
	Claims
	Signature [ed25519.SignatureSize]byte
}

// GenerateKey returns a random key.
func GenerateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	must.Get(rand.Read(seed))
	return ed25519.NewKeyFromSeed(seed)
}

// GetKeyID returns the Claims.KeyID of key, which is never zero.
func GetKeyID(key ed25519.PublicKey) uint32 { return binary.BigEndian.Uint32(key) | 1 }

// ConvertEnd returns endAt in Unix milliseconds, or the highest value for a stream without an end.
func ConvertEnd(endAt time.Time) int64 {
	if endAt.IsZero() {
		return math.MaxInt64
	}
	return endAt.UnixMilli()
}

// FromEntry returns the grant in a table's entry, without verifying it.
func FromEntry(entry *nodeapi.Stream, keyID uint32) Grant {
	result := Grant{Claims: Claims{
		KeyID: keyID, Stream: entry.Number, Generation: entry.Grant.Generation, End: ConvertEnd(entry.EndAt),
		RateBps: entry.RateBps, ReservedBps: entry.Grant.ReservedBps, Priority: int32(entry.Priority),
		Burst: entry.Burst, BacklogAge: entry.BacklogAge, MTU: uint16(entry.MTU),
	}}
	copy(result.Signature[:], entry.Grant.Signature)
	return result
}

// Sign returns the signature of c.
func (c Claims) Sign(key ed25519.PrivateKey) []byte { return ed25519.Sign(key, c.formatSignedText()) }

// Equal takes the same time for all signatures.
func (g *Grant) Equal(other *Grant) bool {
	return g.Claims == other.Claims && subtle.ConstantTimeCompare(g.Signature[:], other.Signature[:]) == 1
}

// Verify reports whether the owner of key has signed g.
func (g Grant) Verify(key ed25519.PublicKey) bool {
	return ed25519.Verify(key, g.formatSignedText(), g.Signature[:])
}

func (c Claims) formatSignedText() []byte {
	return must.Get(binary.Append([]byte(purpose), binary.BigEndian, &c))
}

// Append appends the Size bytes of g to buffer.
func (g Grant) Append(buffer []byte) []byte {
	return must.Get(binary.Append(buffer, binary.BigEndian, &g))
}

// Parse decodes the first Size bytes of encoded, which must have as many.
func Parse(encoded []byte) (parsed Grant) {
	must.Get(binary.Decode(encoded, binary.BigEndian, &parsed))
	return parsed
}
