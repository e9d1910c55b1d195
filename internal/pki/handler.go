package pki

import (
	"encoding/json"
	"net/http"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// AuthenticateRequest is AuthenticatePeer for an HTTP handler. If it rejects a certificate, the
// connection closes after the response, so that a client that has loaded a new one presents that.
func (c *Credentials) AuthenticateRequest(response http.ResponseWriter, request *http.Request) (Identity, error) {
	identity, err := c.AuthenticatePeer(request.TLS)
	if err != nil && request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
		response.Header().Set("Connection", "close")
	}
	return identity, err
}

// RequireManager restricts handler to clients whose manager certificate is valid now.
func (c *Credentials) RequireManager(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if identity, err := c.AuthenticateRequest(response, request); err != nil || identity.Role != RoleManager {
			http.Error(response, "this path needs a valid certificate of a manager", http.StatusForbidden)
			return
		}
		handler.ServeHTTP(response, request)
	})
}

// NewReportHandler returns the handler of nodeapi.CredentialsPath.
func (c *Credentials) NewReportHandler() http.Handler {
	return c.RequireManager(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/json")
		report := nodeapi.CredentialReport{CertificateStatus: c.GetStatus(), Revocations: c.current.Load().revocations}
		_ = json.NewEncoder(response).Encode(report) // A write fails only if the client has gone.
	}))
}
