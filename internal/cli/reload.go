package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/palomar-broadcast/treecast/internal/pki"
)

// startCertificateReloader reloads certificateFile on each SIGHUP until ctx ends.
func startCertificateReloader(ctx context.Context, credentials *pki.Credentials, certificateFile string, logger *slog.Logger) {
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
			if err := credentials.ReloadCertificate(certificateFile); err != nil {
				logger.Error("certificate reload failed; the previous certificate stays in use", "error", err)
			} else {
				logger.Info("certificate reloaded", "expiry", credentials.Expiry())
			}
		}
	}()
}
