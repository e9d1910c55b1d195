package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// machine is what the runner may use.
type machine struct {
	cores []string
	// namespacePrefix runs the command that follows it in a new network namespace. It is nil if the user may create none.
	namespacePrefix []string
}

// shard is the prefix of a command that runs on cores and in a network namespace that no other shard uses.
type shard []string

func inspectMachine(ctx context.Context, results *report) (machine, error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return machine{}, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var host machine
	for core := 0; len(host.cores) < affinity.Count(); core++ {
		if affinity.IsSet(core) {
			host.cores = append(host.cores, strconv.Itoa(core))
		}
	}

	const enableLoopback = `PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec "$@"`
	prefix := []string{"unshare", "--net", "sh", "-c", enableLoopback, "sh"}
	if os.Geteuid() != 0 {
		// The tests keep the user's id, and get none of the user namespace's capabilities.
		prefix = slices.Insert(prefix, 1, "--map-current-user", "--keep-caps")
		prefix = append(prefix, "setpriv", "--inh-caps=-all", "--ambient-caps=-all")
	}
	if _, err := runCommand(ctx, "", prefix[0], slices.Concat(prefix[1:], []string{"true"})...); err != nil {
		results.printProgress(fmt.Sprint("no network namespace is available, so packages run one at a time: ", err))
		return host, nil
	}
	host.namespacePrefix = prefix
	return host, nil
}

// divideIntoShards returns as many shards with at least minCoreCount cores as fit, or one with all cores.
func (m machine) divideIntoShards(minCoreCount int) []shard {
	if m.namespacePrefix == nil {
		return []shard{nil}
	}
	shards := make([]shard, max(1, len(m.cores)/minCoreCount))
	for index := range shards {
		cores := m.cores[index*len(m.cores)/len(shards) : (index+1)*len(m.cores)/len(shards)]
		shards[index] = append(shard{"taskset", "--cpu-list", strings.Join(cores, ",")}, m.namespacePrefix...)
	}
	return shards
}
