package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Grant is what a ticket allows its holder to do at a gateway.
type Grant struct {
	Site      string        `json:"site"`
	StreamID  string        `json:"stream"`
	Direction api.Direction `json:"direction"`
	// Token is the fingerprint of the API token that asked for the ticket.
	Token string `json:"token,omitempty"`
	// TokenName is that token's name.
	TokenName string `json:"token_name,omitempty"`
}

// ticketAudience names the purpose and the version of a ticket.
const ticketAudience = "treecast-ticket/1"

type ticketClaims struct {
	jwt.RegisteredClaims
	Grant
	// Certificate is the signer's, in DER.
	Certificate []byte `json:"certificate"`
}

// SignTicket returns a JSON Web Token that states grant. A gateway verifies it
// with the authority alone, so it needs neither the API's tokens nor a manager.
func (c *Credentials) SignTicket(grant Grant, expiry time.Time) (string, error) {
	certificate := c.current.Load().certificate
	claims := ticketClaims{
		RegisteredClaims: jwt.RegisteredClaims{Audience: jwt.ClaimStrings{ticketAudience}, ExpiresAt: jwt.NewNumericDate(expiry)},
		Grant:            grant,
		Certificate:      certificate.Leaf.Raw,
	}
	return jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(certificate.PrivateKey)
}

// OpenTicket returns the grant of an unexpired ticket that a manager signed for this node.
// The node's reports name the ticket's origin until release is called.
func (c *Credentials) OpenTicket(ticket string) (grant Grant, release func(), err error) {
	var claims ticketClaims
	origin := new(nodeapi.TicketOrigin)
	getManagerKey := func(*jwt.Token) (any, error) {
		certificate, err := x509.ParseCertificate(claims.Certificate)
		if err != nil {
			return nil, err
		}
		signer, err := c.current.Load().verifyChain(certificate, AnyManager, time.Now())
		if err != nil {
			return nil, err
		}
		origin.SignerID = signer.ID
		return certificate.PublicKey, c.checkRevocation(signer)
	}
	if _, err := jwt.ParseWithClaims(ticket, &claims, getManagerKey, jwt.WithAudience(ticketAudience),
		jwt.WithValidMethods([]string{jwt.SigningMethodES256.Name}), jwt.WithExpirationRequired()); err != nil {
		return Grant{}, nil, fmt.Errorf("invalid ticket: %w", err)
	}
	if claims.Site != c.ID {
		return Grant{}, nil, fmt.Errorf("the ticket is for site %q, this is %s", claims.Site, c.ID)
	}
	if err := c.AuthorizeGrant(claims.Grant); err != nil {
		return Grant{}, nil, err
	}
	origin.Fingerprint, origin.TokenName = claims.Token, claims.TokenName
	c.openTickets.Store(origin, nil)
	return claims.Grant, func() { c.openTickets.Delete(origin) }, nil
}

func (c *Credentials) listOpenTickets() (origins []nodeapi.TicketOrigin) {
	for key := range c.openTickets.Range {
		if origin, _ := key.(*nodeapi.TicketOrigin); !slices.Contains(origins, *origin) {
			origins = append(origins, *origin)
		}
	}
	return origins
}

// AuthorizeGrant returns an error if the token of grant is revoked. Only that ends an open
// connection: a stream stays on air when its ticket or token expires, or the signer is removed.
func (c *Credentials) AuthorizeGrant(grant Grant) error {
	if c.IsTokenRevoked(grant.Token) {
		return fmt.Errorf("the token is %w", ErrRevoked)
	}
	return nil
}
