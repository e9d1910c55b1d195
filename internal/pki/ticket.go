package pki

import (
	"crypto/x509"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/palomar-broadcast/treecast/api"
)

// Grant is what a ticket allows its holder to do at a gateway.
type Grant struct {
	Site      string        `json:"site"`
	StreamID  string        `json:"stream"`
	Direction api.Direction `json:"direction"`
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
	claims := ticketClaims{
		RegisteredClaims: jwt.RegisteredClaims{Audience: jwt.ClaimStrings{ticketAudience}, ExpiresAt: jwt.NewNumericDate(expiry)},
		Grant:            grant,
		Certificate:      c.certificate.Load().Leaf.Raw,
	}
	return jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(c.certificate.Load().PrivateKey)
}

// VerifyTicket returns the grant of an unexpired ticket that a manager signed for this node.
func (c *Credentials) VerifyTicket(ticket string) (Grant, error) {
	var claims ticketClaims
	getManagerKey := func(*jwt.Token) (any, error) {
		certificate, err := x509.ParseCertificate(claims.Certificate)
		if err != nil {
			return nil, err
		}
		_, err = certificate.Verify(x509.VerifyOptions{Roots: c.roots, DNSName: AnyManager})
		return certificate.PublicKey, err
	}
	if _, err := jwt.ParseWithClaims(ticket, &claims, getManagerKey, jwt.WithAudience(ticketAudience),
		jwt.WithValidMethods([]string{jwt.SigningMethodES256.Name}), jwt.WithExpirationRequired()); err != nil {
		return Grant{}, fmt.Errorf("invalid ticket: %w", err)
	}
	if claims.Site != c.ID {
		return Grant{}, fmt.Errorf("the ticket is for site %q, this is %s", claims.Site, c.ID)
	}
	return claims.Grant, nil
}
