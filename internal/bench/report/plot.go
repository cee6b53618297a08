package report

import (
	"errors"
	"fmt"
	"html"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Layout of the plot, in pixels.
const (
	plotWidth    = 960
	marginLeft   = 80
	marginTop    = 64
	panelWidth   = plotWidth - marginLeft - 24
	panelHeight  = 150
	panelSpacing = panelHeight + 50
)

// rateWindow smooths the move rate, because nodes report progress in steps.
const rateWindow = 3 * time.Second

type point struct{ x, y float64 }

type panel struct {
	title       string
	logarithmic bool
	points      []point
}

// Plot returns an SVG image of the move rate, the clients' p99 and their
// request rate over time, with the phases and faults marked.
func (d *Document) Plot() (string, error) {
	if d.Traffic == nil || len(d.Traffic.Timeline) == 0 {
		return "", errors.New("nothing to plot: the results contain no traffic")
	}
	origin, duration := d.Traffic.Start, d.Traffic.End.Sub(d.Traffic.Start).Seconds()
	toX := func(seconds float64) float64 { return marginLeft + min(max(seconds/duration, 0), 1)*panelWidth }
	panels := d.buildPanels()
	bottom := marginTop + (len(panels)-1)*panelSpacing + panelHeight

	var svg strings.Builder
	fmt.Fprintf(&svg,
		`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n",
		plotWidth, bottom+44)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	drawInterval := func(interval Interval, color string, top int) {
		left, right := toX(interval.Start.Sub(origin).Seconds()), toX(interval.End.Sub(origin).Seconds())
		fmt.Fprintf(&svg,
			`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="%s" opacity="0.13"/><text x="%.1f" y="%d" fill="%s">%s</text>`+"\n",
			left, top, max(right-left, 1), bottom-top, color, left+2, top+11, color, html.EscapeString(interval.Name))
	}
	for _, phase := range d.Phases {
		drawInterval(phase.Interval, "#555", 4)
	}
	for index, fault := range d.Faults {
		drawInterval(fault, "#c22", 18+index%2*13)
	}
	for index, current := range panels {
		current.writeSVG(&svg, float64(marginTop+index*panelSpacing), toX)
	}
	for seconds, step := 0.0, chooseTickStep(duration/2); seconds <= duration; seconds += step {
		fmt.Fprintf(&svg, `<text x="%.1f" y="%d" text-anchor="middle">%.0f</text>`+"\n", toX(seconds), bottom+16, seconds)
	}
	fmt.Fprintf(&svg, `<text x="%d" y="%d" text-anchor="middle">seconds since the traffic began</text></svg>`+"\n",
		marginLeft+panelWidth/2, bottom+36)
	return svg.String(), nil
}

func (d *Document) buildPanels() []panel {
	moves := panel{title: "Versions moved per second", points: []point{{}}}
	for _, phase := range d.Phases {
		previous := Progress{Time: phase.Start}
		moves.points = append(moves.points, point{x: phase.Start.Sub(d.Traffic.Start).Seconds()})
		for _, sample := range phase.Samples {
			elapsed, remaining := sample.Time.Sub(previous.Time), phase.GetMoved().Time.Sub(sample.Time)
			if elapsed > 0 && (remaining == 0 || min(elapsed, remaining) >= rateWindow) {
				end, rate := sample.Time.Sub(d.Traffic.Start).Seconds(), float64(
					sample.Versions-previous.Versions,
				)/elapsed.Seconds()
				moves.points, previous = append(moves.points, point{end - elapsed.Seconds(), rate}, point{end, rate}), sample
			}
		}
		moves.points = append(moves.points, point{x: phase.End.Sub(d.Traffic.Start).Seconds()})
	}
	latencies := panel{title: "Client p99 in each second, all operations (ms)", logarithmic: true}
	requests := panel{title: "Successful client requests per second"}
	for _, second := range slices.Sorted(maps.Keys(d.Traffic.Timeline)) {
		total, x := d.Traffic.Timeline[second].GetTotal(), time.Unix(second, 5e8).Sub(d.Traffic.Start).Seconds()
		latencies.points = append(latencies.points, point{x, math.Log10(max(GetMilliseconds(total, 0.99), 1))})
		requests.points = append(requests.points, point{x, float64(total.Count - total.ErrorCount)})
	}
	return []panel{moves, latencies, requests}
}

// chooseTickStep returns 1, 2 or 5 times a power of ten that divides span into at most five steps.
func chooseTickStep(span float64) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if step := factor * magnitude; step*5 >= span {
				return step
			}
		}
	}
}

func (p *panel) writeSVG(svg *strings.Builder, top float64, toX func(float64) float64) {
	highest := 1.0
	for _, current := range p.points {
		highest = max(highest, current.y)
	}
	step := chooseTickStep(highest)
	highest = math.Ceil(highest/step) * step
	toY := func(value float64) float64 { return top + panelHeight*(1-max(value, 0)/highest) }
	for value := 0.0; value <= highest; value += step {
		label := value
		if p.logarithmic {
			label = math.Pow(10, value)
		}
		fmt.Fprintf(svg, `<path d="M%d %.1fh%d" stroke="#ccc"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`+"\n",
			marginLeft, toY(value), panelWidth, marginLeft-6, toY(value)+4, humanize.Comma(int64(label)))
	}
	fmt.Fprintf(svg,
		`<text x="%d" y="%.1f" font-weight="bold">%s</text><polyline fill="none" stroke="#1f5fa8" stroke-width="1.5" points="`,
		marginLeft, top-6, p.title)
	for _, current := range p.points {
		fmt.Fprintf(svg, "%.1f,%.1f ", toX(current.x), toY(current.y))
	}
	svg.WriteString("\"/>\n")
}
