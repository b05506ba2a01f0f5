package rangefeed_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A marked test takes each message of t.Log for a failure. One that is logged only now and then would fail the suite as rarely.
func TestWhatAMarkedTestMayCallDoesNotLog(t *testing.T) {
	const mark = "knownbug.Expected" + "("
	sources, hasMarks := map[string]string{}, map[string]bool{}
	err := filepath.WalkDir(".", func(file string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && file != "." && (strings.HasPrefix(d.Name(), ".") || d.Name() == "knownbug"):
			return filepath.SkipDir
		case !strings.HasSuffix(file, ".go"):
			return nil
		}
		source, err := os.ReadFile(file)
		if sources[file] = string(source); strings.Contains(sources[file], mark) {
			hasMarks[filepath.Dir(file)] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	isTest, logs := regexp.MustCompile(`^(Test|Benchmark|Fuzz)`), regexp.MustCompile(`\.Logf\b|\.Log\(`)
	for file, source := range sources {
		inTests := strings.HasSuffix(file, "_test.go")
		if inTests && !hasMarks[filepath.Dir(file)] || !inTests && !strings.Contains(source, `"testing"`) {
			continue
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), file, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, decl := range parsed.Decls {
			text := source[decl.Pos()-parsed.FileStart : decl.End()-parsed.FileStart]
			if f, ok := decl.(*ast.FuncDecl); ok && isTest.MatchString(f.Name.Name) && !strings.Contains(text, mark) {
				continue
			}
			if head, _, _ := strings.Cut(text, "\n"); logs.MatchString(text) {
				t.Errorf("%s: use note.Printf of internal/lab/note in place of Log or Logf, in %s", file, head)
			}
		}
	}
}
