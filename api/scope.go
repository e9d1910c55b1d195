package api

import (
	"fmt"
	"strings"
)

// HiddenID replaces the id of a site, a stream or a token that is outside the scope of the reader's token. No id equals it.
const HiddenID = "(hidden)"

// TokenScope limits a viewer's or an operator's token. An absent field sets no limit, and at least one must be present.
type TokenScope struct {
	// Sites holds ids of sites, and "KEY=VALUE" for the sites with that label. Without Streams, the token sees
	// the streams that these sites send or receive.
	Sites []string `json:"sites,omitzero" required:"false"`
	// Streams holds ids of streams, "PREFIX*", and "KEY=VALUE" for the streams with that label. One of them must match.
	Streams []string `json:"streams,omitzero" required:"false"`
	// MaxMbps limits the sum of rate_mbps over the token's streams at any one time.
	MaxMbps *float64 `json:"max_mbps,omitempty"`
	// MaxPriority is the highest priority of a stream that the token may create, change or delete.
	MaxPriority *int `json:"max_priority,omitempty"`
}

// IsSelective reports whether the scope hides anything. s may be nil.
func (s *TokenScope) IsSelective() bool { return s != nil && (s.Sites != nil || s.Streams != nil) }

// String lists the limits, such as "sites bos-1,bos-2; max_mbps 50". It is empty for a nil scope.
func (s *TokenScope) String() string {
	if s == nil {
		return ""
	}
	var parts []string
	if s.Sites != nil {
		parts = append(parts, "sites "+strings.Join(s.Sites, ","))
	}
	if s.Streams != nil {
		parts = append(parts, "streams "+strings.Join(s.Streams, ","))
	}
	if s.MaxMbps != nil {
		parts = append(parts, fmt.Sprint("max_mbps ", *s.MaxMbps))
	}
	if s.MaxPriority != nil {
		parts = append(parts, fmt.Sprint("max_priority ", *s.MaxPriority))
	}
	return strings.Join(parts, "; ")
}
