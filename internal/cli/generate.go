package cli

import (
	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func newGenerateCommand() *cobra.Command {
	return newParentCommand("generate", "Generate seeded topologies and workloads of any size",
		newGenerateTopologyCommand(), newGenerateWorkloadCommand())
}

func newGenerateTopologyCommand() *cobra.Command {
	var options generate.TopologyOptions
	var isJSON, hasPairs bool
	cmd := &cobra.Command{
		Use:   "topology",
		Short: "Write a topology whose capacities are sized to a peak load",
		Example: `  treecast generate topology --seed 7 > mesh.yaml
  treecast generate topology --ducts 40 --parallel-circuits 20 > ducts.yaml
  treecast generate topology --shape ocean --relays 24 --sites 40 --streams 100 > ocean.yaml
  treecast generate topology --relays 300 --sites 1000 --streams 4000 --json > growth.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, err := generate.BuildTopology(options)
			if err != nil {
				return wrapUsageError(err)
			}
			if hasPairs {
				network = topology.ConvertToPairs(network)
			}
			if isJSON {
				return writeJSON(cmd.OutOrStdout(), network)
			}
			return writeTopologyYAML(cmd.OutOrStdout(), network)
		},
	}
	flags := cmd.Flags()
	flags.StringVar((*string)(&options.Shape), "shape", string(generate.ShapeMesh), "mesh, ring (with thin chords) or ocean (several continents)")
	flags.IntVar(&options.RelayCount, "relays", 60, "number of relays")
	flags.IntVar(&options.LinkCount, "links", 0, "number of backbone links (default 3 for each relay; 4 for each 3 in a ring)")
	flags.IntVar(&options.DuctCount, "ducts", 0, "number of risk groups, each of 2 to 4 links that leave one relay in similar directions")
	flags.IntVar(&options.ParallelCircuitCount, "parallel-circuits", 0, "number of backbone links that get a second circuit")
	flags.IntVar(&options.SiteCount, "sites", 140, "number of sites")
	flags.IntSliceVar(&options.HomeCounts, "homes", []int{2}, "access links of a site, from 1 to 3; each site draws one element of the list")
	flags.BoolVar(&hasPairs, "pairs", false, "give each site two gateways, which share its access links")
	addTrafficFlags(cmd, &options.Seed, &options.Traffic, "number of concurrent streams that the capacities are sized to")
	addJSONFlag(cmd, &isJSON)
	return cmd
}

func newGenerateWorkloadCommand() *cobra.Command {
	var options generate.WorkloadOptions
	var topologyFile string
	cmd := &cobra.Command{
		Use:   "workload --topology FILE",
		Short: "Write a workload for a topology as JSON Lines",
		Long: `Write a workload for a topology as JSON Lines.

Sources follow a Zipf distribution over the sites in file order, the number of
receivers is log-uniform, and rates are 2 to 25 Mbit/s with a mean of 9.

--fault-interval adds faults. The leader is killed during the creates. After them
one sender sends ten times its rate, the busiest relay is killed and restarted
with an empty disk, and the busiest link is cut and healed.`,
		Example: `  treecast generate workload --topology mesh.yaml --seed 7 --fault-interval 8s > peak.jsonl
  treecast generate workload --topology mesh.yaml --streams 2000 --request-rate 0.11 --lifetime 1h > day.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, err := topology.Load(topologyFile)
			if err != nil {
				return wrapUsageError(err)
			}
			events, err := generate.BuildWorkload(network, options)
			if err != nil {
				return wrapUsageError(err)
			}
			return workload.Write(cmd.OutOrStdout(), events)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&topologyFile, "topology", "", "topology `file`")
	flags.Float64Var(&options.RequestRate, "request-rate", 50, "creates per second")
	flags.DurationVar(&options.MeanLifetime, "lifetime", 0, "mean time from a stream's create to its delete (default no deletes)")
	flags.Float64Var(&options.BookingRate, "booking-rate", 0, "book every stream ahead, in random order, at this many requests per second")
	flags.Float64Var(&options.PreemptibleFraction, "preemptible-fraction", 0, "fraction of the streams that the others may pre-empt")
	flags.Float64Var(&options.UpdateFraction, "update-fraction", 0, "fraction of the streams that get one update")
	flags.Float64Var(&options.BurstFraction, "burst-fraction", 0, "fraction of the senders that send half of their rate as a whole burst every 2 s")
	flags.BoolVar(&options.AllowExposed, "allow-exposed", false, "set allow_exposed in each create, which single-homed sites need")
	flags.DurationVar(&options.FaultInterval, "fault-interval", 0, "time between faults (default no faults)")
	addTrafficFlags(cmd, &options.Seed, &options.Traffic, "number of creates")
	requireFlags(cmd, "topology")
	return cmd
}

func addTrafficFlags(cmd *cobra.Command, seed *uint64, traffic *generate.Traffic, streamsUsage string) {
	flags := cmd.Flags()
	flags.Uint64Var(seed, "seed", 1, "random seed")
	flags.IntVar(&traffic.StreamCount, "streams", 400, streamsUsage)
	flags.IntVar(&traffic.MinReceiverCount, "min-receivers", 0, "minimum number of receivers of a stream (default 7% of the sites)")
	flags.IntVar(&traffic.MaxReceiverCount, "max-receivers", 0, "maximum number of receivers of a stream (default 86% of the sites)")
}
