package main

import (
	"bytes"
	"os"
	"testing"

	"reprise/internal/cli"
)

func TestCommandReferenceIsCurrent(t *testing.T) {
	actual, err := os.ReadFile("../../docs/commands.md")
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(actual, renderReference(cli.NewRootCommand())) {
		t.Error("docs/commands.md differs from the command tree: run 'make docs'")
	}
}
