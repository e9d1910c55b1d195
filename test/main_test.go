// Package test holds the tests that run Treecast as real processes.
package test

import (
	"testing"

	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
