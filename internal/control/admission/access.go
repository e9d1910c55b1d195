package admission

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// MaxTokenCount is the limit on bearer tokens.
const MaxTokenCount = 1_000

// CreateToken adds a bearer token. The caller generates the random Secret; only its hash is committed.
type CreateToken struct {
	Spec   api.TokenSpec
	Secret string
}

func (r CreateToken) decide(in Input) (Decision, error) {
	if err := validateName("name", r.Spec.Name); err != nil {
		return Decision{}, err
	}
	if !r.Spec.Role.Includes(api.RoleViewer) {
		return Decision{}, newInvalidProblem("role is %.80q, must be %q, %q or %q", r.Spec.Role, api.RoleViewer, api.RoleOperator, api.RoleAdmin)
	}
	if _, exists := in.State.FindTokenByName(r.Spec.Name); exists {
		return Decision{}, api.NewProblem(api.ProblemConflict, "token %s exists; revoke it first", r.Spec.Name)
	}
	if len(in.State.ListTokens()) >= MaxTokenCount {
		return Decision{}, api.NewProblem(api.ProblemRefused, "the cluster has its maximum of %d tokens", MaxTokenCount)
	}
	return commitWithEvent(state.Command{CreateToken: in.newToken(r.Spec, state.HashSecret(r.Secret))},
		in.newEvent(api.EventTokenCreated, r.Spec.Name, "role %s", r.Spec.Role)), nil
}

func (in Input) newToken(spec api.TokenSpec, hash []byte) *state.Token {
	return &state.Token{Token: api.Token{TokenSpec: spec, CreatedAt: in.Now.UTC()}, Hash: hash}
}

// RevokeToken removes a bearer token, unless it is the last one with the admin role.
type RevokeToken struct {
	Name string
}

func (r RevokeToken) decide(in Input) (Decision, error) {
	token, exists := in.State.FindTokenByName(r.Name)
	if !exists {
		return Decision{}, api.NewProblem(api.ProblemNotFound, "token %.140q does not exist", r.Name)
	}
	if !in.State.HasAdminTokenExcept(r.Name) {
		return Decision{}, api.NewProblem(api.ProblemRefused, "token %s is the last admin token; create another first", r.Name)
	}
	return commitWithEvent(state.Command{RevokeToken: r.Name}, in.newEvent(api.EventTokenRevoked, r.Name, "role %s", token.Role)), nil
}

// RevokeNode permanently rejects a node's credentials. Its neighbours drop their
// links to it, and the Reconciler moves the streams off a revoked relay.
type RevokeNode struct {
	ID string
}

func (r RevokeNode) decide(in Input) (Decision, error) {
	if _, found := in.State.Graph().FindNode(r.ID); !found {
		return Decision{}, api.NewProblem(api.ProblemNotFound, "the topology has no relay or site %.140q", r.ID)
	}
	if in.State.IsRevoked(r.ID) {
		return Decision{}, nil
	}
	return commitWithEvent(state.Command{RevokeNode: r.ID}, in.newEvent(api.EventNodeRevoked, r.ID, "credentials revoked")), nil
}
