package admission

import (
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// RevocationSigner is the leader's key. *pki.Credentials implements it.
type RevocationSigner interface {
	SignRevocations(nodeapi.Revocations) (nodeapi.Revocations, error)
	VerifyRevocations(nodeapi.Revocations) error
}

// commitRevocations returns the decision that adds the entries of added to the cluster's list and signs the result.
func (in Input) commitRevocations(signer RevocationSigner, added nodeapi.Revocations, events ...api.Event) (Decision, error) {
	current := in.State.GetRevocations()
	list := current.Union(added)
	if len(current.Readmissions)+len(added.Readmissions) > 0 {
		list.Readmissions = map[string]nodeapi.Revocations{}
		maps.Copy(list.Readmissions, current.Readmissions)
		maps.Copy(list.Readmissions, added.Readmissions)
		maps.DeleteFunc(list.Readmissions, func(id string, _ nodeapi.Revocations) bool { return list.RejectsNode(id) })
	}
	list, err := signer.SignRevocations(list)
	if err != nil {
		return Decision{}, err
	}
	command := &state.Command{Credentials: &state.CredentialChange{Revocations: &list}, Events: events}
	// A revoked manager knows the key, and a revoked node may have passed on its grants.
	if len(added.Nodes)+len(added.MembershipChanges) > 0 && in.State.HasClusterVersion(nodeapi.ClusterVersion4) {
		command.GrantKey = grant.GenerateKey()
	}
	return Decision{Command: command}, nil
}

// RevokeToken deletes a bearer token and ends its connections, unless it is the last admin token that does not expire.
type RevokeToken struct {
	Name   string
	Signer RevocationSigner
}

func (r RevokeToken) decide(in Input) (Decision, error) {
	token, exists := in.State.FindTokenByName(r.Name)
	// A restore may have removed an earlier token with this name.
	added := findUnknownTokens(in.State, in.CollectCredentialReports(), func(origin nodeapi.TicketOrigin) bool { return origin.TokenName == r.Name })
	if !exists && !added.IsEmpty() {
		return in.commitRevocations(r.Signer, added, in.newEvent(api.EventTokenRevoked, r.Name, "does not exist, but had native connections"))
	}
	if !exists {
		return Decision{}, api.NewProblem(api.ProblemNotFound, "token %.140q does not exist", r.Name)
	}
	added = added.Union(nodeapi.Revocations{Tokens: []string{token.Fingerprint()}})
	if token.IsPermanentAdmin() && !in.keepsPermanentAdmin(added) {
		return Decision{}, api.NewProblem(api.ProblemRefused, "token %s is the last admin token that does not expire; create another first", r.Name)
	}
	return in.commitRevocations(r.Signer, added, in.newEvent(api.EventTokenRevoked, r.Name, "role %s", token.Role))
}

// CollectCredentialReports returns what each relay and gateway has last reported about credentials, by node id.
func (in Input) CollectCredentialReports() map[string]nodeapi.CredentialReport {
	reports := map[string]nodeapi.CredentialReport{}
	for node := topology.NodeIndex(0); in.Health != nil && int(node) < in.Health.graph.NodeCount(); node++ {
		report, _ := in.Health.GetReport(node)
		reports[in.Health.graph.NodeID(node)] = report.Credentials
	}
	return reports
}

// findUnknownTokens returns the fingerprints of the selected native connections that belong to no token, and are not revoked yet.
func findUnknownTokens(current *state.State, reports map[string]nodeapi.CredentialReport, isSelected func(nodeapi.TicketOrigin) bool) nodeapi.Revocations {
	var unknown nodeapi.Revocations
	for _, report := range reports {
		for _, origin := range report.OpenTickets {
			if !isSelected(origin) {
				continue
			}
			if _, exists := current.FindTokenFunc(func(token state.Token) bool { return token.Fingerprint() == origin.Fingerprint }); !exists {
				unknown.Tokens = append(unknown.Tokens, origin.Fingerprint)
			}
		}
	}
	return unknown.Subtract(current.GetRevocations())
}

// keepsPermanentAdmin reports whether an admin token that does not expire remains without those in added.
func (in Input) keepsPermanentAdmin(added nodeapi.Revocations) bool {
	_, found := in.State.FindTokenFunc(func(token state.Token) bool { return token.IsPermanentAdmin() && !added.HasToken(token.Fingerprint()) })
	return found
}

// RevokeNode permanently rejects the credentials of a relay or a gateway. Its neighbours
// drop their links to it, and the Reconciler moves the streams off a revoked relay.
type RevokeNode struct {
	ID     string
	Signer RevocationSigner
}

func (r RevokeNode) decide(in Input) (Decision, error) {
	if _, found := in.State.Graph().FindNode(r.ID); !found {
		return Decision{}, api.NewProblem(api.ProblemNotFound, "the topology has no relay or site %.140q", r.ID)
	}
	if in.State.IsRevoked(r.ID) {
		return Decision{}, nil
	}
	return in.commitRevocations(r.Signer, nodeapi.Revocations{Nodes: []string{r.ID}}, in.newEvent(api.EventNodeRevoked, r.ID, "credentials revoked"))
}

// ReviewRevocations is the leader's periodic request. It adopts the revocations that a restore has missed, revokes
// the managers whose removal was interrupted, and signs the revocations again if their signer is no longer trusted.
type ReviewRevocations struct {
	MemberIDs []string
	// Reports is keyed by the id of a manager, relay or gateway.
	Reports map[string]nodeapi.CredentialReport
	Signer  RevocationSigner
}

func (r ReviewRevocations) decide(in Input) (Decision, error) {
	added, events := in.findLostRevocations(r.Signer, r.Reports)
	for _, removal := range in.State.ListPendingRemovals() {
		if !slices.Contains(r.MemberIDs, removal.ID) && !in.Now.Before(removal.NotBefore) {
			entry, event := in.describeRemoval(removal)
			added, events = added.Union(entry), append(events, event)
		}
	}
	if forged := findUnknownTokens(in.State, r.Reports, func(origin nodeapi.TicketOrigin) bool { return in.State.IsRevoked(origin.SignerID) }); !forged.IsEmpty() {
		added, events = added.Union(forged), append(events, in.newEvent(api.EventTokenRevoked, "", "closed the native connections whose tickets name no token and a revoked manager"))
	}
	if current := in.State.GetRevocations(); !added.IsEmpty() || (!current.IsEmpty() && r.Signer.VerifyRevocations(current) != nil) {
		return in.commitRevocations(r.Signer, added, events...)
	}
	return Decision{}, nil
}

// ListLostNodes returns the ids of the nodes that the request would revoke because of r.Reports.
func (r ReviewRevocations) ListLostNodes(current *state.State) []string {
	lost, _ := Input{State: current}.findLostRevocations(r.Signer, r.Reports)
	return lost.Nodes
}

// findLostRevocations returns what the nodes know to be revoked and the state does not, and an event for
// each node and each existing token in that. It ignores lists that no manager has signed.
func (in Input) findLostRevocations(signer RevocationSigner, reports map[string]nodeapi.CredentialReport) (nodeapi.Revocations, []api.Event) {
	var lost nodeapi.Revocations
	current := in.State.GetRevocations()
	for _, report := range reports {
		for _, reported := range report.Revocations {
			// If the state has the signer as removed, its readmission lets the next review accept the list.
			for _, list := range append(slices.Collect(maps.Values(reported.Readmissions)), reported) {
				if added := list.Subtract(current); !lost.Includes(added) && signer.VerifyRevocations(list) == nil {
					lost = lost.Union(added)
				}
			}
		}
	}
	const message = "was revoked before the managers were restored"
	var events []api.Event
	for _, id := range lost.Nodes {
		events = append(events, in.newEvent(api.EventNodeRevoked, id, message))
	}
	for _, id := range slices.Sorted(maps.Keys(lost.MembershipChanges)) {
		if lost.RejectsNode(id) {
			events = append(events, in.newEvent(api.EventManagerRemoved, id, message))
		}
	}
	for _, fingerprint := range lost.Tokens {
		if token, exists := in.State.FindTokenFunc(func(token state.Token) bool { return token.Fingerprint() == fingerprint }); exists {
			events = append(events, in.newEvent(api.EventTokenRevoked, token.Name, message))
		}
	}
	return lost, events
}
