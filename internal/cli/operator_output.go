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
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/display"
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

// printDisplayTable prints a table that the console shows too.
func (p *printer) printDisplayTable(table display.Table) {
	var titles []string
	for _, column := range table.Columns {
		titles = append(titles, strings.ToUpper(column.Title))
	}
	printTable(p, strings.Join(titles, "\t"), table.Rows, func(row []string) (cells []any) {
		for _, cell := range row {
			cells = append(cells, cell)
		}
		return cells
	})
}

// printStatistics aligns the values of figures.
func (p *printer) printStatistics(indentation string, statistics []display.Statistic) {
	width := 0
	for _, statistic := range statistics {
		width = max(width, len(statistic.Label)+1)
	}
	for _, statistic := range statistics {
		p.printLine("%s%-*s %s", indentation, width, statistic.Label+":", quoteIfUnprintable(statistic.Value))
	}
}

// quoteIfUnprintable keeps control characters in users' text from reaching the terminal.
func quoteIfUnprintable(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}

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
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation; required without a terminal")
	return command
}

// askConfirmation asks before an irreversible step. Without a terminal it requires --yes.
func (s *operatorSession) askConfirmation(warning string) error {
	if isConfirmed, err := s.command.Flags().GetBool("yes"); err != nil || isConfirmed {
		return err
	}
	if getTerminalWidth(s.command.InOrStdin()) == 0 {
		return fmt.Errorf("there is no terminal to confirm on, so --yes is required; nothing was changed. %s", warning)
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
