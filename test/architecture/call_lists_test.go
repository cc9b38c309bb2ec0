package architecture

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// familyMember matches calls that are rarely named except in a list of their whole family.
var familyMember = regexp.MustCompile(`unix\.SYS_(CREAT|ACCEPT4|PSELECT6|EPOLL_PWAIT2?|RENAMEAT|(UN|SYM)?LINKAT|MKDIRAT|\w*(XATTR|CHMOD|CHOWN)\w*)\b`)

// Lists of calls drift apart, so code that classifies recorded calls reads event.Effects.
func TestCallFamiliesAreListedOnlyInTheCallTable(t *testing.T) {
	// These define the table, or make and filter calls themselves.
	exemptPrefixes := []string{"model/event/", "capture/", "replay/sandbox/"}
	internal := os.DirFS(testcluster.GetRepositoryRoot(t) + "/internal")
	err := fs.WalkDir(internal, ".", func(path string, _ fs.DirEntry, err error) error {
		isExempt := slices.ContainsFunc(exemptPrefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
		if err != nil || isExempt || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(internal, path)
		if name := familyMember.Find(source); name != nil {
			t.Errorf("internal/%s names %s: use a column of event.Effects", path, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
