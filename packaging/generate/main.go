// Command generate derives documentation from the command tree, so that it cannot
// disagree with --help. It is separate from reprise, which starts before every script
// and should not link a Markdown renderer. Run it from the repository root.
//
//	generate reference FILE    the command reference, in Markdown
//	generate share DIRECTORY   man pages, shell completions and the copyright file, laid out like /usr/share
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cpuguy83/go-md2man/v2/md2man"
	"github.com/spf13/cobra/doc"

	"reprise/internal/base/version"
	"reprise/internal/cli"
)

func main() {
	if err := runGenerator(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "generate:", err)
		os.Exit(1)
	}
}

func runGenerator(arguments []string) error {
	switch {
	case len(arguments) == 2 && arguments[0] == "reference":
		return os.WriteFile(arguments[1], renderReference(cli.NewRootCommand()), 0o644)
	case len(arguments) == 2 && arguments[0] == "share":
		return writeShareDirectory(arguments[1])
	}
	return errors.New("usage: generate reference FILE | generate share DIRECTORY")
}

func writeShareDirectory(directory string) error {
	settings, err := os.ReadFile("docs/configuration.md")
	if err != nil {
		return err
	}
	root := cli.NewRootCommand()
	header := &doc.GenManHeader{Section: "1", Source: "Reprise " + version.Release, Manual: "Reprise Manual"}
	title := fmt.Sprintf("%% REPRISE.TOML 5 \"\" %q %q\n# NAME\nreprise.toml - configuration file of Reprise\n\n", header.Source, header.Manual)
	writers := map[string]func(path string) error{
		"bash-completion/completions/reprise":    func(path string) error { return root.GenBashCompletionFileV2(path, true) },
		"zsh/vendor-completions/_reprise":        root.GenZshCompletionFile,
		"fish/vendor_completions.d/reprise.fish": func(path string) error { return root.GenFishCompletionFile(path, true) },
		"doc/reprise/copyright":                  writeCopyright,
		"man/man1/reprise.1":                     func(path string) error { return doc.GenManTree(root, header, filepath.Dir(path)) },
		"man/man5/reprise.toml.5": func(path string) error {
			return os.WriteFile(path, md2man.Render(append([]byte(title), settings...)), 0o644)
		},
	}
	for relativePath, writeFile := range writers {
		path := filepath.Join(directory, relativePath)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := writeFile(path); err != nil {
			return err
		}
	}
	return nil
}
