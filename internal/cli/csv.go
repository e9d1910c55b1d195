package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"time"
)

// csvTable writes rows as RFC 4180 CSV.
type csvTable struct{ writer *csv.Writer }

func newCSVTable(output io.Writer, headers ...any) csvTable {
	table := csvTable{csv.NewWriter(output)}
	table.writer.UseCRLF = true
	table.addRow(headers...)
	return table
}

const (
	monthName = `jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?`
	// valueToken is a part of a number, an amount of money, a date or a time.
	valueToken = `([\d\s.,:/%()+\p{Sc}-]|` + monthName + `)`
)

// convertibleTextPattern matches the text that a spreadsheet would run as a formula, or convert to a number, a date, a time or a truth value.
// It also matches text that starts with an apostrophe, so removing one leading apostrophe always restores the original.
var convertibleTextPattern = regexp.MustCompile(`(?i)^(['\t\r]|\s*[=+\-@#]|\s*(true|false)\s*$|` + valueToken + `*(\d|` + monthName + `)(` + valueToken + `|[ap]m?|[et])*$)`)

// formatCSVCell makes a spreadsheet read a string as text, and a time as a time, in UTC. Spreadsheets read no time that has a zone.
func formatCSVCell(cell any) string {
	switch value := cell.(type) {
	case time.Time:
		return value.UTC().Format(time.DateTime)
	case string:
		if convertibleTextPattern.MatchString(value) {
			return "'" + value
		}
	}
	return fmt.Sprint(cell)
}

func (t csvTable) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = formatCSVCell(cell)
	}
	_ = t.writer.Write(texts) // flush returns the error.
}

func (t csvTable) flush() error {
	t.writer.Flush()
	return t.writer.Error()
}
