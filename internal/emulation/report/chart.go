package report

import (
	"fmt"
	"math"
	"strings"
)

// The size of a chart's plot area in SVG units. page.html adds the margins.
const (
	plotWidth  = 900
	plotHeight = 180
)

// chart is the geometry of one SVG chart, which page.html draws.
type chart struct {
	Title, Caption string
	X, Y           axis
	// Line is the value of a polyline's points attribute.
	Line    string
	Bars    []bar
	Markers []tick
}

// axis is a linear scale from zero to a round maximum.
type axis struct {
	Label           string
	Ticks           []tick
	maximum, length float64
	isInverted      bool
}

type tick struct {
	Position float64
	Label    string
}

type bar struct {
	X, Y, Width, Height float64
	Tooltip             string
}

func newChart(title, caption, xLabel string, xLimit float64, yLabel string, yLimit float64) chart {
	const xTickCount, yTickCount = 12, 5
	return chart{
		Title: title, Caption: caption,
		X: axis{Label: xLabel, length: plotWidth}.fitTicks(xLimit, xTickCount),
		Y: axis{Label: yLabel, length: plotHeight, isInverted: true}.fitTicks(yLimit, yTickCount),
	}
}

// selectStep returns the smallest step of 1, 2 or 5 times a power of ten of which maxCount cover limit.
func selectStep(limit, maxCount float64) float64 {
	if limit <= 0 {
		return 1
	}
	power := math.Pow(10, math.Floor(math.Log10(limit/maxCount)))
	for _, multiple := range []float64{1, 2, 5} {
		if multiple*power*maxCount >= limit {
			return multiple * power
		}
	}
	return 10 * power
}

func (a axis) fitTicks(limit, maxCount float64) axis {
	step := selectStep(limit, maxCount)
	stepCount := max(1, math.Ceil(limit/step))
	a.maximum = stepCount * step
	for index := range int(stepCount) + 1 {
		value := float64(index) * step
		a.Ticks = append(a.Ticks, tick{a.locateValue(value), fmt.Sprintf("%.6g", value)})
	}
	return a
}

func (a axis) locateValue(value float64) float64 {
	if a.isInverted {
		value = a.maximum - value
	}
	return roundToDecimals(value/a.maximum*a.length, 1)
}

func (c *chart) setLine(xs, ys []float64) {
	var points strings.Builder
	for index := range xs {
		fmt.Fprintf(&points, "%v,%v ", c.X.locateValue(xs[index]), c.Y.locateValue(ys[index]))
	}
	c.Line = points.String()
}

func (c *chart) addBar(start, end, value float64, tooltip string) {
	left, top := c.X.locateValue(start), c.Y.locateValue(value)
	c.Bars = append(c.Bars, bar{
		X: left, Y: top, Width: roundToDecimals(c.X.locateValue(end)-left, 1), Height: roundToDecimals(plotHeight-top, 1), Tooltip: tooltip,
	})
}
