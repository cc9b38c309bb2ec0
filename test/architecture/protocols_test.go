package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol/decode"
)

// homonyms has, by file, a string that spells the name of a protocol and means something else.
var homonyms = map[string]string{
	"model/display/command.go":   "mysql",    // a program
	"check/scenario/checkout.go": "git",      // a program
	"check/servers/postgres.go":  "postgres", // a program
	"replay/live/http2.go":       "http",     // the scheme of a URL
}

// A new protocol must not need a change outside the decoders.
func TestOnlyDecodersNameProtocols(t *testing.T) {
	names, files := decode.ListProtocolNames(), token.NewFileSet()
	for line := range strings.Lines(runGoList(t, "-f", `{{.ImportPath}}|{{.Dir}}|{{join .GoFiles " "}}`, "./internal/...")) {
		fields := strings.Split(line, "|")
		packagePath := strings.TrimPrefix(fields[0], internalPrefix)
		if strings.HasPrefix(packagePath, "analysis/protocol") {
			continue
		}
		for _, fileName := range strings.Fields(fields[2]) {
			parsed, err := parser.ParseFile(files, filepath.Join(fields[1], fileName), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(parsed) {
				literal, isLiteral := node.(*ast.BasicLit)
				if !isLiteral {
					continue
				}
				text, _ := strconv.Unquote(literal.Value)
				if slices.Contains(names, text) && homonyms[packagePath+"/"+fileName] != text {
					t.Errorf("%s names the protocol %q: test a protocol.Traits instead", files.Position(literal.Pos()), text)
				}
			}
		}
	}
}
