package main

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"
)

const (
	indent    = "   "
	boldStyle = "1"
	cyanStyle = "36"
)

func printStep(number int, title string) {
	fmt.Printf("\n%s\n\n", applyStyle(boldStyle, fmt.Sprintf("%d. %s", number, title)))
}

func printCommand(arguments ...string) {
	fmt.Println(indent + applyStyle(cyanStyle, "$ reprise "+strings.Join(arguments, " ")))
}

func printText(text string) {
	for line := range strings.Lines(text) {
		fmt.Println(strings.TrimRight(indent+line, " \n"))
	}
}

func applyStyle(style, text string) string {
	if os.Getenv("NO_COLOR") != "" || !term.IsTerminal(int(os.Stdout.Fd())) {
		return text
	}
	return "\x1b[" + style + "m" + text + "\x1b[0m"
}
