package httpapi

import (
	"encoding/json"
	"net/http"
	"reflect"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/buildinfo"
	"github.com/palomar-broadcast/treecast/internal/document"
	"github.com/palomar-broadcast/treecast/internal/httpserver"
)

const securitySchemeName = "token"

func newOperationRegistry() huma.API {
	config := huma.DefaultConfig("Treecast", buildinfo.GetVersion())
	// The default hook adds a $schema field to each response, and the default docs page loads scripts from the internet.
	config.CreateHooks, config.DocsPath, config.SchemasPath, config.OpenAPIPath = nil, "", "", ""
	config.Transformers = []huma.Transformer{transformProblem, redactForViewer}
	jsonFormat := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: decodeRequestBody}
	config.Formats = map[string]huma.Format{"application/json": jsonFormat, "json": jsonFormat}
	config.RejectUnknownQueryParameters = true
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{securitySchemeName: {Type: "http", Scheme: "bearer"}}
	config.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[api.URLList](), reflect.TypeFor[urlListSchema]())
	return humago.New(http.NewServeMux(), config)
}

// decodeRequestBody replaces huma's decoder, in which the last of two equal keys wins.
func decodeRequestBody(body []byte, destination any) error {
	text, err := document.DecodeText(body)
	if err != nil {
		return err
	}
	return document.DecodeJSON(text, destination)
}

// urlListSchema describes api.URLList, so that package api does not depend on huma.
type urlListSchema struct{}

func (urlListSchema) Schema(huma.Registry) *huma.Schema {
	url := &huma.Schema{Type: huma.TypeString}
	return &huma.Schema{OneOf: []*huma.Schema{url, {Type: huma.TypeArray, Items: url, Nullable: true}}}
}

// describeOperation derives the operation's id from summary.
func (s *Server) describeOperation(route api.Route, summary string) huma.Operation {
	operation := huma.Operation{
		OperationID: strings.ReplaceAll(strings.ToLower(summary), " ", "-"), Summary: summary,
		Method: route.Method, Path: route.Path, MaxBodyBytes: maxBodyBytes, BodyReadTimeout: httpserver.ReadTimeout,
		Security:  []map[string][]string{{securitySchemeName: {string(route.Role)}}},
		Responses: map[string]*huma.Response{"default": describeResponse[api.Problem](s, "Error", api.ProblemContentType)},
	}
	if route == api.RouteApplyTopology {
		operation.MaxBodyBytes = maxTopologyBodyBytes
	}
	return operation
}

// describeCreation describes an operation that answers with status 201 if it has created Body, and otherwise with 200.
func describeCreation[Body any](s *Server, route api.Route, summary string) huma.Operation {
	operation := s.describeOperation(route, summary)
	operation.Responses["201"] = describeResponse[Body](s, "Created", "application/json")
	return operation
}

func describeResponse[Body any](s *Server, description, contentType string) *huma.Response {
	schema := s.operations.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[Body](), true, "")
	return &huma.Response{Description: description, Content: map[string]*huma.MediaType{contentType: {Schema: schema}}}
}

// registerOpenAPIDocument must follow the registration of all operations.
func (s *Server) registerOpenAPIDocument() {
	description := s.operations.OpenAPI()
	// transformProblem replaces these two types in every response.
	delete(description.Components.Schemas.Map(), "ErrorModel")
	delete(description.Components.Schemas.Map(), "ErrorDetail")
	encodeDocument := sync.OnceValues(func() ([]byte, error) { return json.Marshal(description) })
	s.addRoute(http.MethodGet, api.OpenAPIPath, handlerFunc(func(response http.ResponseWriter, _ *http.Request) error {
		encoded, err := encodeDocument()
		if err == nil {
			response.Header().Set("Content-Type", "application/openapi+json")
			_, _ = response.Write(encoded) // A write fails only if the client has gone.
		}
		return err
	}))
}
