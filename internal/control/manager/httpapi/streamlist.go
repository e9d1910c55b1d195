package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"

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
		err = admission.ValidateSite(cluster.State, "query.site", input.Site)
	}
	filter := view.StreamFilter{Labels: input.Labels, Site: input.Site, State: input.State}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		response.SetHeader("Content-Type", "application/json")
		if writeStreamList(ctx, response.BodyWriter(), cluster.IterateStreams(filter, input.Summary)) != nil {
			panic(http.ErrAbortHandler) // A part of the list must not read as the whole.
		}
	}}, err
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
