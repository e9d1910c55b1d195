package witness

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func newEmptyHandler() *Handler {
	return NewHandler(func() nodeapi.Position { return nodeapi.Position{} })
}

func TestHandlerAcceptsEachTermOnceAndNeverLowersItsMark(t *testing.T) {
	steps := []struct {
		operation        operation
		term             Term
		index            uint64
		expectedAccepted bool
		expectedTerm     Term
		expectedIndex    uint64
	}{
		{operationCheck, Term{0, 5}, 9, true, Term{}, 0},
		{operationClaim, Term{0, 5}, 9, true, Term{0, 5}, 0},
		{operationClaim, Term{0, 5}, 9, false, Term{0, 5}, 0},
		{operationSave, Term{0, 5}, 11, true, Term{0, 5}, 11},
		{operationSave, Term{0, 5}, 10, true, Term{0, 5}, 11},
		{operationSave, Term{0, 4}, 12, false, Term{0, 5}, 11},
		{operationSave, Term{0, 6}, 12, true, Term{0, 6}, 12},
		{operationClaim, Term{1, 1}, 0, true, Term{1, 1}, 12},
		{operationSave, Term{0, 7}, 13, false, Term{1, 1}, 12},
	}
	handler := newEmptyHandler()
	for _, step := range steps {
		result, err := handler.handleRequest(request{protocolVersion, step.operation, step.term, nodeapi.Position{Index: step.index}})
		expectedMark := Mark{step.expectedTerm, nodeapi.Position{Index: step.expectedIndex}}
		if err != nil || result.Accepted != step.expectedAccepted || result.Mark != expectedMark {
			t.Fatalf("step %+v: response = %+v, %v", step, result, err)
		}
	}
}

func postBody(t *testing.T, handler *Handler, body string) *httptest.ResponseRecorder {
	t.Helper()
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path, strings.NewReader(body)))
	return recorder
}

func TestHandlerRejectsInvalidRequests(t *testing.T) {
	for _, test := range []struct{ body, expected string }{
		{`{"version":2,"operation":"save"}`, "protocol version is 2"},
		{`{"version":1,"operation":"erase"}`, `operation "erase"`},
		{`{"version":1,`, "unexpected EOF"},
		{strings.Repeat(" ", maxMessageBytes) + "{}", "too large"},
	} {
		recorder := postBody(t, newEmptyHandler(), test.body)
		if recorder.Code != http.StatusBadRequest || !strings.Contains(recorder.Body.String(), test.expected) {
			t.Errorf("response = %d %q, expected 400 with %q", recorder.Code, recorder.Body, test.expected)
		}
	}
}

func FuzzHandler(f *testing.F) {
	f.Add(`{"version":1,"operation":"save","term":{"number":2},"position":{"term":2,"index":7}}`)
	f.Fuzz(func(t *testing.T, body string) {
		handler := newEmptyHandler()
		if recorder := postBody(t, handler, body); recorder.Code != http.StatusOK && handler.mark != (Mark{}) {
			t.Errorf("a request with status %d set the mark to %+v", recorder.Code, handler.mark)
		}
	})
}
