package api

import (
	"slices"
	"time"
)

// Role is the set of operations that a token may call.
type Role string

// Roles. Each includes the ones before it.
const (
	RoleViewer   Role = "viewer"   // reads
	RoleOperator Role = "operator" // streams and drains
	RoleAdmin    Role = "admin"    // topology, tokens, revocation, replicas and backups
)

var rolesAscending = []Role{RoleViewer, RoleOperator, RoleAdmin}

// Includes reports whether r grants everything that required grants. It is false for an unknown role.
func (r Role) Includes(required Role) bool {
	requiredRank := slices.Index(rolesAscending, required)
	return requiredRank >= 0 && slices.Index(rolesAscending, r) >= requiredRank
}

// TokenSpec is the body of a request to create a token.
type TokenSpec struct {
	Name string `json:"name"`
	Role Role   `json:"role" enum:"viewer,operator,admin"`
	// ExpiresAt, unless zero, is when the token stops authorizing new requests. Open connections stay open.
	ExpiresAt time.Time `json:"expires_at,omitzero" required:"false"`
	// Scope, unless nil, limits what the token sees and changes. It needs cluster version 4.
	Scope *TokenScope `json:"scope,omitempty"`
}

// IsExpired reports whether the token has expired at now.
func (s TokenSpec) IsExpired(now time.Time) bool {
	return !s.ExpiresAt.IsZero() && !now.Before(s.ExpiresAt)
}

// Token describes a bearer token.
type Token struct {
	TokenSpec
	CreatedAt time.Time `json:"created_at"`
	// Secret is set only in the response that creates the token. The managers store its hash.
	Secret string `json:"secret,omitempty"`
}

// TokenList is the response that lists tokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}
