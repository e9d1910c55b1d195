package pki

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"
)

const (
	// DefaultValidity is the lifetime of a node certificate.
	DefaultValidity   = 365 * 24 * time.Hour
	authorityValidity = 20 * DefaultValidity
	// clockSkewAllowance backdates each certificate, for hosts whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
)

// Authority is a cluster's certificate authority.
type Authority struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// GenerateAuthority returns the key and the self-signed certificate of a new authority.
func GenerateAuthority(now time.Time) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate CA key: %w", err)
	}
	template := &x509.Certificate{
		// The random suffix keeps the authorities of two clusters apart in one trust store.
		Subject:               pkix.Name{CommonName: "Treecast CA " + rand.Text()[:8]},
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(authorityValidity),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign CA certificate: %w", err)
	}
	privateKey, err := encodePrivateKeys(key)
	return KeyPair{Certificate: encodeCertificate(der), PrivateKey: privateKey}, err
}

// ParseAuthority decodes a result of GenerateAuthority. The pair may also hold the certificates of other authorities.
func ParseAuthority(pair KeyPair) (*Authority, error) {
	certificates, err := ParseCertificates(pair.Certificate)
	if err != nil {
		return nil, fmt.Errorf("CA certificate: %w", err)
	}
	key, err := findPrivateKey[*ecdsa.PrivateKey](pair.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("CA key: %w", err)
	}
	for _, certificate := range certificates {
		if key.PublicKey.Equal(certificate.PublicKey) {
			return &Authority{certificate: certificate, key: key}, nil
		}
	}
	return nil, errors.New("the CA key does not match the CA certificate")
}

// Name returns the name that the authority's certificates have as their issuer.
func (a *Authority) Name() string { return a.certificate.Subject.CommonName }

// EncodeCertificate returns the authority's own certificate in PEM.
func (a *Authority) EncodeCertificate() []byte { return encodeCertificate(a.certificate.Raw) }

// IssueKeyPair generates a node's keys and signs its certificate. The certificate is
// also valid for hosts: the DNS names and IP addresses that browsers and curl connect to.
func (a *Authority) IssueKeyPair(identity Identity, hosts []string, now time.Time, validity time.Duration) (KeyPair, error) {
	subject := &x509.Certificate{
		Subject:  pkix.Name{CommonName: identity.ID, OrganizationalUnit: []string{string(identity.Role)}},
		DNSNames: []string{FormatServerName(identity.ID)},
	}
	if identity.Role == RoleManager {
		subject.DNSNames = append(subject.DNSNames, AnyManager)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			subject.IPAddresses = append(subject.IPAddresses, address)
		} else {
			subject.DNSNames = append(subject.DNSNames, host)
		}
	}
	return a.ReplaceKeys(subject, now, validity)
}

// ReplaceKeys generates keys, and certifies them for the names in previous, whichever authority has issued that.
func (a *Authority) ReplaceKeys(previous *x509.Certificate, now time.Time, validity time.Duration) (KeyPair, error) {
	signingKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate TLS key of %s: %w", previous.Subject.CommonName, err)
	}
	linkKey, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate link key of %s: %w", previous.Subject.CommonName, err)
	}
	subject := new(*previous)
	subject.PublicKey, subject.URIs = signingKey.Public(), []*url.URL{formatLinkKeyURI(linkKey.PublicKey().Bytes())}
	certificate, err := a.signCertificate(subject, now, validity)
	if err != nil {
		return KeyPair{}, err
	}
	privateKey, err := encodePrivateKeys(signingKey, linkKey)
	return KeyPair{Certificate: certificate, PrivateKey: privateKey}, err
}

// RenewCertificate returns a PEM certificate with the names and public keys of
// certificate and a new validity period. The old certificate may have expired.
func (a *Authority) RenewCertificate(certificate *x509.Certificate, now time.Time, validity time.Duration) ([]byte, error) {
	if err := certificate.CheckSignatureFrom(a.certificate); err != nil {
		return nil, fmt.Errorf("certificate of %q was not issued by this CA: %w", certificate.Subject.CommonName, err)
	}
	return a.signCertificate(certificate, now, validity)
}

// signCertificate certifies the names and the public key of subject.
func (a *Authority) signCertificate(subject *x509.Certificate, now time.Time, validity time.Duration) ([]byte, error) {
	expiry := now.Add(validity)
	if validity <= 0 || expiry.After(a.certificate.NotAfter) {
		return nil, fmt.Errorf("validity is %v, must be positive and end before the CA expires on %s",
			validity, a.certificate.NotAfter.Format(time.DateOnly))
	}
	template := &x509.Certificate{
		Subject:               subject.Subject,
		DNSNames:              subject.DNSNames,
		IPAddresses:           subject.IPAddresses,
		URIs:                  subject.URIs,
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              expiry,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.certificate, subject.PublicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %s: %w", subject.Subject.CommonName, err)
	}
	return encodeCertificate(der), nil
}
