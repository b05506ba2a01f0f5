package rangefeed_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestEachKnownIssueHasAMarkedTestAndEachMarkAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	page, err := os.ReadFile("docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	section += string(page)
	var marked strings.Builder
	err = filepath.WalkDir(".", func(file string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && file != "." && strings.HasPrefix(d.Name(), "."):
			return filepath.SkipDir
		case !strings.HasSuffix(file, "_test.go"):
			return nil
		}
		source, err := os.ReadFile(file)
		if strings.Contains(string(source), "/lab/knownbug\"") {
			marked.Write(source)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, entry := range regexp.MustCompile(`(?m)^- \*\*(.+?)[.,:]?\*\*`).FindAllStringSubmatch(section, -1) {
		if listed[entry[1]] = true; !strings.Contains(marked.String(), `"`+entry[1]+`"`) {
			t.Errorf("no test is marked with %q", entry[1])
		}
	}
	for _, mark := range regexp.MustCompile(`knownbug\.Expected\([\w.]+, "([^"]+)",`).FindAllStringSubmatch(marked.String(), -1) {
		if !listed[mark[1]] {
			t.Errorf("the known issues lack %q", mark[1])
		}
	}
}
