package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/witness"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// TestCredentials uses one cluster, so that the other cases run while the stalled requests wait for their timeout.
func TestCredentials(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	var stalledRequests sync.WaitGroup
	stalledRequests.Go(func() { t.Run("StalledRequestsAreClosed", func(t *testing.T) { checkStalledRequests(t, cluster) }) })
	t.Run("RevocationClosesConnections", func(t *testing.T) { checkTokenRevocation(t, cluster) })
	t.Run("TokenExpiryClosesNothing", func(t *testing.T) { checkTokenExpiry(t, cluster) })
	t.Run("CertificateExpiry", func(t *testing.T) { checkCertificateExpiry(t, cluster) })
	stalledRequests.Wait()
}

func loadNode(cluster *harness.Cluster, id string) *config.Node {
	return must.Get(config.LoadNode(config.GetNodeFile(cluster.Directory, id)))
}

func checkStalledRequests(t *testing.T, cluster *harness.Cluster) {
	managerTLS := must.Get(loadNode(cluster, "manager-1").LoadCredentials()).NewClientTLSConfig(pki.AnyNode)
	relayTLS := must.Get(loadNode(cluster, "r2").LoadCredentials()).NewClientTLSConfig(pki.AnyNode)
	authorization := "Authorization: Bearer " + must.Get(config.ReadToken(cluster.Config.TokenFile)) + "\r\n"
	var requests sync.WaitGroup
	startRequest := func(name, address string, tlsConfig *tls.Config, requestLine, header string) {
		requests.Go(func() {
			connection, err := tls.DialWithDialer(&net.Dialer{Timeout: harness.Timeout}, "tcp", address, tlsConfig)
			if err != nil {
				t.Errorf("%s: %v", name, err)
				return
			}
			defer connection.Close()
			fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: treecast\r\nContent-Length: 100\r\n%s\r\n{", requestLine, header)
			_ = connection.SetReadDeadline(time.Now().Add(30 * time.Second))
			if _, err := io.ReadAll(connection); os.IsTimeout(err) {
				t.Errorf("%s: the connection is open after 30 s", name)
			}
		})
	}
	for id := range cluster.Config.API {
		manager := loadNode(cluster, id)
		startRequest(id+" without a token", manager.ListenAddress, relayTLS, "PUT /v1/streams/stalled", "")
		startRequest(id+" with a token", manager.ListenAddress, relayTLS, "PUT /v1/streams/stalled", authorization)
		startRequest(id+" health", manager.ListenAddress, relayTLS, "GET "+api.HealthPath, "")
		startRequest(id+" report", manager.ListenAddress, relayTLS, "POST "+nodeapi.ReportPath, "")
		startRequest(id+" witness", manager.RaftListenAddress, managerTLS, "POST "+witness.Path, "")
	}
	startRequest("relay", loadNode(cluster, "r1").ListenAddress, managerTLS, "POST "+witness.Path, "")
	startRequest("gateway", loadNode(cluster, "east").ListenAddress, relayTLS, "POST /", "")
	requests.Wait()
}

// connectWithToken creates a token and a stream with its name, and attaches a sender and a receiver with that token.
func connectWithToken(t *testing.T, cluster *harness.Cluster, name string, lifetime time.Duration) (tokenFile string, _ *client.Sender, _ *client.Receiver) {
	cluster.CreateStream(name, newEastSpec(2, ""))
	spec := api.TokenSpec{Name: name, Role: api.RoleOperator}
	if lifetime != 0 {
		spec.ExpiresAt = time.Now().Add(lifetime)
	}
	token, err := cluster.Client.CreateToken(t.Context(), spec)
	if err != nil {
		t.Fatal(err)
	}
	settings := cluster.Config
	settings.TokenFile = harness.WriteFile(t, "token", []byte(token.Secret))
	operator := must.Get(client.New(settings))
	t.Cleanup(operator.Close)
	receiver := must.Get(operator.OpenReceiver(t.Context(), name, ""))
	return settings.TokenFile, must.Get(operator.OpenSender(t.Context(), name)), receiver
}

func expectDelivery(t *testing.T, sender *client.Sender, receiver *client.Receiver) {
	t.Helper()
	defer time.AfterFunc(harness.Timeout, receiver.Close).Stop()
	if err := sender.Send([]byte("on air")); err != nil {
		t.Fatal(err)
	}
	if message, err := receiver.Receive(); string(message) != "on air" {
		t.Fatalf("received %q with error %v", message, err)
	}
}

func checkTokenRevocation(t *testing.T, cluster *harness.Cluster) {
	const limit = 2 * time.Second
	_, otherSender, otherReceiver := connectWithToken(t, cluster, "unaffected", 0)
	tokenFile, sender, receiver := connectWithToken(t, cluster, "stolen", 0)
	follower := harness.StartCommand(t, "events", "--follow", "--dir", cluster.Directory, "--token-file", tokenFile)
	expectDelivery(t, sender, receiver)

	must.Get(cluster.Client.RevokeToken(t.Context(), "stolen"))
	revokedAt := time.Now()
	defer time.AfterFunc(limit, receiver.Close).Stop()
	_, err := receiver.Receive()
	// The sender has the same token, and its gateway may have the revocation first.
	if discontinuity, found := errors.AsType[*client.DiscontinuityError](err); found && discontinuity.Reason == api.DiscontinuitySenderAbort {
		_, err = receiver.Receive()
	}
	if !strings.Contains(fmt.Sprint(err), "revoked") {
		t.Fatalf("the receiver ended with error %v, expected a revocation", err)
	}
	harness.WaitUntil(t, "the sender fails", func() bool { return sender.Send([]byte("revoked")) != nil })
	harness.WaitUntil(t, "events --follow exits", follower.HasExited)
	if _, err := cluster.Client.OpenSender(t.Context(), "stolen"); err != nil {
		t.Errorf("the next sender is refused: %v", err)
	}
	if elapsed, status := time.Since(revokedAt), follower.Wait().ExitStatus; elapsed > limit || status != 1 {
		t.Errorf("the connections ended after %v and events with status %d, expected at most %v and status 1", elapsed, status, limit)
	}
	expectDelivery(t, otherSender, otherReceiver)
}

func checkTokenExpiry(t *testing.T, cluster *harness.Cluster) {
	tokenFile, sender, receiver := connectWithToken(t, cluster, "temporary", 5*time.Second)
	harness.WaitUntil(t, "the token expires", func() bool {
		return strings.Contains(harness.RunCommand(t, "status", "--dir", cluster.Directory, "--token-file", tokenFile).Stderr, "expired at")
	})
	// A revocation makes each gateway check its connections again.
	cluster.RunCommand("token", "create", "unrelated")
	cluster.RunCommand("token", "revoke", "unrelated")
	expectDelivery(t, sender, receiver)
}

func checkCertificateExpiry(t *testing.T, cluster *harness.Cluster) {
	renewCertificate := func(id string, validity time.Duration) {
		must.Get(config.RenewCertificates(cluster.Directory, []string{id}, validity))
		if err := syscall.Kill(cluster.ReadPID(id), syscall.SIGHUP); err != nil {
			t.Fatal(err)
		}
	}
	waitForOutput := func(command, expected string) {
		t.Helper()
		harness.WaitUntil(t, command+" prints "+expected, func() bool {
			return strings.Contains(strings.Join(strings.Fields(cluster.RunCommand(command)), " "), expected)
		})
	}
	for _, id := range []string{"manager-1", "manager-2", "manager-3", "r4"} {
		renewCertificate(id, 29*24*time.Hour)
		waitForOutput("events", "certificate-expiring "+id)
	}
	waitForOutput("status", "r4: the certificate expires on")

	renewCertificate("west", 4*time.Second)
	waitForOutput("events", "certificate-expired west")
	waitForOutput("status", "Warning: west: the certificate expired on")
	harness.WaitUntil(t, "the managers end the watch and refuse the next one", func() bool {
		return strings.Contains(cluster.ReadLog("west"), "bad certificate")
	})
	renewCertificate("west", pki.DefaultValidity)
	harness.WaitUntil(t, "the warning ends", func() bool { return !strings.Contains(cluster.RunCommand("status"), "west") })
}
