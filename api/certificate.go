package api

import "time"

// CertificateWarningPeriod is how long before a certificate expires the cluster warns of that.
const CertificateWarningPeriod = 30 * 24 * time.Hour

// CertificateStatus describes the credentials that a running node has loaded.
type CertificateStatus struct {
	// Issuer is the name of the certificate authority that signed the node's certificate.
	Issuer    string    `json:"issuer"`
	ExpiresAt time.Time `json:"expires_at"`
	// TrustedAuthorities has the sorted names of the certificate authorities that the node accepts.
	TrustedAuthorities []string `json:"trusted_authorities"`
}

// Certificate is the last CertificateStatus that a manager, relay or gateway has reported.
// The status is zero if the node has never reported one.
type Certificate struct {
	ID   string `json:"id"`
	Role string `json:"role" enum:"manager,relay,gateway"`
	CertificateStatus
}

// CertificateList is the response that lists the certificates of all nodes that are not revoked.
type CertificateList struct {
	Certificates []Certificate `json:"certificates"`
}
