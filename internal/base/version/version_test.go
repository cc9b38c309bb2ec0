package version

import (
	"os"
	"regexp"
	"testing"
)

// A package that keeps the number of an earlier release does not replace it.
func TestReleaseIsTheFirstOfTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if heading := string(regexp.MustCompile(`(?m)^## \d.*`).Find(changelog)); heading != "## "+Release {
		t.Errorf("the first release of CHANGELOG.md is %q, and Release is %s", heading, Release)
	}
}
