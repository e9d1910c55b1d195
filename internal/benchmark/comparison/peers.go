package comparison

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	probeStream = 1
	// connectTime lets a chain connect before the sender starts, and then fill its buffers.
	connectTime = 2 * time.Second
)

// chainAddresses are the UDP addresses along a chain, in the order of the traffic.
type chainAddresses struct{ input, relay, receiver, output netip.AddrPort }

// chain is the command lines of three processes that carry UDP over another protocol.
type chain struct{ sender, relay, receiver []string }

func buildSRTChain(addresses chainAddresses, passphrase string) chain {
	formatURL := func(address netip.AddrPort, mode string) string {
		return fmt.Sprintf("srt://%s?mode=%s&passphrase=%s", address, mode, passphrase)
	}
	buildCommand := func(from, to string) []string { return []string{"srt-live-transmit", "-q", from, to} }
	return chain{
		sender:   buildCommand(fmt.Sprintf("udp://%s?rcvbuf=4000000", addresses.input), formatURL(addresses.relay, "caller")),
		relay:    buildCommand(formatURL(addresses.relay, "listener"), formatURL(addresses.receiver, "caller")),
		receiver: buildCommand(formatURL(addresses.receiver, "listener"), "udp://"+addresses.output.String()),
	}
}

// buildRISTChain encrypts only the relay's output, because rist2rist takes its
// input in the simple profile, which has no encryption. That favours librist.
func buildRISTChain(addresses chainAddresses, passphrase string) chain {
	buildCommand := func(program, from, to string, options ...string) []string {
		return append([]string{program, "-S", "0", "-v", "3", "-i", from, "-o", to}, options...)
	}
	relay, receiver := addresses.relay.String(), fmt.Sprintf("%s?aes-type=128&secret=%s", addresses.receiver, passphrase)
	return chain{
		sender:   buildCommand("ristsender", "udp://@"+addresses.input.String(), "rist://"+relay, "-p", "0"),
		relay:    buildCommand("rist2rist", "rist://@"+relay, "rist://"+receiver),
		receiver: buildCommand("ristreceiver", "rist://@"+receiver, "udp://"+addresses.output.String()),
	}
}

// measurePeer sends one evenly paced stream through a chain and measures the process in its middle.
func measurePeer(ctx context.Context, buildChain func(chainAddresses, string) chain, rateBps float64, duration time.Duration) (Efficiency, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := probe.NewOutsideClient(probe.NewClock(monotime.ReadHostClock()))
	go client.Run(ctx)
	addresses, err := openChainEnds(client)
	if err != nil {
		return Efficiency{}, err
	}
	commands := buildChain(addresses, rand.Text())
	_, receiverErr := startProcess(ctx, commands.receiver)
	relay, relayErr := startProcess(ctx, commands.relay)
	_, senderErr := startProcess(ctx, commands.sender)
	if err := errors.Join(receiverErr, relayErr, senderErr); err != nil {
		return Efficiency{}, err
	}
	time.Sleep(connectTime)
	client.SetRates(probe.Rates{probeStream: {StreamBps: rateBps, Factor: 1}})
	time.Sleep(2 * connectTime)
	return measureRelay(client, relay, duration)
}

func openChainEnds(client *probe.OutsideClient) (chainAddresses, error) {
	input, inputErr := findFreeEvenPort()
	relay, relayErr := findFreeEvenPort()
	receiver, receiverErr := findFreeEvenPort()
	output, outputErr := client.OpenReceiver(probeStream, probeStream)
	err := errors.Join(inputErr, relayErr, receiverErr, outputErr, client.OpenSender(probeStream, input))
	return chainAddresses{input: input, relay: relay, receiver: receiver, output: output}, err
}

// findFreeEvenPort returns a loopback address that suits RIST, which sends RTCP to the next port.
func findFreeEvenPort() (netip.AddrPort, error) {
	for {
		socket, err := udpbatch.Listen("127.0.0.1:0", udpbatch.Options{})
		if err != nil {
			return netip.AddrPort{}, err
		}
		if err := socket.Close(); err != nil || socket.LocalAddress().Port()%2 == 0 {
			return socket.LocalAddress(), err
		}
	}
}

// startProcess starts a program that ends with ctx, or with this process.
func startProcess(ctx context.Context, arguments []string) (procfs.Proc, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return procfs.Proc{}, err
	}
	go func() { _ = command.Wait() }()
	return procfs.NewProc(command.Process.Pid)
}

func measureRelay(client *probe.OutsideClient, relay procfs.Proc, duration time.Duration) (Efficiency, error) {
	countMessages := func() (count uint64) {
		client.AccessSet(func(set *probe.Set) { count = set.CopyRecords().Receptions[0].MessageCount })
		return count
	}
	before, beforeErr := relay.Stat()
	firstCount, startedAt := countMessages(), time.Now()
	time.Sleep(duration)
	after, afterErr := relay.Stat()
	messageCount, seconds := countMessages()-firstCount, time.Since(startedAt).Seconds()
	if messageCount == 0 {
		return Efficiency{}, errors.New("no message was delivered")
	}
	gbps := float64(messageCount) * probe.MessageSize * 8 / seconds / 1e9
	return newEfficiency(gbps, (after.CPUTime()-before.CPUTime())/seconds), errors.Join(beforeErr, afterErr)
}
