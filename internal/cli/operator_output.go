package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/poolstore/poolstore/internal/admin"
)

// printer writes a command's result. With --json, standard output receives exactly one JSON value.
type printer struct {
	output    io.Writer
	isJSON    bool
	hasResult bool
	writeErr  error // the first failure of output
}

func (p *printer) printResult(value any, printText func()) error {
	p.hasResult = true
	if !p.isJSON {
		printText()
		return p.writeErr
	}
	encoder := json.NewEncoder(p.output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func (p *printer) printJSONError(err error) {
	if !p.isJSON || p.hasResult {
		return
	}
	failure, isAPIError := errors.AsType[*admin.Error](err)
	if !isAPIError {
		failure = &admin.Error{Code: admin.CodeRefused, Message: err.Error()}
		if errors.As(err, &operatorUsageError{}) {
			failure.Code = admin.CodeInvalidRequest
		}
	}
	p.writeErr = p.printResult(failure, nil)
}

func (p *printer) printLine(format string, arguments ...any) {
	_, err := fmt.Fprintf(p.output, format+"\n", arguments...)
	p.writeErr = cmp.Or(p.writeErr, err)
}

// printTable prints one row per item under header, whose columns are separated by tabs.
func printTable[Item any](p *printer, header string, items []Item, getCells func(Item) []any) {
	writer := tabwriter.NewWriter(p.output, 0, 0, 2, ' ', 0)
	table := printer{output: writer}
	table.printLine("%s", header)
	for _, item := range items {
		var texts []string
		for _, cell := range getCells(item) {
			texts = append(texts, cmp.Or(quoteIfUnprintable(fmt.Sprint(cell)), "-"))
		}
		table.printLine("%s", strings.Join(texts, "\t"))
	}
	p.writeErr = cmp.Or(p.writeErr, table.writeErr, writer.Flush())
}

// quoteIfUnprintable keeps control characters in users' text from reaching the terminal.
func quoteIfUnprintable(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

func formatPercent(part, whole int64) string {
	if whole <= 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}

func formatSeconds(seconds float64) string {
	duration := time.Duration(seconds * float64(time.Second))
	switch {
	case duration < 10*time.Second:
		return fmt.Sprintf("%.1fs", seconds)
	case duration >= 48*time.Hour:
		return fmt.Sprintf("%.1f days", duration.Hours()/24)
	}
	return duration.Round(time.Second).String()
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

// getTerminalWidth returns zero unless stream is a terminal.
func getTerminalWidth(stream any) int {
	file, isFile := stream.(*os.File)
	if !isFile || !term.IsTerminal(int(file.Fd())) {
		return 0
	}
	width, _, _ := term.GetSize(int(file.Fd()))
	return cmp.Or(max(width, 0), 100)
}

func addConfirmationFlag(command *cobra.Command) *cobra.Command {
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation on a terminal")
	return command
}

// askConfirmation asks before an irreversible step, but only on a terminal.
func (s *operatorSession) askConfirmation(warning string) error {
	if isConfirmed, err := s.command.Flags().GetBool("yes"); err != nil || isConfirmed || getTerminalWidth(s.command.InOrStdin()) == 0 {
		return err
	}
	s.command.PrintErrf("%s Continue? [y/N] ", warning)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(s.command.InOrStdin()).ReadString('\n') // an error leaves no "y"
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-s.ctx.Done():
	}
	return errors.New("cancelled; nothing was changed")
}
