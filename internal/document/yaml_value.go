package document

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

// maxExactInteger is the limit up to which a float64 holds every integer.
const maxExactInteger = 1 << 53

// decodeNode stores node in destination. name is what errors call the node.
//
// The type of destination decides what a scalar means. The library's own decoder
// goes by the scalar's spelling, so it reads the number 0200 as the octal 128.
func decodeNode(node *yaml.Node, name string, destination reflect.Value) error {
	node = resolveAlias(node)
	switch kind := destination.Kind(); {
	case isNull(node):
		return nil
	case kind == reflect.Pointer:
		destination.Set(reflect.New(destination.Type().Elem()))
		return decodeNode(node, name, destination.Elem())
	case destination.Type() == reflect.TypeFor[time.Time]():
		parsed, err := parseTime(node.Value)
		if err != nil {
			return newLineError(node.Line, "%s is %s, %v", name, describeNode(node), err)
		}
		destination.Set(reflect.ValueOf(parsed))
		return nil
	case kind == reflect.Struct && node.Kind == yaml.MappingNode:
		return decodeStruct(node, name, destination)
	case kind == reflect.Map && node.Kind == yaml.MappingNode:
		return decodeMap(node, name, destination)
	case kind == reflect.Slice && node.Kind == yaml.SequenceNode:
		return decodeSlice(node, name, destination)
	case kind == reflect.Slice && node.Kind == yaml.ScalarNode && reflect.PointerTo(destination.Type()).Implements(reflect.TypeFor[json.Unmarshaler]()):
		// A list with a JSON form of its own may be written as its only element.
		return decodeSlice(&yaml.Node{Content: []*yaml.Node{node}}, name, destination)
	case strings.ContainsRune(node.Value, utf8.RuneError):
		return newLineError(node.Line, "%s is %s, which is not valid UTF-8", name, describeNode(node))
	case node.Kind == yaml.ScalarNode && decodeScalar(node, destination):
		return nil
	case isNumeric(destination) && strings.Contains(node.Value, ","):
		return newCommaError(node.Line, name, node.Value)
	default:
		return newLineError(node.Line, "%s is %s, must be %s", name, describeNode(node), describeType(destination.Type()))
	}
}

func decodeStruct(node *yaml.Node, name string, destination reflect.Value) error {
	entries, err := listEntries(node)
	if err != nil {
		return err
	}
	fields := map[string]reflect.Value{}
	var missingKeys []string
	for _, field := range reflect.VisibleFields(destination.Type()) {
		if field.Anonymous {
			continue
		}
		value := destination.FieldByIndex(field.Index)
		key, _, isOptional := strings.Cut(field.Tag.Get("json"), ",")
		if fields[key] = value; !isOptional && isNumeric(value) {
			missingKeys = append(missingKeys, key)
		}
	}
	for _, entry := range entries {
		field, isKnown := fields[entry.key.Value]
		if !isKnown {
			return newLineError(entry.key.Line, "unknown field %s", describeNode(entry.key))
		}
		if err := decodeNode(entry.value, entry.key.Value, field); err != nil {
			return err
		}
		missingKeys = slices.DeleteFunc(missingKeys, func(key string) bool { return key == entry.key.Value && !isNull(entry.value) })
	}
	if len(missingKeys) > 0 {
		return newLineError(node.Line, "%s: %s is missing", name, missingKeys[0])
	}
	return nil
}

func decodeMap(node *yaml.Node, name string, destination reflect.Value) error {
	entries, err := listEntries(node)
	if err != nil {
		return err
	}
	destination.Set(reflect.MakeMap(destination.Type()))
	for _, entry := range entries {
		key, value := reflect.New(destination.Type().Key()).Elem(), reflect.New(destination.Type().Elem()).Elem()
		if err := decodeNode(entry.key, "a key of "+name, key); err != nil {
			return err
		}
		if err := decodeNode(entry.value, name+"."+entry.key.Value, value); err != nil {
			return err
		}
		destination.SetMapIndex(key, value)
	}
	return nil
}

func decodeSlice(node *yaml.Node, name string, destination reflect.Value) error {
	destination.Set(reflect.MakeSlice(destination.Type(), len(node.Content), len(node.Content)))
	for index, item := range node.Content {
		if err := decodeNode(item, fmt.Sprintf("%s[%d]", name, index), destination.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

// decodeScalar reports whether node is a valid value for destination.
func decodeScalar(node *yaml.Node, destination reflect.Value) bool {
	if destination.Kind() == reflect.String {
		destination.SetString(node.Value)
		return true
	}
	if destination.Kind() == reflect.Bool {
		return node.Load(destination.Addr().Interface()) == nil
	}
	// The library reads the forms that are not decimal, such as 0x2E.
	number, err := strconv.ParseFloat(strings.ReplaceAll(node.Value, "_", ""), 64)
	if err != nil && node.Load(&number) != nil {
		return false
	}
	switch isInteger := number == math.Trunc(number) && math.Abs(number) <= maxExactInteger; {
	case destination.CanFloat():
		destination.SetFloat(number)
	case destination.CanInt() && isInteger && !destination.OverflowInt(int64(number)):
		destination.SetInt(int64(number))
	case destination.CanUint() && isInteger && number >= 0 && !destination.OverflowUint(uint64(number)):
		destination.SetUint(uint64(number))
	default:
		return false
	}
	return true
}

func isNumeric(value reflect.Value) bool {
	return value.CanFloat() || value.CanInt() || value.CanUint()
}

func describeNode(node *yaml.Node) string {
	switch node.Kind {
	case yaml.MappingNode:
		return "an object"
	case yaml.SequenceNode:
		return "a list"
	}
	if strings.Contains(node.Value, "?") { // The options of a URL may hold a passphrase.
		return "a string"
	}
	return fmt.Sprintf("%.80q", node.Value)
}
