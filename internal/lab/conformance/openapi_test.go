package conformance

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// An operation is one call of the OpenAPI file.
type operation struct{ *openapi3.Operation }

func (op operation) servedBy(role string) bool {
	return op.Operation != nil && slices.Contains(op.Tags, role)
}

// operations are by "METHOD /path". Their schemas are closed, so that a field that
// the file leaves out fails a test, though readers should ignore it.
var operations = sync.OnceValue(func() map[string]operation {
	doc, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err == nil {
		err = doc.Validate(context.Background())
	}
	if err != nil {
		panic(err)
	}
	all := map[string]operation{}
	for route, item := range doc.Paths.Map() {
		for method, op := range item.Operations() {
			all[method+" "+route] = operation{op}
			if op.RequestBody != nil {
				closeSchema(op.RequestBody.Value.Content.Get("application/json").Schema)
			}
			for _, resp := range op.Responses.Map() {
				for _, content := range resp.Value.Content {
					closeSchema(content.Schema)
				}
			}
		}
	}
	return all
})

func closeSchema(ref *openapi3.SchemaRef) {
	if ref == nil {
		return
	}
	if ref.Value.Type.Is("object") {
		ref.Value.WithoutAdditionalProperties()
	}
	for _, inner := range slices.Concat(slices.Collect(maps.Values(ref.Value.Properties)), ref.Value.OneOf, openapi3.SchemaRefs{ref.Value.Items}) {
		closeSchema(inner)
	}
}

var consumerName = regexp.MustCompile(`^/v1/consumers/[^/]+`)

// checkDocumented requires that the file describes a reply, or a line of one, and
// also the request if that was accepted.
func (s site) checkDocumented(resp *http.Response, sent string, got []byte) {
	s.Helper()
	req := resp.Request
	call := req.Method + " " + consumerName.ReplaceAllString(req.URL.EscapedPath(), "/v1/consumers/{name}")
	call = regexp.MustCompile(`/v1/groups/[^/]+`).ReplaceAllString(call, "/v1/groups/{name}")
	op, known := operations()[call]
	if !known {
		if resp.StatusCode != http.StatusNotFound && resp.StatusCode != http.StatusMethodNotAllowed {
			s.Fatalf("%s is not documented, but answers %s", call, resp.Status)
		}
		return
	}
	fits := func(content openapi3.Content, mediaType string, text []byte) {
		s.Helper()
		var v any
		s.must(json.Unmarshal(text, &v))
		if err := content.Get(mediaType).Schema.Value.VisitJSON(v); err != nil {
			s.Fatalf("%s: %.300s is not as documented: %.500v", call, text, err)
		}
	}
	documented := op.Responses.Status(resp.StatusCode)
	if documented == nil {
		documented = op.Responses.Default()
	}
	if fits(documented.Value.Content, resp.Header.Get("Content-Type"), got); resp.StatusCode != http.StatusOK {
		return
	}
	if sent != "" {
		fits(op.RequestBody.Value.Content, "application/json", []byte(sent))
	}
	for name := range req.URL.Query() {
		if op.Parameters.GetByInAndName("query", name) == nil {
			s.Fatalf("%s takes the undocumented parameter %q", call, name)
		}
	}
}

func TestOpenAPIFileListsWhatIsServed(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	address := map[string]string{"control": s.control, "capture": s.capture}
	for role, at := range address {
		var served map[string]any
		s.must(json.NewDecoder(s.request(at, "GET /debug/access", "").Body).Decode(&served))
		for call := range served {
			if strings.Contains(call, " /v1/") && !operations()[call].servedBy(role) {
				s.Errorf("%s serves %s, which is not documented", role, call)
			}
		}
	}
	for call, op := range operations() {
		at, call := address[op.Tags[0]], strings.Replace(call, "{name}", "billing", 1)
		s.call(at, "%s?colour=red {}", call).names(400, "colour")
		s.call(at, "PUT %s", strings.Fields(call)[1]).names(405, "PUT")
		s.call(at, "%s/nothing/here", call).names(404, path.Base(call))
		// An unknown input is named ahead of all else, and in alphabetical order.
		for _, p := range op.Parameters {
			s.call(at, "%s?%s=x&zzz=x", call, p.Value.Name).names(400, "zzz")
		}
		if op.RequestBody == nil {
			continue
		}
		for name := range op.RequestBody.Value.Content.Get("application/json").Schema.Value.Properties {
			s.call(at, `%s {%q:"x","zzz":1}`, call, name).names(400, "zzz")
		}
		for _, body := range []string{"", "{}", "[]", "null", "{", `{} {}`, "\xff"} {
			s.call(at, "%s %s", call, body).names(400, "")
		}
	}
}

// A client that is generated from the file would otherwise keep the count in 32 bits.
func TestOpenAPIFileSaysThatACountOfDeletionsIsLong(t *testing.T) {
	body := operations()["POST /v1/consumers/{name}/ack"].RequestBody.Value.Content.Get("application/json")
	if format := body.Schema.Value.Properties["deletions"].Value.Format; format != "int64" {
		t.Errorf("its format is %q", format)
	}
}
