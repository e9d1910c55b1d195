package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/palomar-broadcast/treecast/internal/pki"
)

const (
	handshakeTimeout = 5 * time.Second
	idleTimeout      = 5 * time.Minute
	maxHeaderSize    = 16 << 10
)

// serveHTTP serves HTTP/1.1 on address until ctx ends. A nil tlsConfig selects plain HTTP.
func serveHTTP(ctx context.Context, address string, tlsConfig *tls.Config, handler http.Handler, logger *slog.Logger) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: handshakeTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve %s: %w", address, err)
	}
	return nil
}

// requireRole restricts handler to clients with a node certificate for role.
func requireRole(handler http.Handler, role pki.Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity, err := pki.GetPeerIdentity(request.TLS); err != nil || identity.Role != role {
			http.Error(writer, fmt.Sprintf("this path needs the certificate of a %s", role), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
