package manager

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// recoveryFetchTimeout is how long a recovery waits for a node. One that answers later reports to the new leader.
const recoveryFetchTimeout = 5 * time.Second

// EpochSummary describes what PrepareEpoch has changed.
type EpochSummary struct {
	// RespondingNodeCount is the number of relays and gateways that reported their revocations.
	RespondingNodeCount int `json:"responding_node_count"`
	// RecoveredRevocationCount is the number of revocations that the recovered state lacked.
	RecoveredRevocationCount int `json:"recovered_revocation_count"`
	// AdminToken is the secret of a new admin token. It is set only if no other one remains that does not expire.
	AdminToken string `json:"admin_token,omitempty"`
}

// PrepareEpoch applies admission.BeginEpoch to recovered, with the revocations of the nodes that
// it can reach. members are the managers of the new epoch, none of which may be revoked.
func PrepareEpoch(
	ctx context.Context, recovered *store.Store, credentials *pki.Credentials, members []api.TopologyManager, epoch uint64,
) (EpochSummary, error) {
	before := recovered.Load()
	if !before.HasTopology() {
		return EpochSummary{}, nil
	}
	// A manager that was only removed may have been added again, and may have signed the only list that says so.
	credentials.AddRevocations(nodeapi.Revocations{Nodes: before.GetRevocations().Nodes})
	addresses := make([]string, before.Graph().NodeCount())
	for node := range topology.NodeIndex(len(addresses)) {
		addresses[node] = before.Graph().Node(node).Address
	}
	fetcher := newReportFetcher[nodeapi.CredentialReport](credentials, pki.AnyNode, nodeapi.CredentialsPath, recoveryFetchTimeout)
	defer fetcher.client.CloseIdleConnections()
	request := admission.BeginEpoch{Epoch: epoch, Reports: fetcher.fetchReports(ctx, addresses), Signer: credentials, AdminSecret: rand.Text()}
	fetchEntries := sync.OnceValue(func() map[string][]nodeapi.Stream {
		gateways, _ := collectNodeAddresses(before, before)
		return fetchFromNodes[[]nodeapi.Stream](ctx, credentials, nodeapi.InstalledStreamsPath, gateways)
	})
	request.IsAbsent = func(booking *state.Stream) bool {
		entries, hasAnswered := fetchEntries()[before.Graph().NodeID(booking.Base().Plan.Source)]
		return hasAnswered && !slices.ContainsFunc(entries, func(entry nodeapi.Stream) bool { return entry.Number == booking.Number })
	}
	if err := applyRequest(recovered, request); err != nil {
		return EpochSummary{}, fmt.Errorf("begin epoch %d: %w", epoch, err)
	}

	recovered.ClearAppliedDiffs() // The history may have later changes, which the recovered state lacks.
	after := recovered.Load()
	for _, member := range members {
		if after.GetRevocations().RejectsNode(member.ID) {
			return EpochSummary{}, fmt.Errorf("manager %s was removed or revoked; remove it from managers in node.json", member.ID)
		}
	}
	added := after.GetRevocations().Subtract(before.GetRevocations())
	summary := EpochSummary{RespondingNodeCount: len(request.Reports), RecoveredRevocationCount: len(added.Nodes) + len(added.Tokens)}
	if _, isCreated := after.FindToken(request.AdminSecret); isCreated {
		summary.AdminToken = request.AdminSecret
	}
	return summary, nil
}

// applyRequest decides request and applies it to a store that no replica drives.
func applyRequest(target *store.Store, request admission.Request) error {
	decision, err := admission.Decide(admission.Input{State: target.Load(), Now: time.Now()}, request)
	if err != nil {
		return err
	}
	entry, err := state.EncodeCommands([]*state.Command{decision.Command})
	if err != nil {
		return err
	}
	result, err := target.Apply(target.Load().Position(), entry)
	if rejection, isRejected := result.(error); isRejected {
		return rejection
	}
	return err
}
