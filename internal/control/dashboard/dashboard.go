// Package dashboard serves the operators' web page. The page is static: it
// calls the HTTP API with the user's token and contacts no host but the managers.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed static
var staticFiles embed.FS

// contentSecurityPolicy forbids inline scripts and other hosts. Cytoscape sets inline styles,
// and the page loads the icon of another manager to find whether that one answers.
const contentSecurityPolicy = "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' https:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Register adds the page at "/" and its files below "/static/" to mux.
func Register(mux *http.ServeMux) {
	mux.Handle("GET /static/", addSecurityHeaders(http.FileServerFS(staticFiles).ServeHTTP))
	mux.Handle("GET /{$}", addSecurityHeaders(func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, staticFiles, "static/index.html")
	}))
}

func addSecurityHeaders(next http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Cache-Control", "no-cache")
		next(response, request)
	}
}
