package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// startCertificateReloader reloads the keys, the certificate and the authorities of node on each SIGHUP until ctx ends.
func startCertificateReloader(ctx context.Context, credentials *pki.Credentials, node *config.Node, logger *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		defer signal.Stop(signals)
		for {
			select {
			case <-ctx.Done():
				return
			case <-signals:
			}
			if err := node.ReloadCredentials(credentials); err != nil {
				logger.Error("certificate reload failed; the previous certificate stays in use", "error", err)
			} else {
				status := credentials.GetStatus()
				logger.Info("certificate reloaded", "expiry", status.ExpiresAt, "issuer", status.Issuer, "trusted_authorities", status.TrustedAuthorities)
			}
		}
	}()
}
