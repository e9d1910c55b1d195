package proxy

import "reflect"

// findLibraryField returns the address of an unexported field of gosrt's connection, or nil if this version lacks it.
// Each name selects a field of the previous one. The tests of the callers fail if the result is nil.
func findLibraryField[Field any](c *Conn, names ...string) *Field {
	value := reflect.ValueOf(c.library).Elem()
	if dialed := value.FieldByName("conn"); dialed.IsValid() { // A caller wraps the connection.
		value = dialed
	}
	for _, name := range names {
		for value.Kind() == reflect.Interface || value.Kind() == reflect.Pointer {
			value = value.Elem()
		}
		if value = value.FieldByName(name); !value.IsValid() {
			return nil
		}
	}
	if value.Type() != reflect.TypeFor[Field]() {
		return nil
	}
	return (*Field)(value.Addr().UnsafePointer())
}
