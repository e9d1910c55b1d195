package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/benchmark/gatewayload"
)

func newGatewayCommand() *cobra.Command {
	var options gatewayload.Options
	cmd := newBenchmarkCommand("gateway", "Measure a gateway that plays out to many UDP outputs", 10*time.Second,
		func(ctx context.Context, seed uint64, duration time.Duration) (any, error) {
			options.Seed = seed
			options.Duration = duration
			return gatewayload.Run(ctx, options)
		})
	addBinaryFlag(cmd, &options.Binary)
	cmd.Flags().IntVar(&options.StreamCount, "streams", 400, "number of streams")
	cmd.Flags().IntVar(&options.FanOut, "fan-out", 1, "number of outputs of each stream")
	cmd.Flags().Float64Var(&options.OutputGbps, "output-gbps", 3, "payload rate of all outputs together")
	cmd.Flags().BoolVar(&options.UsesOffload, "offload", false, "give each input and output the option offload=1")
	return cmd
}
