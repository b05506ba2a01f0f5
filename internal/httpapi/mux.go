package httpapi

import (
	"maps"
	"net/http"
	"path"
	"strings"
)

// A Mux routes as http.ServeMux does, but refuses in JSON and never redirects.
type Mux struct {
	mux      *http.ServeMux
	patterns []string
}

// NewMux returns a Mux with no routes.
func NewMux() *Mux { return &Mux{mux: http.NewServeMux()} }

// Handle adds a route. The pattern names a method, as in "GET /v1/status".
func (m *Mux) Handle(pattern string, h http.Handler) {
	m.mux.Handle(pattern, h)
	m.patterns = append(m.patterns, pattern)
}

// Patterns lists the routes. It must not run at the same time as Handle.
func (m *Mux) Patterns() []string { return m.patterns }

// HandleFunc is Handle for a function.
func (m *Mux) HandleFunc(pattern string, h http.HandlerFunc) { m.Handle(pattern, h) }

// Route adds a handler that may return an error instead of writing a reply.
func (m *Mux) Route(pattern string, h func(http.ResponseWriter, *http.Request) error) {
	m.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if err := h(w, r); err != nil {
			WriteError(w, err)
		}
	})
}

// Pattern returns the route that would serve r, or "".
func (m *Mux) Pattern(r *http.Request) string {
	p := r.URL.EscapedPath()
	if clean := path.Clean(p); !strings.HasPrefix(p, "/") || p != clean && p != clean+"/" || p == "//" {
		return ""
	}
	_, pattern := m.mux.Handler(r)
	return pattern
}

func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if m.Pattern(r) != "" {
		m.mux.ServeHTTP(w, r)
		return
	}
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
		other := *r
		if other.Method = method; m.Pattern(&other) != "" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		WriteError(w, NotFound("this node serves nothing at %q", r.URL.Path))
		return
	}
	allow := strings.Join(allowed, ", ")
	w.Header().Set("Allow", allow)
	WriteError(w, Errorf(http.StatusMethodNotAllowed, "method_not_allowed", "%s takes %s, not %s", r.URL.Path, allow, r.Method))
}

// Uncached keeps every reply of h out of caches. Each server's outermost handler goes through it, since a proxy
// may otherwise keep an answer, or a refusal, for as long as it likes.
func Uncached(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		maps.Copy(w.Header(), UncachedHeader())
		h.ServeHTTP(w, r)
	})
}

// UncachedHeader returns the header with which to begin a reply that no server sends.
func UncachedHeader() http.Header { return http.Header{"Cache-Control": {"no-store"}} }

// FromBrowser reports whether r bears a browser's marks. A page cannot leave
// them off any request that changes something.
func FromBrowser(r *http.Request) bool {
	return r.Header.Get("Origin") != "" || strings.HasPrefix(r.UserAgent(), "Mozilla/")
}
