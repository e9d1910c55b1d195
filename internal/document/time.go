package document

import (
	"errors"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
)

const timeDescription = "a time with its zone, such as 2027-03-06T15:00:00Z or 2027-03-06T10:00:00-05:00"

// parseTime accepts RFC 3339, also without seconds, without the colon of the offset, and with the spaces of a YAML timestamp.
// It refuses a time without a zone, which YAML takes as UTC and a user may mean as local time.
func parseTime(text string) (time.Time, error) {
	text = strings.ReplaceAll(strings.Replace(strings.ToUpper(text), " ", "T", 1), " ", "")
	for _, layout := range [...]string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700"} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, errors.New("must be " + timeDescription)
}

var timeParsing = json.WithUnmarshalers(json.UnmarshalFunc(func(data []byte, destination *time.Time) error {
	var text *string
	err := json.Unmarshal(data, &text)
	if err == nil && text != nil {
		*destination, err = parseTime(*text)
	}
	return err
}))
