package client

import (
	"context"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
)

// ListCertificates returns what each manager, relay and gateway has last reported about its certificate.
func (c *Client) ListCertificates(ctx context.Context) ([]api.Certificate, error) {
	list, err := callJSON[api.CertificateList](ctx, c, request{route: api.RouteListCertificates})
	return list.Certificates, err
}

// WaitForCertificates polls until every result of ListCertificates satisfies isExpected, or ctx ends.
func (c *Client) WaitForCertificates(ctx context.Context, isExpected func(api.Certificate) bool) error {
	return pollUntil(ctx, func() error {
		certificates, err := c.ListCertificates(ctx)
		var pendingIDs []string
		for _, certificate := range slices.DeleteFunc(certificates, isExpected) {
			pendingIDs = append(pendingIDs, certificate.ID)
		}
		if len(pendingIDs) > 0 {
			return newPendingError("these nodes have not loaded the expected bundle: %s", strings.Join(pendingIDs, ", "))
		}
		return err
	})
}
