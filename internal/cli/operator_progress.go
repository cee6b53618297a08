package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
)

const (
	eraseLine = "\r\x1b[K"
	// maxBarWidth leaves half of 80 columns to the text.
	maxBarWidth = 40
)

// progressDisplay shows a run's progress: one redrawn line on a terminal, and plain lines elsewhere.
type progressDisplay struct {
	output       io.Writer
	startTime    time.Time
	lastLineTime time.Time
	lastNotice   string
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	return &progressDisplay{output: output, startTime: time.Now()}
}

// writeText ignores errors: losing the progress display must not end the wait.
func (d *progressDisplay) writeText(text string) { _, _ = io.WriteString(d.output, text) }

// newProgressDisplay keeps standard output free for a JSON result.
func (s *operatorSession) newProgressDisplay() *progressDisplay {
	if s.isJSON {
		return newProgressDisplay(s.command.ErrOrStderr())
	}
	return newProgressDisplay(s.output)
}

// showStatus displays the result of one poll. pollErr is set if the cluster did not answer.
func (d *progressDisplay) showStatus(run control.RunStatus, pollErr error) {
	var notice, line string
	if run.State == control.RunStalled || run.State == control.RunPaused || run.Retrying {
		notice = string(run.State) + ": " + run.Message
	} else if run.ExtensionCount > 0 {
		notice = fmt.Sprintf("extension %d: writes during the run unbalanced the pools, so the total has grown", run.ExtensionCount)
	}
	if width := getTerminalWidth(d.output); width > 0 && run.RunID != 0 {
		line = formatProgressBar(run, width-1)
	} else if run.State.IsActive() {
		line = formatProgress(run)
	}
	d.showLine(notice, line, pollErr)
}

// showLine displays a line of progress, and a notice when that changes. Either may be empty.
func (d *progressDisplay) showLine(notice, line string, pollErr error) {
	width := getTerminalWidth(d.output)
	if pollErr != nil {
		notice = "waiting for the cluster: " + pollErr.Error()
	}
	// Plain lines become rarer as the run goes on, so that a log of several days stays readable.
	isLineDue := time.Since(d.lastLineTime) >= min(max(time.Since(d.startTime)/20, time.Second), time.Minute)
	if width > 0 {
		d.writeText(eraseLine)
	}
	if notice != d.lastNotice && (isLineDue || d.lastNotice == "") {
		if d.lastNotice = notice; notice != "" {
			d.writeText(quoteIfUnprintable(notice) + "\n")
			d.lastLineTime = time.Now()
		}
	}
	switch {
	case line == "":
	case width > 0:
		d.writeText(line[:min(len(line), width-1)])
	case isLineDue && pollErr == nil:
		d.writeText(line + "\n")
		d.lastLineTime = time.Now()
	}
}

func (d *progressDisplay) endDisplay() {
	if getTerminalWidth(d.output) > 0 {
		d.writeText("\n")
	}
}

func formatProgress(run control.RunStatus) string {
	failures := ""
	if run.FailedVersions > 0 {
		failures = fmt.Sprintf("  %s failed", humanize.Comma(run.FailedVersions))
	}
	if run.WaitingVersions > 0 {
		failures += fmt.Sprintf("  %s waiting", humanize.Comma(run.WaitingVersions))
	}
	return fmt.Sprintf("%6s  %s/%s versions%s  %s/s  ETA %s  %s/s", display.FormatProgress(run.Progress),
		humanize.Comma(run.MovedVersions+run.BodilessVersions+run.DeletedVersions), humanize.Comma(run.TotalVersions), failures,
		humanize.Comma(int64(run.VersionsPerSecond)), display.FormatETA(run), display.FormatBytes(int64(run.BytesPerSecond)))
}

// formatProgressBar returns at most width characters, because a wrapped line cannot be redrawn.
func formatProgressBar(run control.RunStatus, width int) string {
	text := formatProgress(run)
	reservedWidth := 58 + 2*len(humanize.Comma(run.TotalVersions)) // constant during a run, so the bar keeps its size
	if barWidth := min(width-reservedWidth, maxBarWidth); barWidth >= 5 {
		filledWidth := int(run.Progress * float64(barWidth))
		text = "[" + strings.Repeat("#", filledWidth) + strings.Repeat("-", barWidth-filledWidth) + "] " + text
	}
	return text[:min(len(text), width)]
}
