// Package httpserver gives every HTTP server of a node the same limits, so that no
// client can hold a connection by sending or reading slowly.
package httpserver

import (
	"log/slog"
	"net/http"
	"time"
)

const (
	// ReadTimeout bounds the time in which a client sends a whole request. It also applies to the part
	// of a body that no handler reads. It ends with the body, so it limits no response and no upgraded connection.
	ReadTimeout = 25 * time.Second
	// headerTimeout bounds the TLS handshake, a request's header, and a blocked write on an HTTP/2 connection.
	headerTimeout = 10 * time.Second
	// writeTimeout exceeds the time that any handler takes. An endless response extends it with each write.
	writeTimeout   = 3 * time.Minute
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10
)

// New returns a server for handler. It logs failed connections and panics as warnings.
func New(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       ReadTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{WriteByteTimeout: headerTimeout},
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}
