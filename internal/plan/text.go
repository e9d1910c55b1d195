package plan

import (
	"encoding/base64"
	"fmt"
)

// MarshalText returns the binary format in base64, which keeps a plan compact inside JSON.
func (p *Plan) MarshalText() ([]byte, error) {
	data, err := p.MarshalBinary()
	return base64.StdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText reverses MarshalText. See UnmarshalBinary.
func (p *Plan) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("decode plan: %w", err)
	}
	return p.UnmarshalBinary(data)
}
