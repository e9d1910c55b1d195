package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/palomar-broadcast/treecast/internal/httpserver"
	"github.com/palomar-broadcast/treecast/internal/pki"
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
	server := httpserver.New(handler, logger)
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve %s: %w", address, err)
	}
	return nil
}

// requireManager restricts handler to clients whose manager certificate is valid now.
func requireManager(credentials *pki.Credentials, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity, err := credentials.AuthenticateRequest(writer, request); err != nil || identity.Role != pki.RoleManager {
			http.Error(writer, "this path needs a valid certificate of a manager", http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
