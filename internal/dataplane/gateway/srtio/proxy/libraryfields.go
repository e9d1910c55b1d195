package proxy

import "reflect"

// getLibraryField returns the address of an unexported field of a gosrt listener or connection. Each name selects
// a field of the previous one. It panics, and so every test fails, if the version in go.mod lacks the field.
func getLibraryField[Field any](owner any, names ...string) *Field {
	value := reflect.ValueOf(owner).Elem()
	if dialed := value.FieldByName("conn"); dialed.IsValid() { // A caller wraps the connection.
		value = dialed
	}
	for _, name := range names {
		for value.Kind() == reflect.Interface || value.Kind() == reflect.Pointer {
			value = value.Elem()
		}
		value = value.FieldByName(name)
	}
	if value.Type() != reflect.TypeFor[Field]() {
		panic("gosrt's field has the unexpected type " + value.Type().String())
	}
	return (*Field)(value.Addr().UnsafePointer())
}
