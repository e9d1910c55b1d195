package document

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
	"go.yaml.in/yaml/v4/plugin/loaderlimits"
)

// Limits of a YAML document after the expansion of its aliases.
const (
	MaxYAMLDepth     = 64
	MaxYAMLNodeCount = 4_000_000
	MaxYAMLTextBytes = 64 << 20
)

const (
	nullTag  = "!!null"
	mergeTag = "!!merge"
)

// LineError is an error in one line of a YAML document. Its text omits the line number.
type LineError struct {
	Line    int
	message string
}

func (e *LineError) Error() string { return e.message }

func newLineError(line int, format string, arguments ...any) error {
	return &LineError{Line: line, message: fmt.Sprintf(format, arguments...)}
}

// YAML is a parsed YAML or JSON document.
type YAML struct {
	root *yaml.Node
}

// ParseYAML parses text, which must hold one document within MaxYAMLDepth and MaxYAMLNodeCount.
func ParseYAML(text []byte) (YAML, error) {
	var documents []yaml.Node
	limits := loaderlimits.New(loaderlimits.DepthFunc(func(depth int, _ *yaml.DepthContext) error { return checkDepth(depth) }))
	// A comment may be in any encoding. Decode refuses the replacement character in a value.
	text = bytes.ToValidUTF8(text, []byte(string(utf8.RuneError)))
	// The library refuses this directive. The versions differ in the types of scalars, which Decode does not use.
	text = bytes.Replace(text, []byte("%YAML 1.2"), []byte("%YAML 1.1"), 1)
	if err := yaml.Load(text, &documents, yaml.WithAllDocuments(), yaml.WithPlugin(limits)); err != nil {
		return YAML{}, explainYAMLError(string(text), err)
	}
	documents = slices.DeleteFunc(documents, func(node yaml.Node) bool { return len(node.Content) == 0 || isNull(node.Content[0]) })
	if len(documents) == 0 {
		return YAML{}, errors.New("file is empty")
	}
	if len(documents) > 1 {
		return YAML{}, fmt.Errorf("file has %d YAML or JSON documents, must have 1", len(documents))
	}
	root := documents[0].Content[0]
	return YAML{root: root}, checkExpansion(root, 0, new(expansion))
}

// Decode stores the document in the struct at destination. An unknown field and a repeated key are errors.
// So is an absent number, which would read as 0, unless its json tag has an option such as omitempty.
func (y YAML) Decode(destination any) error {
	return decodeNode(y.root, "the document", reflect.ValueOf(destination).Elem())
}

// FindItemLine returns the line of an item in the top-level list named key.
func (y YAML) FindItemLine(key string, index int) (line int, found bool) {
	entries, _ := listEntries(y.root) // Decode reports an invalid mapping.
	for _, entry := range entries {
		if entry.key.Value == key && index < len(entry.value.Content) {
			return entry.value.Content[index].Line, true
		}
	}
	return 0, false
}

func explainYAMLError(text string, err error) error {
	loadErr, found := errors.AsType[*yaml.LoadError](err)
	if !found || loadErr.Mark.Line == 0 {
		return fmt.Errorf("invalid YAML or JSON: %w", err)
	}
	// The library puts the end of the input behind the last line.
	lines := strings.SplitN(text, "\n", loadErr.Mark.Line+1)
	lineNumber, message := min(loadErr.Mark.Line, len(lines)), loadErr.Message
	if startLine := cmp.Or(loadErr.ContextMark.Line, lineNumber); startLine != lineNumber {
		message = fmt.Sprintf("%s %s that starts in line %d", message, loadErr.ContextMsg, startLine)
	}
	line := []rune(lines[lineNumber-1])
	rest := line[min(max(loadErr.Mark.Column-1, 0), len(line)):]
	return newLineError(lineNumber, "invalid YAML or JSON near %.40q: %s", string(rest), message)
}

func checkDepth(depth int) error {
	if depth > MaxYAMLDepth {
		return fmt.Errorf("nesting is too deep, the limit is %d levels", MaxYAMLDepth)
	}
	return nil
}

// expansion counts the nodes of a document, and the bytes of its scalars.
type expansion struct{ nodeCount, byteCount int }

// checkExpansion visits node as if each alias were a copy of its anchor. The limits
// end the visit of aliases that multiply each other or that refer to themselves.
func checkExpansion(node *yaml.Node, depth int, total *expansion) error {
	if err := checkDepth(depth); err != nil {
		return newLineError(node.Line, "%v", err)
	}
	total.nodeCount++
	total.byteCount += len(resolveAlias(node).Value)
	if total.byteCount > MaxYAMLTextBytes {
		return fmt.Errorf("file is too large with its aliases expanded, the limit is %d MiB", MaxYAMLTextBytes>>20)
	}
	if total.nodeCount > MaxYAMLNodeCount {
		return fmt.Errorf("file has too many keys and values with its aliases expanded, the limit is %d", MaxYAMLNodeCount)
	}
	for _, child := range resolveAlias(node).Content {
		if err := checkExpansion(child, depth+1, total); err != nil {
			return err
		}
	}
	return nil
}

func resolveAlias(node *yaml.Node) *yaml.Node { return cmp.Or(node.Alias, node) }

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == nullTag }
