package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

func (s *Server) registerStreamList() {
	operation := s.describeOperation(api.RouteListStreams, "List streams")
	operation.Responses["200"] = describeResponse[api.StreamList](s, "OK", "application/json")
	registerOperation(s, api.RouteListStreams, operation, s.listStreams)
}

func (s *Server) listStreams(ctx context.Context, input *listStreamsInput) (*huma.StreamResponse, error) {
	cluster, err := s.readView(ctx)
	if err == nil && input.Site != "" && cluster.State.HasTopology() {
		err = cmp.Or(getScope(ctx, cluster.State).CheckSites("query.site", input.Site), admission.ValidateSite(cluster.State, "query.site", input.Site))
	}
	if !input.To.IsZero() && input.From.After(input.To) {
		return nil, api.NewProblem(api.ProblemInvalid, "query.from is %s, must not be after %s", input.From.Format(time.RFC3339), input.To.Format(time.RFC3339))
	}
	filter := view.StreamFilter{
		Labels: input.Labels, Site: input.Site, State: input.State, From: input.From, To: input.To, After: input.After, Limit: input.Limit,
	}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		response.SetHeader("Content-Type", "application/json")
		if writeStreamList(ctx, response.BodyWriter(), restrictView(ctx, cluster).IterateStreams(filter, input.Summary)) != nil {
			panic(http.ErrAbortHandler) // A part of the list must not read as the whole.
		}
	}}, cmp.Or(err, validateSelectors(input.Labels))
}

// validateSelectors refuses a negation, which would otherwise select by a key that ends in "!" and match nothing.
func validateSelectors(selectors []string) error {
	for _, selector := range selectors {
		if key, _, hasValue := strings.Cut(selector, "="); hasValue && strings.HasSuffix(key, "!") {
			return api.NewProblem(api.ProblemInvalid, "query.label is %.80q, must be 'key' or 'key=value'; a selector cannot negate", selector)
		}
	}
	return nil
}

// writeStreamList writes an api.StreamList one stream at a time, until ctx ends.
func writeStreamList(ctx context.Context, writer io.Writer, streams iter.Seq[api.Stream]) error {
	pending, separator := bytes.NewBufferString(`{"streams":[`), ""
	for stream := range streams {
		if !getToken(ctx).Role.Includes(api.RoleOperator) {
			stream = redactStreamIDs(stream)
		}
		pending.WriteString(separator)
		if err := cmp.Or(context.Cause(ctx), huma.DefaultJSONFormat.Marshal(pending, stream)); err != nil {
			return err
		}
		if _, err := writer.Write(bytes.TrimSpace(pending.Bytes())); err != nil {
			return err
		}
		pending.Reset()
		separator = ","
	}
	pending.WriteString("]}\n")
	_, err := pending.WriteTo(writer)
	return err
}
