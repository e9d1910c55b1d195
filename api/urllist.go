package api

import (
	"encoding/json"
	"errors"
)

// URLList holds the output URLs of one site. In JSON it is one string or an array.
type URLList []string

// MarshalJSON encodes a list of one URL as a string, and any other list as an array.
func (l URLList) MarshalJSON() ([]byte, error) {
	if len(l) == 1 {
		return json.Marshal(l[0])
	}
	return json.Marshal(append([]string{}, l...))
}

// UnmarshalJSON decodes a string, an array of strings, or null as an empty list.
func (l *URLList) UnmarshalJSON(data []byte) error {
	var urls []string
	if json.Unmarshal(data, &urls) == nil {
		*l = urls
		return nil
	}
	var single string
	if json.Unmarshal(data, &single) != nil {
		// The value is not quoted because it may hold a passphrase.
		return errors.New("an output must be a URL or an array of URLs")
	}
	*l = URLList{single}
	return nil
}
