// Package must converts an error in the setup of a test to a panic.
package must

// Get returns value. It panics if err is not nil.
func Get[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
