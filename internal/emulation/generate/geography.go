package generate

import (
	"math"
	"math/rand/v2"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	earthRadiusKm = 6371
	fiberKmPerMs  = 200
	// routeFactor is the length of a fiber route relative to the great circle.
	routeFactor      = 1.3
	equipmentDelayMs = 0.2
	// siteSpreadDegrees is the largest offset of a site from its first home, on each axis.
	siteSpreadDegrees = 0.8
)

// position is a point on the earth.
type position struct {
	latitude, longitude float64
	// x, y and z are its unit vector.
	x, y, z float64
}

// newPosition rounds the coordinates to 0.01 degrees.
func newPosition(latitude, longitude float64) position {
	latitude, longitude = math.Round(latitude*100)/100, math.Round(longitude*100)/100
	sinLatitude, cosLatitude := math.Sincos(latitude * math.Pi / 180)
	sinLongitude, cosLongitude := math.Sincos(longitude * math.Pi / 180)
	return position{latitude, longitude, cosLatitude * cosLongitude, cosLatitude * sinLongitude, sinLatitude}
}

func (p position) drawNearby(random *rand.Rand) position {
	return area{
		p.latitude - siteSpreadDegrees, p.latitude + siteSpreadDegrees,
		p.longitude - siteSpreadDegrees, p.longitude + siteSpreadDegrees,
	}.drawPosition(random)
}

func (p position) buildNode(id string) api.TopologyNode {
	return api.TopologyNode{ID: id, Latitude: &p.latitude, Longitude: &p.longitude}
}

// computeChord returns the straight-line distance on the unit sphere. It orders pairs
// as the great-circle distance does.
func computeChord(a, b position) float64 {
	x, y, z := a.x-b.x, a.y-b.y, a.z-b.z
	return math.Sqrt(x*x + y*y + z*z)
}

// computeDelayMs returns the one-way delay of a link, rounded to 0.1 ms.
func computeDelayMs(a, b position) float64 {
	distanceKm := 2 * math.Asin(computeChord(a, b)/2) * earthRadiusKm
	return math.Round((equipmentDelayMs+routeFactor*distanceKm/fiberKmPerMs)*10) / 10
}

// area is a rectangle in degrees.
type area struct{ south, north, west, east float64 }

// continents approximates North America, Europe and East Asia.
var continents = []area{{27, 48, -122, -71}, {38, 58, -8, 25}, {22, 40, 110, 140}}

func (a area) drawPosition(random *rand.Rand) position {
	return a.interpolate(random.Float64(), random.Float64())
}

// getEllipsePosition returns the point at fraction of a turn on the ellipse inscribed in a.
func (a area) getEllipsePosition(fraction float64) position {
	sine, cosine := math.Sincos(2 * math.Pi * fraction)
	return a.interpolate((1+sine)/2, (1+cosine)/2)
}

func (a area) interpolate(northFraction, eastFraction float64) position {
	return newPosition(a.south+northFraction*(a.north-a.south), a.west+eastFraction*(a.east-a.west))
}
