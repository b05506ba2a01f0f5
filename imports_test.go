package rangefeed_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/rangefeed/rangefeed/"

// parts are the trees that must stay apart. Any other package is a leaf.
var parts = []string{
	"client", "cmd", "compare", "examples", "integration",
	"internal/control", "internal/store", "internal/capture", "internal/sink", "internal/backup", "internal/lab",
}

func within(pkg string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return pkg == tree || strings.HasPrefix(pkg, tree+"/") })
}

// forbidden says why package from may not import package to, or returns "".
func forbidden(from, to string) string {
	samePart := slices.ContainsFunc(parts, func(part string) bool { return within(from, part) && within(to, part) })
	switch {
	case within(from, "internal/lab/check", "internal/lab/history") && !within(to, "internal/lab/history"):
		return "the checker shares no logic with what it checks"
	case samePart, within(from, "cmd", "compare", "integration", "internal/lab"):
		return ""
	case within(from, "internal/sink") && within(to, "internal/objects", "internal/redial"),
		within(from, "internal/sink/backup") && within(to, "internal/archive", "internal/change"):
		return "" // These are places, formats and ways to write, and know nothing of a cluster.
	case within(from, "internal/sink", "examples") && !within(to, "client"):
		return "sinks and examples are ordinary consumers: add what they need to client/"
	case within(from, "client") && within(to, "internal/node", "internal/uplink"):
		return "clients must not link a server"
	case within(to, "client") && within(from, "internal/sink", "internal/backup", "examples", "internal/capture/serve", "internal/capture/gateway"):
		return "" // A capture node reads the other shards, and writes, as any client would.
	case within(to, parts...):
		return "the roles meet only through proto/ and the leaves: move what they share into a leaf"
	}
	return ""
}

func TestImportsFollowTheArrows(t *testing.T) {
	var checked int
	err := filepath.WalkDir(".", func(file string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && (file == "bin" || file != "." && strings.HasPrefix(d.Name(), ".")):
			return filepath.SkipDir
		case !strings.HasSuffix(file, ".go"), strings.HasSuffix(file, "_test.go"):
			return nil
		}
		from := path.Dir(filepath.ToSlash(file))
		if strings.HasSuffix(from, "test") {
			return nil // Packages such as controltest serve only tests.
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, imp := range parsed.Imports {
			if to, ours := strings.CutPrefix(strings.Trim(imp.Path.Value, `"`), module); ours {
				checked++
				if why := forbidden(from, to); why != "" {
					t.Errorf("%s imports %s, but %s", file, to, why)
				}
			}
		}
		return nil
	})
	if err != nil || checked == 0 {
		t.Fatalf("checked %d imports: %v", checked, err)
	}
}
