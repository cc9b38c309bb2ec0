package architecture

import (
	"encoding/json"
	"flag"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"
)

const (
	maxLineLength = 140
	maxComplexity = 30
	baselinePath  = "testdata/style_baseline.json"
)

var updatesBaseline = flag.Bool("update", false, "rewrite "+baselinePath)

// excess counts what a package's source has beyond the limits.
type excess struct {
	LongLineCount        int `json:"long_lines,omitempty"`
	ComplexFunctionCount int `json:"complex_functions,omitempty"`
}

// computeComplexity returns the cyclomatic complexity of a declaration.
func computeComplexity(declaration ast.Decl) int {
	complexity := 1
	for node := range ast.Preorder(declaration) {
		switch node := node.(type) {
		case *ast.IfStmt, *ast.ForStmt, *ast.RangeStmt, *ast.CaseClause, *ast.CommClause:
			complexity++
		case *ast.BinaryExpr:
			if node.Op == token.LAND || node.Op == token.LOR {
				complexity++
			}
		}
	}
	return complexity
}

func (e *excess) addFile(t *testing.T, path string) {
	t.Helper()
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.SplitSeq(string(source), "\n") {
		if utf8.RuneCountInString(line) > maxLineLength {
			e.LongLineCount++
		}
	}
	parsed, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for _, declaration := range parsed.Decls {
		if computeComplexity(declaration) > maxComplexity {
			e.ComplexFunctionCount++
		}
	}
}

// A linter can tell new code only by the Git history, which a source archive lacks. The baseline has what older code exceeds.
func TestNewCodeHasShortLinesAndSimpleFunctions(t *testing.T) {
	actual := map[string]excess{}
	for line := range strings.Lines(runGoList(t, "-f", `{{.ImportPath}}|{{.Dir}}|{{join .GoFiles " "}}`, "./internal/...")) {
		fields, found := strings.Split(line, "|"), excess{}
		for _, fileName := range strings.Fields(fields[2]) {
			found.addFile(t, filepath.Join(fields[1], fileName))
		}
		if found != (excess{}) {
			actual[strings.TrimPrefix(fields[0], internalPrefix)] = found
		}
	}
	if *updatesBaseline {
		encoded, _ := json.MarshalIndent(actual, "", "  ")
		if err := os.WriteFile(baselinePath, append(encoded, '\n'), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	var baseline map[string]excess
	if encoded, err := os.ReadFile(baselinePath); err != nil || json.Unmarshal(encoded, &baseline) != nil {
		t.Fatalf("%s is unreadable: %v", baselinePath, err)
	}
	for name, found := range actual {
		if allowed := baseline[name]; found.LongLineCount > allowed.LongLineCount || found.ComplexFunctionCount > allowed.ComplexFunctionCount {
			t.Errorf("%s has %+v beyond %d columns and complexity %d, expected at most %+v", name, found, maxLineLength, maxComplexity, allowed)
		}
	}
}
