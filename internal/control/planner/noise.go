package planner

import (
	"math"
	"math/rand/v2"
)

const (
	// noiseAmplitude bounds the natural logarithm of the factor that perturbs a weight.
	noiseAmplitude = 1.5
	noiseLevelBits = 8

	fibonacciMultiplier = 0x9e3779b1
)

var noiseFactors = func() (factors [1 << noiseLevelBits]float64) {
	for level := range factors {
		factors[level] = math.Exp(noiseAmplitude * (2*float64(level)/float64(len(factors)-1) - 1))
	}
	return factors
}()

// noise is the key of a hash that gives each edge a log-uniform factor. The zero value gives every edge 1.
type noise uint32

func drawNoise(random *rand.Rand) noise { return noise(random.Uint32() | 1) }

func (n noise) getFactor(e edgeIndex) float64 {
	if n == 0 {
		return 1
	}
	hash := (uint32(e) + 1) * uint32(n)
	return noiseFactors[(hash^hash>>16)*fibonacciMultiplier>>(32-noiseLevelBits)]
}
