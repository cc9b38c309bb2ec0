package main

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

const referenceHeader = "# Commands\n\n`make docs` generates this page from the text that `reprise COMMAND --help` prints.\n"

// renderReference returns an index of the commands by help group, followed by a section for each.
func renderReference(root *cobra.Command) []byte {
	index := bytes.NewBufferString(referenceHeader)
	var sections bytes.Buffer
	for _, group := range append(root.Groups(), &cobra.Group{Title: "Other:"}) {
		var rows strings.Builder
		for _, child := range root.Commands() {
			if child.GroupID != group.ID {
				continue
			}
			for _, command := range listLeafCommands(child) {
				path := command.CommandPath()
				fmt.Fprintf(&rows, "| [`%s`](#%s) | %s |\n", strings.TrimPrefix(path, "reprise "), strings.ReplaceAll(path, " ", "-"), command.Short)
				writeSection(&sections, command)
			}
		}
		if rows.Len() > 0 {
			fmt.Fprintf(index, "\n| %s | |\n|---|---|\n%s", strings.TrimSuffix(group.Title, ":"), rows.String())
		}
	}
	return append(index.Bytes(), sections.Bytes()...)
}

func listLeafCommands(command *cobra.Command) []*cobra.Command {
	if !command.IsAvailableCommand() {
		return nil
	}
	if !command.HasAvailableSubCommands() {
		return []*cobra.Command{command}
	}
	var leaves []*cobra.Command
	for _, child := range command.Commands() {
		leaves = append(leaves, listLeafCommands(child)...)
	}
	return leaves
}

// writeSection uses one code block, because help text is not Markdown.
func writeSection(output *bytes.Buffer, command *cobra.Command) {
	fmt.Fprintf(output, "\n## %s\n\n```text\n%s\n\n%s\n", command.CommandPath(), command.UseLine(), strings.TrimSpace(cmp.Or(command.Long, command.Short+".")))
	if command.HasAvailableFlags() {
		fmt.Fprintf(output, "\n%s", command.Flags().FlagUsages())
	}
	if command.HasExample() {
		fmt.Fprintf(output, "\nExamples:\n%s\n", strings.TrimRight(command.Example, "\n"))
	}
	output.WriteString("```\n")
}
