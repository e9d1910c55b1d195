package link

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Reading a handshake message takes the event loop about half a millisecond of public-key
// work, before it knows whether the message is authentic. These rates are in messages a second.
const (
	sharedWorkRate  = 100
	addressWorkRate = 25
	workBurst       = 8

	addressBudgetCount   = 16
	addressTokenLifetime = 2 * time.Minute
)

// addressToken proves that a request's sender receives datagrams at its source address.
type addressToken [wire.AddressTokenSize]byte

// requestLimiter bounds the work that requests cause. Once their shared budget is spent, it validates
// addresses as QUIC does (RFC 9000, section 8.1), and charges a request to the budget of its address.
// A flood that spoofs a peer's address therefore cannot keep that peer's requests out.
type requestLimiter struct {
	secret    []byte
	shared    scheduler.Bucket
	byAddress [addressBudgetCount]scheduler.Bucket
}

// admit reports whether to process a request from address, and returns the token that it should have.
func (l *requestLimiter) admit(now monotime.Time, address netip.Addr, token addressToken) (addressToken, bool) {
	mac := hmac.New(sha256.New, l.secret)
	mac.Write(binary.BigEndian.AppendUint64(address.AsSlice(), uint64(now.Sub(0)/addressTokenLifetime)))
	digest := mac.Sum(nil)
	expected, budget := addressToken(digest), &l.byAddress[digest[wire.AddressTokenSize]%addressBudgetCount]
	isValidated := hmac.Equal(token[:], expected[:])
	return expected, (isValidated && spendBudget(now, budget, addressWorkRate)) || spendBudget(now, &l.shared, sharedWorkRate)
}

// spendBudget reports whether budget, which refills at rate, allows one more message.
func spendBudget(now monotime.Time, budget *scheduler.Bucket, rate float64) bool {
	budget.Rate = rate
	if budget.Refill(now, workBurst); budget.Tokens < 1 {
		return false
	}
	budget.Tokens--
	return true
}
