// Command native shows the client package: it creates a stream, sends three
// messages from one site, and prints them as they arrive at another.
//
//	treecast up --dir /tmp/cluster &
//	go run ./examples/native -config /tmp/cluster/cluster.json
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

const streamID = "native-example"

func main() {
	clusterFile := flag.String("config", "cluster.json", "the cluster's cluster.json")
	source := flag.String("source", "nyc-1", "site that sends")
	destination := flag.String("receiver", "lax-1", "site that receives")
	flag.Parse()
	if err := runExample(context.Background(), *clusterFile, *source, *destination); err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context, clusterFile, source, destination string) error {
	cluster, err := client.Load(clusterFile)
	if err != nil {
		return err
	}
	defer cluster.Close()
	spec := api.StreamSpec{Source: source, Receivers: []string{destination}, RateMbps: 1}
	if _, err := cluster.CreateStream(ctx, streamID, spec); err != nil {
		return err
	}

	// The stream is live, so the receiver connects first.
	receiver, err := cluster.OpenReceiver(ctx, streamID, destination)
	if err != nil {
		return err
	}
	defer receiver.Close()
	if err := sendMessages(ctx, cluster); err != nil {
		return err
	}
	if err := printMessages(receiver); err != nil {
		return err
	}
	_, err = cluster.DeleteStream(ctx, streamID)
	return err
}

func sendMessages(ctx context.Context, cluster *client.Client) error {
	sender, err := cluster.OpenSender(ctx, streamID)
	if err != nil {
		return err
	}
	defer sender.Close()
	if err := sender.Send([]byte("one"), []byte("two"), []byte("three")); err != nil {
		return err
	}
	return sender.Finish()
}

func printMessages(receiver *client.Receiver) error {
	for {
		switch message, err := receiver.Receive(); {
		case errors.Is(err, io.EOF):
			return nil
		case errors.As(err, new(*client.DiscontinuityError)):
			log.Print(err) // messages are missing here, and the stream goes on
		case err != nil:
			return err
		default:
			fmt.Printf("%s\n", message)
		}
	}
}
