package document

import (
	"encoding/json"

	"go.yaml.in/yaml/v4"
)

// EncodeYAMLLine returns value as one line of YAML in flow style, with a final newline.
func EncodeYAMLLine(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	parsed, err := ParseYAML(text)
	if err != nil {
		return nil, err
	}
	removeQuotes(parsed.root)
	return yaml.Dump(parsed.root, yaml.WithLineWidth(-1), yaml.WithQuotePreference(yaml.QuoteDouble))
}

// removeQuotes leaves it to the encoder to quote the strings that need it.
func removeQuotes(node *yaml.Node) {
	node.Style &^= yaml.DoubleQuotedStyle
	for _, child := range node.Content {
		removeQuotes(child)
	}
}
