package admission

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// readmissionTimeout is how long a removed manager is accepted without being a member, if the request that adds it is interrupted.
const readmissionTimeout = time.Minute

// CheckManagerID refuses an id that is malformed or belongs to a relay or a gateway.
func CheckManagerID(current *state.State, id string) error {
	if _, found := current.Graph().FindNode(id); found {
		return newInvalidProblem("%s is a relay or a site, not a manager; to revoke it, use 'treecast node revoke'", id)
	}
	return validateName("id", id)
}

// BeginManagerRemoval precedes the removal of a member. If no RevokeManager follows that, ReviewRevocations revokes it.
type BeginManagerRemoval struct {
	ID          string
	IsPermanent bool
}

func (r BeginManagerRemoval) decide(in Input) (Decision, error) {
	if _, found := in.State.Graph().FindNode(r.ID); found {
		return Decision{}, nil // An earlier build has made a relay a member. It leaves, and keeps its credentials.
	}
	change := &state.CredentialChange{BeginRemoval: &state.ManagerRemoval{ID: r.ID, Actor: in.Actor, IsPermanent: r.IsPermanent}}
	return Decision{Command: &state.Command{Credentials: change}}, nil
}

// RevokeManager rejects the credentials of a manager that is not a member, permanently or until a ReadmitManager.
type RevokeManager struct {
	ID          string
	IsPermanent bool
	Signer      RevocationSigner
}

func (RevokeManager) reachesEveryNode() {}

func (r RevokeManager) decide(in Input) (Decision, error) {
	if err := CheckManagerID(in.State, r.ID); err != nil {
		return Decision{}, err
	}
	added, event := in.describeRemoval(state.ManagerRemoval{ID: r.ID, Actor: in.Actor, IsPermanent: r.IsPermanent})
	if in.State.IsRevoked(r.ID) || in.State.GetRevocations().Includes(added) {
		return Decision{}, nil
	}
	return in.commitRevocations(r.Signer, added, event)
}

// describeRemoval returns the entry and the event that complete removal.
func (in Input) describeRemoval(removal state.ManagerRemoval) (nodeapi.Revocations, api.Event) {
	in.Actor = removal.Actor
	event := in.newEvent(api.EventManagerRemoved, removal.ID, "is not a member; credentials revoked")
	if removal.IsPermanent {
		event.Message += " permanently"
		return nodeapi.Revocations{Nodes: []string{removal.ID}}, event
	}
	oddCount := in.State.GetRevocations().MembershipChanges[removal.ID] | 1
	return nodeapi.Revocations{MembershipChanges: map[string]uint64{removal.ID: oddCount}}, event
}

// ReadmitManager precedes the addition of a member. It ends a revocation that is not permanent.
type ReadmitManager struct {
	ID     string
	Signer RevocationSigner
}

func (r ReadmitManager) decide(in Input) (Decision, error) {
	current := in.State.GetRevocations()
	if current.HasNode(r.ID) {
		return Decision{}, newInvalidProblem("the credentials of %s are revoked permanently; add the manager under a new id", r.ID)
	}
	if !current.RejectsNode(r.ID) {
		return Decision{}, nil
	}
	added := nodeapi.Revocations{MembershipChanges: map[string]uint64{r.ID: current.MembershipChanges[r.ID] + 1}}
	if in.State.HasClusterVersion(nodeapi.ClusterVersion3) {
		readmission, err := r.Signer.SignRevocations(added)
		if err != nil {
			return Decision{}, err
		}
		added.Readmissions = map[string]nodeapi.Revocations{r.ID: readmission}
	}
	decision, err := in.commitRevocations(r.Signer, added)
	if err == nil {
		decision.Command.Credentials.BeginRemoval = &state.ManagerRemoval{ID: r.ID, Actor: in.Actor, NotBefore: in.Now.Add(readmissionTimeout).UTC()}
	}
	return decision, err
}
