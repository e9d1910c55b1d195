package state

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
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

// FindToken returns the token with the given secret.
func (s *State) FindToken(secret string) (api.Token, bool) {
	hash := HashSecret(secret)
	return s.findTokenFunc(func(token Token) bool { return subtle.ConstantTimeCompare(token.Hash, hash) == 1 })
}

// FindTokenByName returns the token with the given name.
func (s *State) FindTokenByName(name string) (api.Token, bool) {
	return s.findTokenFunc(func(token Token) bool { return token.Name == name })
}

// HasAdminTokenExcept reports whether an admin token would remain without the one with the given name.
func (s *State) HasAdminTokenExcept(name string) bool {
	_, found := s.findTokenFunc(func(token Token) bool { return token.Role == api.RoleAdmin && token.Name != name })
	return found
}

// ListTokens returns the tokens in order of creation.
func (s *State) ListTokens() []api.Token {
	tokens := make([]api.Token, len(s.metadata.Tokens))
	for offset, token := range s.metadata.Tokens {
		tokens[offset] = token.Token
	}
	return tokens
}

func (s *State) findTokenFunc(matches func(Token) bool) (api.Token, bool) {
	if offset := slices.IndexFunc(s.metadata.Tokens, matches); offset >= 0 {
		return s.metadata.Tokens[offset].Token, true
	}
	return api.Token{}, false
}

func (s *State) applyTokens(command *Command) error {
	if token := command.CreateToken; token != nil {
		if _, exists := s.FindTokenByName(token.Name); exists {
			return fmt.Errorf("%w: token %s exists", ErrConflict, token.Name)
		}
		s.metadata.Tokens = append(slices.Clone(s.metadata.Tokens), *token)
	}
	if name := command.RevokeToken; name != "" {
		if !s.HasAdminTokenExcept(name) {
			return fmt.Errorf("%w: token %s is the last admin token", ErrConflict, name)
		}
		s.metadata.Tokens = slices.DeleteFunc(slices.Clone(s.metadata.Tokens), func(token Token) bool { return token.Name == name })
	}
	return nil
}
