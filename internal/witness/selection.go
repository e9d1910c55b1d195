package witness

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	// relayMemberCount is the number of relays among the members. With three or
	// five replicas, a majority survives the loss of every replica's mark.
	relayMemberCount = 6
	// relaySampleCount bounds the relays that one call probes to replace missing members.
	relaySampleCount = 2 * relayMemberCount
)

// SelectMembers returns the members that the leader of term should use, sorted
// by id: the replicas and up to six relays that respond, in their present
// incarnations. Relays in current stay, and the fastest of a random sample fill
// the vacancies. It fails with a *SupersededError if a node is in a later epoch.
func (c *Client) SelectMembers(ctx context.Context, term Term, current []Member, replicas, relays []Node) ([]Member, error) {
	var retained, others []Node
	for _, relay := range relays {
		if slices.ContainsFunc(current, func(member Member) bool { return member.Node == relay }) {
			retained = append(retained, relay)
		} else {
			others = append(others, relay)
		}
	}
	members, err := c.findUsable(ctx, term, slices.Concat(replicas, retained))
	if err != nil {
		return nil, err
	}
	missingMemberCount := relayMemberCount
	for _, member := range members {
		if slices.Contains(retained, member.Node) {
			missingMemberCount--
		}
	}
	if missingMemberCount > 0 {
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		added, err := c.findUsable(ctx, term, others[:min(len(others), relaySampleCount)])
		if err != nil {
			return nil, err
		}
		members = append(members, added[:min(len(added), missingMemberCount)]...)
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	return members, nil
}

// findUsable returns the nodes that would accept a save in term, fastest first.
func (c *Client) findUsable(ctx context.Context, term Term, nodes []Node) ([]Member, error) {
	var members []Member
	for _, result := range c.probeNodes(ctx, nodes) {
		if epoch := result.response.getEpoch(); epoch > term.Epoch {
			return nil, &SupersededError{Term: Term{Epoch: epoch}}
		}
		if result.response.Mark.Term.Compare(term) <= 0 {
			members = append(members, Member{Node: result.node, Incarnation: result.response.Incarnation})
		}
	}
	return members, ctx.Err()
}

// FindHighestEpoch returns the highest cluster epoch that any of nodes has seen.
func (c *Client) FindHighestEpoch(ctx context.Context, nodes []Node) (epoch uint64) {
	for _, result := range c.probeNodes(ctx, nodes) {
		epoch = max(epoch, result.response.getEpoch())
	}
	return epoch
}

// ReserveEpoch makes nodes reject every term of an earlier epoch, even if ctx ends. unreachable is as in ListUnreachable.
// It fails with a *SupersededError if one of them has already accepted epoch or a later one.
func (c *Client) ReserveEpoch(ctx context.Context, nodes []Node, epoch uint64) (respondingIDs []string, unreachable []Node, err error) {
	results, unreachable := c.collectOutcomes(context.WithoutCancel(ctx), nodes, request{Operation: operationClaim, Term: Term{Epoch: epoch}})
	for _, result := range results {
		if !result.response.Accepted {
			return nil, nil, &SupersededError{Term: result.response.Mark.Term}
		}
		respondingIDs = append(respondingIDs, result.node.ID)
	}
	return respondingIDs, unreachable, nil
}

// probeNodes returns the outcomes of the nodes that respond, fastest first.
func (c *Client) probeNodes(ctx context.Context, nodes []Node) []outcome {
	results, _ := c.collectOutcomes(ctx, nodes, request{Operation: operationCheck})
	return results
}

func (c *Client) collectOutcomes(ctx context.Context, nodes []Node, message request) (results []outcome, unreachable []Node) {
	outcomes := c.broadcastRequest(ctx, nodes, message)
	for range nodes {
		select {
		case <-ctx.Done():
			return results, unreachable
		case result := <-outcomes:
			if result.err == nil {
				results = append(results, result)
			} else if !errors.Is(result.err, syscall.ECONNREFUSED) {
				unreachable = append(unreachable, result.node)
			}
		}
	}
	return results, unreachable
}

// CountResponding returns how many of nodes respond.
func (c *Client) CountResponding(ctx context.Context, nodes []Node) int {
	return len(c.probeNodes(ctx, nodes))
}

// ListUnreachable returns those of nodes that may be running although they do not respond. One whose host refuses the connection has stopped.
func (c *Client) ListUnreachable(ctx context.Context, nodes []Node) (unreachable []Node) {
	_, unreachable = c.collectOutcomes(context.WithoutCancel(ctx), nodes, request{Operation: operationCheck})
	return unreachable
}

// ListStoredPositions returns the position of the log or the table of each of nodes that responds.
func (c *Client) ListStoredPositions(ctx context.Context, nodes []Node) (positions []nodeapi.Position) {
	for _, result := range c.probeNodes(ctx, nodes) {
		positions = append(positions, result.response.Stored)
	}
	return positions
}
