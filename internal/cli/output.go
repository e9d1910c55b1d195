package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// writeJSON writes value as one indented JSON document.
func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// textTable writes rows in aligned columns.
type textTable struct{ writer *tabwriter.Writer }

// newTextTable starts a table. Without headers it has no header row.
func newTextTable(output io.Writer, headers ...any) textTable {
	table := textTable{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(headers) > 0 {
		table.addRow(headers...)
	}
	return table
}

// addRow formats each cell with fmt.Sprint. An empty cell becomes "-".
func (t textTable) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
		if texts[index] == "" {
			texts[index] = "-"
		}
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// startSection adds a blank line and a header row. The section has its own column widths.
func (t textTable) startSection(headers ...any) {
	t.addRow()
	t.addRow(headers...)
}

// flush writes the buffered rows.
func (t textTable) flush() error { return t.writer.Flush() }

// escapeText quotes text if it has a character that a terminal could interpret.
func escapeText(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsGraphic(character) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// formatMbps formats a rate in bit/s as a number of Mbit/s.
func formatMbps(bps int64) string {
	return strconv.FormatFloat(float64(bps)/1e6, 'f', 2, 64)
}
