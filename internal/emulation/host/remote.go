package host

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"net/netip"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// MinSecretLength is the size in bytes of the shortest secret that NewTLSConfig accepts.
	MinSecretLength = 32

	launcherServerName = "launcher.treecast.internal"
	handshakeTimeout   = 5 * time.Second
	dialRetryInterval  = 100 * time.Millisecond
)

// NewTLSConfig returns the configuration with which launchers that know the same
// random secret authenticate each other. They all derive one key from it, and trust only that key.
func NewTLSConfig(secret []byte) (*tls.Config, error) {
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("the secret has %d bytes, must have at least %d random bytes", len(secret), MinSecretLength)
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, launcherServerName, ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive key: %w", err)
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{launcherServerName},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse certificate: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: launcherServerName,
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		RootCAs:      roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
	}, nil
}

// DialHost connects to the launcher at address. It retries until that launcher listens or ctx ends.
func DialHost(ctx context.Context, address netip.AddrPort, config *tls.Config) (net.Conn, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeTimeout}, Config: config}
	for {
		connection, err := dialer.DialContext(ctx, "tcp", address.String())
		if err == nil {
			return connection, nil
		}
		if errors.As(err, new(*tls.CertificateVerificationError)) {
			return nil, fmt.Errorf("the launcher at %s has another secret", address)
		}
		if ctxtime.Sleep(ctx, dialRetryInterval) != nil {
			return nil, fmt.Errorf("connect to the launcher at %s: %w", address, err)
		}
	}
}

// AcceptLauncher listens on address and returns the first connection that authenticates.
func AcceptLauncher(ctx context.Context, address netip.AddrPort, config *tls.Config, logger *slog.Logger) (net.Conn, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("wait for the first host: %w", cmp.Or(context.Cause(ctx), err))
		}
		connection := tls.Server(accepted, config)
		handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
		err = connection.HandshakeContext(handshakeContext)
		if cancel(); err == nil {
			return connection, nil
		}
		logger.Warn("rejected a connection", "remote", accepted.RemoteAddr(), "error", err)
		_ = connection.Close()
	}
}
