package admission

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// MaxTokenCount is the limit on bearer tokens.
const MaxTokenCount = 1_000

// maxTokenYears keeps an expiry far from the year 10,000, which JSON cannot encode.
const maxTokenYears = 100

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
	if r.Spec.IsExpired(in.Now) || r.Spec.ExpiresAt.After(in.Now.AddDate(maxTokenYears, 0, 0)) {
		return Decision{}, newInvalidProblem("expires_at is %s, must be after the current time, %s, by at most %d years",
			r.Spec.ExpiresAt.Format(time.RFC3339), in.Now.UTC().Format(time.RFC3339), maxTokenYears)
	}
	if err := in.validateScope(r.Spec); err != nil {
		return Decision{}, err
	}
	if _, exists := in.State.FindTokenByName(r.Spec.Name); exists {
		return Decision{}, api.NewProblem(api.ProblemConflict, "token %s exists; revoke it first", r.Spec.Name)
	}
	if len(in.State.ListTokens()) >= MaxTokenCount {
		return Decision{}, api.NewProblem(api.ProblemRefused, "the cluster has its maximum of %d tokens", MaxTokenCount)
	}
	r.Spec.ExpiresAt = r.Spec.ExpiresAt.UTC()
	return commitWithEvent(state.Command{CreateToken: in.newToken(r.Spec, state.HashSecret(r.Secret))}, in.newTokenEvent(r.Spec)), nil
}

func (in Input) newToken(spec api.TokenSpec, hash []byte) *state.Token {
	return &state.Token{Token: api.Token{TokenSpec: spec, CreatedAt: in.Now.UTC()}, Hash: hash}
}

func (in Input) newTokenEvent(spec api.TokenSpec) api.Event {
	event := in.newEvent(api.EventTokenCreated, spec.Name, "role %s", spec.Role)
	if !spec.ExpiresAt.IsZero() {
		event.Message += ", expires at " + spec.ExpiresAt.Format(time.RFC3339)
	}
	if spec.Scope != nil {
		event.Message += ", scope: " + spec.Scope.String()
	}
	return event
}
