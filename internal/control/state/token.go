package state

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// Token is a bearer token, with the hash of its secret in place of the secret.
type Token struct {
	api.Token
	Hash []byte `json:"hash"`
}

// HashSecret returns the stored form of a token's secret. Secrets are random, so the hash needs no salt.
func HashSecret(secret string) []byte {
	hash := sha256.Sum256([]byte(secret))
	return hash[:]
}

// Fingerprint identifies the token in tickets and revocations. A name cannot, because a later token may reuse it.
func (t Token) Fingerprint() string {
	const fingerprintSize = 12
	digest := sha256.Sum256(t.Hash)
	return base64.RawURLEncoding.EncodeToString(digest[:fingerprintSize])
}

// IsPermanentAdmin reports whether the token has the admin role and does not expire. A cluster needs one such token.
func (t Token) IsPermanentAdmin() bool { return t.Role == api.RoleAdmin && t.ExpiresAt.IsZero() }

// FindToken returns the token with the given secret, even if it has expired.
func (s *State) FindToken(secret string) (Token, bool) {
	hash := HashSecret(secret)
	return s.FindTokenFunc(func(token Token) bool { return subtle.ConstantTimeCompare(token.Hash, hash) == 1 })
}

// FindTokenByName returns the token with the given name.
func (s *State) FindTokenByName(name string) (Token, bool) {
	return s.FindTokenFunc(func(token Token) bool { return token.Name == name })
}

// FindTokenFunc returns the oldest token that matches.
func (s *State) FindTokenFunc(matches func(Token) bool) (Token, bool) {
	if offset := slices.IndexFunc(s.metadata.Tokens, matches); offset >= 0 {
		return s.metadata.Tokens[offset], true
	}
	return Token{}, false
}

// IterateScopedTokens yields the tokens that have a scope.
func (s *State) IterateScopedTokens() iter.Seq[*Token] {
	return func(yield func(*Token) bool) {
		for index := range s.metadata.Tokens {
			if token := &s.metadata.Tokens[index]; token.Scope != nil && !yield(token) {
				return
			}
		}
	}
}

// ListTokens returns the tokens in order of creation.
func (s *State) ListTokens() []api.Token {
	tokens := make([]api.Token, len(s.metadata.Tokens))
	for offset, token := range s.metadata.Tokens {
		tokens[offset] = token.Token
	}
	return tokens
}

func (s *State) applyTokens(command *Command) error {
	if token := command.CreateToken; token != nil {
		if _, exists := s.FindTokenByName(token.Name); exists {
			return fmt.Errorf("%w: token %s exists", ErrConflict, token.Name)
		}
		s.metadata.Tokens = append(slices.Clone(s.metadata.Tokens), *token)
	}
	if name := command.RevokeToken; name != "" {
		if _, found := s.FindTokenFunc(func(token Token) bool { return token.Role == api.RoleAdmin && token.Name != name }); !found {
			return fmt.Errorf("%w: token %s is the last admin token", ErrConflict, name)
		}
		s.metadata.Tokens = slices.DeleteFunc(slices.Clone(s.metadata.Tokens), func(token Token) bool { return token.Name == name })
	}
	return nil
}
