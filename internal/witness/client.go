package witness

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Client is a replica's side of the protocol. It is safe for concurrent use.
type Client struct {
	localID string
	local   *Handler
	pools   connectionPools
}

// NewClient returns a client that calls local directly for the node localID and
// every other node over HTTPS. verifyPeer is called for each response, and an error
// discards the response and closes its connection. dial and verifyPeer may be nil.
func NewClient(localID string, local *Handler, dial DialFunc, clientTLS func(peerID string) *tls.Config,
	verifyPeer func(tls.ConnectionState) error,
) *Client {
	return &Client{
		localID: localID,
		local:   local,
		pools:   connectionPools{dial: dial, clientTLS: clientTLS, verifyPeer: verifyPeer, transports: map[string]*http.Transport{}},
	}
}

// ExtendTimeouts adds the result of getExtension to the timeout of each request. It must precede the first one.
func (c *Client) ExtendTimeouts(getExtension func() time.Duration) {
	c.pools.getTimeoutExtension = getExtension
}

// Close releases the client's idle connections.
func (c *Client) Close() { c.pools.closeIdleConnections() }

// CheckClaim is ClaimTerm without an effect on any witness. It also succeeds if
// term itself is claimed, so that the candidate goes on to raise its term.
func (c *Client) CheckClaim(ctx context.Context, quorum Quorum, term Term, last nodeapi.Position) error {
	return c.runRound(ctx, quorum, request{Operation: operationCheck, Term: term, Position: last})
}

// ClaimTerm reserves term for a candidate whose log ends at last. After it
// succeeds, no other claim of term and no save in a lower term can succeed, and
// the log holds every saved position. It fails with a *BehindError, a
// *SupersededError or ErrNoQuorum, and must not be repeated with the same term.
func (c *Client) ClaimTerm(ctx context.Context, quorum Quorum, term Term, last nodeapi.Position) error {
	return c.runRound(ctx, quorum, request{Operation: operationClaim, Term: term, Position: last})
}

// SavePosition records position for the replica that claimed term. Success also
// proves that no higher term had been claimed when the call began.
func (c *Client) SavePosition(ctx context.Context, quorum Quorum, term Term, position nodeapi.Position) error {
	return c.runRound(ctx, quorum, request{Operation: operationSave, Term: term, Position: position})
}

// runRound returns as soon as a quorum has accepted message, so a slow witness costs no time.
func (c *Client) runRound(ctx context.Context, quorum Quorum, message request) error {
	// The local witness must accept even if a majority does not need it. That is
	// how a claim that all replicas have accepted excludes this round.
	message.Version = protocolVersion
	localResponse, err := c.local.handleRequest(message)
	if err != nil {
		return err
	}
	if !localResponse.Accepted {
		return &SupersededError{Term: localResponse.Mark.Term}
	}
	votes := tally{quorum: quorum, request: message, responses: map[Node]response{}}
	var nodes []Node
	for _, node := range quorum.listNodes() {
		if node.ID == c.localID {
			votes.responses[node] = localResponse
		} else {
			nodes = append(nodes, node)
		}
	}
	if err := c.collectResponses(ctx, nodes, &votes); err != nil || votes.hasMajorities(true) {
		return err
	}
	return c.confirmSubstitution(ctx, &votes)
}

func (c *Client) collectResponses(ctx context.Context, nodes []Node, votes *tally) error {
	outcomes := c.broadcastRequest(ctx, nodes, votes.request)
	var failures []string
	err := votes.evaluate()
	for pendingCount := len(nodes); err != nil && pendingCount > 0; pendingCount-- {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, ctx.Err())
		case result := <-outcomes:
			if result.err != nil {
				failures = append(failures, fmt.Sprintf("%s: %v", result.node.ID, result.err))
				continue
			}
			votes.responses[result.node] = result.response
			err = votes.evaluate()
		}
	}
	if errors.Is(err, ErrNoQuorum) {
		return fmt.Errorf("%w (%s)", err, strings.Join(failures, "; "))
	}
	return err
}

// confirmSubstitution verifies that every replica still accepts and has not
// restarted. A conflicting round may otherwise have succeeded in the meantime,
// on nodes that forgot it before this round reached them.
func (c *Client) confirmSubstitution(ctx context.Context, votes *tally) error {
	confirmedCount := 0
	for _, result := range c.probeNodes(ctx, votes.quorum.Replicas) {
		if result.response.Incarnation == votes.responses[result.node].Incarnation {
			confirmedCount++
			result.response.Accepted = true // evaluate compares the mark and the stored position again.
			votes.responses[result.node] = result.response
		}
	}
	if confirmedCount < len(votes.quorum.Replicas) {
		return fmt.Errorf("%w (a replica stopped or restarted during the round)", ErrNoQuorum)
	}
	return votes.evaluate()
}

type outcome struct {
	node     Node
	response response
	err      error
}

// broadcastRequest delivers one outcome for each node, in order of arrival.
// Requests outlive ctx, because cancelling one would close its TLS connection.
func (c *Client) broadcastRequest(ctx context.Context, nodes []Node, message request) <-chan outcome {
	message.Version = protocolVersion
	outcomes := make(chan outcome, len(nodes))
	for _, node := range nodes {
		go func() {
			result := outcome{node: node}
			if node.ID == c.localID {
				result.response, result.err = c.local.handleRequest(message)
			} else {
				result.response, result.err = c.pools.postRequest(context.WithoutCancel(ctx), node, message)
			}
			outcomes <- result
		}()
	}
	return outcomes
}
