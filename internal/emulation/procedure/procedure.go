// Package procedure adds static types and cancellation to net/rpc, which
// connects a launcher to its nodes and to the launchers of other hosts.
package procedure

import (
	"context"
	"fmt"
	"io"
	"net/rpc"

	"golang.org/x/sync/errgroup"
)

const serviceName = "Service"

// None is the request or the response of a method that has none.
type None = struct{}

// Method is the name of a service's method with the signature func(Request, *Response) error.
type Method[Request, Response any] string

// Call invokes the method. If ctx ends first, the service may still execute the request.
func (m Method[Request, Response]) Call(ctx context.Context, client *rpc.Client, request Request) (Response, error) {
	var response Response
	done := make(chan error, 1)
	// Even sending can block, when the other process is paused.
	go func() { done <- client.Call(serviceName+"."+string(m), request, &response) }()
	select {
	case err := <-done:
		return response, err
	case <-ctx.Done():
		var zero Response
		return zero, context.Cause(ctx)
	}
}

// Send is Call without the response.
func (m Method[Request, Response]) Send(ctx context.Context, client *rpc.Client, request Request) error {
	_, err := m.Call(ctx, client, request)
	return err
}

// CallAll invokes the method on all clients at once, and returns the responses in their order.
func (m Method[Request, Response]) CallAll(ctx context.Context, clients []*rpc.Client, request Request) ([]Response, error) {
	responses := make([]Response, len(clients))
	group, ctx := errgroup.WithContext(ctx)
	for index, client := range clients {
		group.Go(func() (err error) {
			responses[index], err = m.Call(ctx, client, request)
			if err != nil {
				return fmt.Errorf("call %s on host %d: %w", m, index, err)
			}
			return nil
		})
	}
	return responses, group.Wait()
}

// Serve executes calls of service's methods concurrently, until the other end closes connection.
func Serve(connection io.ReadWriteCloser, service any) error {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, service); err != nil {
		return err
	}
	server.ServeConn(connection)
	return nil
}
