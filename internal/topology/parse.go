package topology

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/palomar-broadcast/treecast/api"
)

// Load reads and validates the topology file at path.
func Load(path string) (api.Topology, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return api.Topology{}, fmt.Errorf("read topology: %w", err)
	}
	return Parse(path, data)
}

// Parse decodes and validates a YAML or JSON topology. Unknown fields are errors.
// An error starts with name and, where it concerns one entry, the line number.
func Parse(name string, data []byte) (api.Topology, error) {
	var topology api.Topology
	root, err := parseDocument(data)
	if err == nil {
		err = decodeDocument(root, &topology)
	}
	if err != nil {
		return api.Topology{}, locateError(name, root, err)
	}
	return topology, nil
}

func parseDocument(data []byte) (ast.Node, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	file, err := parser.ParseBytes(text, 0)
	if err != nil {
		return nil, fmt.Errorf("parse YAML: %w", err)
	}
	documents := slices.DeleteFunc(file.Docs, func(document *ast.DocumentNode) bool {
		return document.Body == nil || document.Body.Type() == ast.DirectiveType
	})
	if len(documents) == 0 {
		return nil, errors.New("file is empty")
	}
	if len(documents) > 1 {
		return nil, fmt.Errorf("file has %d YAML or JSON documents, must have 1", len(documents))
	}
	return documents[0].Body, nil
}

func decodeDocument(root ast.Node, topology *api.Topology) error {
	for _, node := range ast.Filter(ast.MappingValueType, root) {
		if field, isField := node.(*ast.MappingValueNode); isField {
			preserveSpelling(field)
		}
	}
	if err := yaml.NodeToValue(root, topology, yaml.Strict()); err != nil {
		return fmt.Errorf("decode topology: %w", err)
	}
	if err := Validate(*topology); err != nil {
		return err
	}
	return requireDelays(root, *topology)
}

// preserveSpelling turns a scalar that YAML would reinterpret into a string: an
// unquoted id such as 007 or 1.10, and a number such as 0200, which is not octal here.
func preserveSpelling(field *ast.MappingValueNode) {
	switch field.Value.(type) {
	case *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode:
		key, value := field.Key.GetToken().Value, field.Value.GetToken()
		if key == "id" || key == "a" || key == "b" || value.Type == token.OctetIntegerType {
			field.Value = ast.String(value)
		}
	}
}

// requireDelays rejects a link without delay_ms, which api.Topology cannot tell from a delay of 0.
func requireDelays(root ast.Node, topology api.Topology) error {
	var document struct {
		Links []struct {
			DelayMs *float64 `json:"delay_ms"`
		} `json:"links"`
	}
	if err := yaml.NodeToValue(root, &document); err != nil {
		return fmt.Errorf("decode links: %w", err)
	}
	for index, link := range document.Links {
		if link.DelayMs == nil {
			cause := fmt.Errorf("link %s: delay_ms is missing", formatLinkID(topology.Links[index]))
			return &entryError{section: sectionLinks, index: index, cause: cause}
		}
	}
	return nil
}

// locateError prefixes err with the file name and, if it is known, the line number.
func locateError(name string, root ast.Node, err error) error {
	if yamlErr, found := errors.AsType[yaml.Error](err); found && yamlErr.GetToken() != nil {
		return fmt.Errorf("%s:%d: %s", name, yamlErr.GetToken().Position.Line, describeYAMLError(root, yamlErr))
	}
	if entryErr, found := errors.AsType[*entryError](err); found {
		path := new(yaml.PathBuilder).Root().Child(entryErr.section).Index(uint(entryErr.index)).Build()
		if node, filterErr := path.FilterNode(root); filterErr == nil && node != nil {
			return fmt.Errorf("%s:%d: %w", name, node.GetToken().Position.Line, err)
		}
	}
	return fmt.Errorf("%s: %w", name, err)
}

// describeYAMLError names the field and the value of a type error, where the library names Go types.
func describeYAMLError(root ast.Node, err yaml.Error) string {
	if root == nil {
		return fmt.Sprintf("invalid YAML or JSON near %.40q: %s", err.GetToken().Value, err.GetMessage())
	}
	typeErr, isTypeError := errors.AsType[*yaml.TypeError](err)
	if !isTypeError {
		return err.GetMessage()
	}
	for _, node := range ast.Filter(ast.MappingValueType, root) {
		if field, isField := node.(*ast.MappingValueNode); isField && field.Value.GetToken() == typeErr.Token {
			return fmt.Sprintf("%s is %q, must be of type %s", field.Key.GetToken().Value, typeErr.Token.Value, typeErr.DstType.Kind())
		}
	}
	return err.GetMessage()
}
