package generate

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	minSiteCount   = 2
	maxStreamCount = 1_000_000

	// The site of rank k is a source, or a receiver, in proportion to k to the power of minus these.
	sourceZipfExponent   = 0.8
	receiverZipfExponent = 0.25
	// By default a stream has between these fractions of the sites as receivers: 10 to 120 of 140.
	minReceiverFraction = 1.0 / 14
	maxReceiverFraction = 6.0 / 7
	reliableFraction    = 0.6
)

// The rates of the streams and their weights. The mean is 9 Mbit/s.
var (
	ratesMbps   = []float64{2, 4, 6, 8, 12, 18, 25}
	rateWeights = []float64{12, 17, 21, 18, 15, 10, 7}
)

// Traffic describes a set of streams. The number of receivers is log-uniform between the two counts.
type Traffic struct {
	StreamCount int
	// MinReceiverCount and MaxReceiverCount default, when zero, to 7% and 86% of the sites.
	MinReceiverCount int
	MaxReceiverCount int
}

// weightedDistribution holds cumulative weights.
type weightedDistribution []float64

func newWeightedDistribution(weights []float64) weightedDistribution {
	cumulative := slices.Clone(weights)
	for index := 1; index < len(cumulative); index++ {
		cumulative[index] += cumulative[index-1]
	}
	return cumulative
}

func (d weightedDistribution) drawIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(d, random.Float64()*d[len(d)-1])
	return index
}

func newZipfDistribution(count int, exponent float64) weightedDistribution {
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -exponent)
	}
	return newWeightedDistribution(weights)
}

// sampledStream is a stream whose sites are indices into the topology's sites.
type sampledStream struct {
	source    int
	receivers []int
	rateMbps  float64
	mode      api.Mode
}

type streamSampler struct {
	Traffic
	random                    *rand.Rand
	sources, receivers, rates weightedDistribution
}

func newStreamSampler(traffic Traffic, siteCount int, random *rand.Rand) (*streamSampler, error) {
	if err := checkRange("site count", siteCount, minSiteCount, topology.MaxNodeCount); err != nil {
		return nil, err
	}
	countSites := func(fraction float64) int {
		return min(max(1, int(math.Round(fraction*float64(siteCount)))), siteCount-1)
	}
	traffic.MaxReceiverCount = cmp.Or(traffic.MaxReceiverCount, min(max(traffic.MinReceiverCount, countSites(maxReceiverFraction)), siteCount-1))
	traffic.MinReceiverCount = cmp.Or(traffic.MinReceiverCount, min(traffic.MaxReceiverCount, countSites(minReceiverFraction)))
	if err := cmp.Or(
		checkRange("stream count", traffic.StreamCount, 1, maxStreamCount),
		checkRange("maximum receiver count", traffic.MaxReceiverCount, 1, siteCount-1),
		checkRange("minimum receiver count", traffic.MinReceiverCount, 1, traffic.MaxReceiverCount),
	); err != nil {
		return nil, err
	}
	return &streamSampler{
		Traffic:   traffic,
		random:    random,
		sources:   newZipfDistribution(siteCount, sourceZipfExponent),
		receivers: newZipfDistribution(siteCount, receiverZipfExponent),
		rates:     newWeightedDistribution(rateWeights),
	}, nil
}

func (s *streamSampler) drawStream() sampledStream {
	stream := sampledStream{source: s.sources.drawIndex(s.random), rateMbps: s.drawRateMbps(), mode: api.ModeBestEffort}
	if s.random.Float64() < reliableFraction {
		stream.mode = api.ModeReliable
	}
	ratio := float64(s.MaxReceiverCount) / float64(s.MinReceiverCount)
	receiverCount := int(math.Round(float64(s.MinReceiverCount) * math.Pow(ratio, s.random.Float64())))
	isSelected := make([]bool, len(s.receivers))
	isSelected[stream.source] = true
	for len(stream.receivers) < receiverCount {
		if receiver := s.receivers.drawIndex(s.random); !isSelected[receiver] {
			isSelected[receiver] = true
			stream.receivers = append(stream.receivers, receiver)
		}
	}
	slices.Sort(stream.receivers)
	return stream
}

func (s *streamSampler) drawRateMbps() float64 { return ratesMbps[s.rates.drawIndex(s.random)] }
