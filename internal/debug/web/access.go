package web

import (
	"crypto/subtle"
	"net/http"
	"strings"
)

// serveWithToken passes a request whose path starts with token to routes, without that part.
func serveWithToken(token string, routes http.Handler, writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set(
		"Content-Security-Policy",
		"default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
	)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	given, _, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	switch {
	case !isToken(given, token):
		http.Error(
			writer,
			"Open the address that 'reprise view' printed. It contains the access token.",
			http.StatusForbidden,
		)
	case !hasSlash:
		http.Redirect(writer, request, "/"+token+"/", http.StatusFound)
	default:
		http.StripPrefix("/"+token, routes).ServeHTTP(writer, request)
	}
}

func isToken(given, token string) bool {
	return subtle.ConstantTimeCompare([]byte(given), []byte(token)) == 1
}
