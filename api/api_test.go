package api

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
)

func TestURLListJSON(t *testing.T) {
	tests := []struct{ input, expected string }{
		{`"udp://a:1"`, `"udp://a:1"`},
		{`["udp://a:1"]`, `"udp://a:1"`},
		{`["udp://a:1","udp://b:2"]`, `["udp://a:1","udp://b:2"]`},
		{`[]`, `[]`},
		{`null`, `[]`},
		{`7`, ``},
		{`["udp://a:1",7]`, ``},
	}
	for _, test := range tests {
		var urls URLList
		var encoded []byte
		if json.Unmarshal([]byte(test.input), &urls) == nil {
			encoded, _ = json.Marshal(urls)
		}
		if string(encoded) != test.expected {
			t.Errorf("%s was encoded as %q, expected %q", test.input, encoded, test.expected)
		}
	}
}

func FuzzURLListRoundTrip(f *testing.F) {
	f.Add([]byte(`"udp://a:1"`))
	f.Add([]byte(`["a","b"]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second URLList
		if json.Unmarshal(data, &first) != nil {
			return
		}
		encoded, _ := json.Marshal(first)
		if err := json.Unmarshal(encoded, &second); err != nil || !slices.Equal(first, second) {
			t.Fatalf("%q became %q: %v", first, second, err)
		}
	})
}

func TestRoleIncludes(t *testing.T) {
	tests := []struct {
		role, required Role
		expected       bool
	}{
		{RoleAdmin, RoleViewer, true},
		{RoleOperator, RoleOperator, true},
		{RoleOperator, RoleAdmin, false},
		{"root", RoleViewer, false},
		{RoleAdmin, "", false},
	}
	for _, test := range tests {
		if actual := test.role.Includes(test.required); actual != test.expected {
			t.Errorf("%q includes %q: %v, expected %v", test.role, test.required, actual, test.expected)
		}
	}
}

func TestIsProblemUnwraps(t *testing.T) {
	err := fmt.Errorf("create: %w", NewProblem(ProblemRefused, "link %s is full", "a:b"))
	if !IsProblem(err, ProblemRefused) || IsProblem(err, ProblemConflict) {
		t.Errorf("IsProblem misclassifies %v", err)
	}
}

func TestFormatPathEscapesID(t *testing.T) {
	if actual := RouteGetStream.FormatPath("a/b?c"); actual != "/v1/streams/a%2Fb%3Fc" {
		t.Errorf("path is %q", actual)
	}
}
