package document

import (
	"encoding/json"
	"io"

	"go.yaml.in/yaml/v4"
)

// EncodeYAMLLine returns value as one line of YAML in flow style, with a final newline.
func EncodeYAMLLine(value any) ([]byte, error) {
	root, err := convertToNode(value)
	if err != nil {
		return nil, err
	}
	return dumpNode(root)
}

// WriteYAML writes value in block style, with each list of scalars in one line.
func WriteYAML(output io.Writer, value any) error {
	root, err := convertToNode(value)
	if err != nil {
		return err
	}
	selectBlockStyle(root)
	text, err := dumpNode(root)
	if err != nil {
		return err
	}
	_, err = output.Write(text)
	return err
}

func convertToNode(value any) (*yaml.Node, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	parsed, err := ParseYAML(text)
	if err != nil {
		return nil, err
	}
	removeQuotes(parsed.root)
	return parsed.root, nil
}

func dumpNode(root *yaml.Node) ([]byte, error) {
	return yaml.Dump(root, yaml.WithLineWidth(-1), yaml.WithQuotePreference(yaml.QuoteDouble))
}

func selectBlockStyle(node *yaml.Node) {
	if node.Kind == yaml.MappingNode || (len(node.Content) > 0 && node.Content[0].Kind != yaml.ScalarNode) {
		node.Style &^= yaml.FlowStyle
	}
	for _, child := range node.Content {
		selectBlockStyle(child)
	}
}

// removeQuotes leaves it to the encoder to quote the strings that need it.
func removeQuotes(node *yaml.Node) {
	node.Style &^= yaml.DoubleQuotedStyle
	for _, child := range node.Content {
		removeQuotes(child)
	}
}
