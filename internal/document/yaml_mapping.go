package document

import (
	"regexp"

	"go.yaml.in/yaml/v4"
)

// mappingEntry is a key and its value. Neither is an alias.
type mappingEntry struct{ key, value *yaml.Node }

var numberPattern = regexp.MustCompile(`^[-+]?[0-9][0-9.]*$`)

// listEntries returns the entries of mapping, with those that it merges with "<<".
// Its own keys override merged ones, and an earlier merged mapping overrides a later one.
func listEntries(mapping *yaml.Node) ([]mappingEntry, error) {
	var entries, mergedEntries []mappingEntry
	linesByKey := map[string]int{}
	for index := 0; index+1 < len(mapping.Content); index += 2 {
		key, value := resolveAlias(mapping.Content[index]), resolveAlias(mapping.Content[index+1])
		if key.ShortTag() == mergeTag {
			merged, err := listMergedEntries(value)
			if err != nil {
				return nil, err
			}
			mergedEntries = append(mergedEntries, merged...)
			continue
		}
		entry := mappingEntry{key: key, value: value}
		if len(entries) > 0 && isSplitNumber(entries[len(entries)-1], entry) {
			previous := entries[len(entries)-1]
			return nil, newCommaError(key.Line, previous.key.Value, previous.value.Value+","+key.Value)
		}
		if line, isRepeated := linesByKey[key.Value]; isRepeated {
			return nil, newLineError(key.Line, "duplicate key %.80q, first used in line %d", key.Value, line)
		}
		entries, linesByKey[key.Value] = append(entries, entry), key.Line
	}
	for _, entry := range mergedEntries {
		if _, isOverridden := linesByKey[entry.key.Value]; !isOverridden {
			entries, linesByKey[entry.key.Value] = append(entries, entry), entry.key.Line
		}
	}
	return entries, nil
}

// listMergedEntries returns the entries in the value of a "<<" key, which is a mapping or a list of mappings.
func listMergedEntries(value *yaml.Node) ([]mappingEntry, error) {
	sources := []*yaml.Node{value}
	if value.Kind == yaml.SequenceNode {
		sources = value.Content
	}
	var merged []mappingEntry
	for _, source := range sources {
		if source = resolveAlias(source); source.Kind != yaml.MappingNode {
			return nil, newLineError(source.Line, "<< merges %s, must merge an object", describeNode(source))
		}
		entries, err := listEntries(source)
		if err != nil {
			return nil, err
		}
		merged = append(merged, entries...)
	}
	return merged, nil
}

// isSplitNumber recognizes {rate: 1,000}, which YAML reads as the rate 1 and a key 000 without a value.
func isSplitNumber(previous, next mappingEntry) bool {
	return isNull(next.value) && numberPattern.MatchString(next.key.Value) && numberPattern.MatchString(previous.value.Value)
}

func newCommaError(line int, name, text string) error {
	return newLineError(line, "%s is %.80q, must be a number without a comma: omit a thousands separator, and write a decimal point as '.'", name, text)
}
