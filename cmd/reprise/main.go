// Command reprise records fleets of scripts and replays any subset of them.
package main

import (
	"os"

	"reprise/internal/cli"
)

func main() {
	os.Exit(cli.Execute(os.Args[1:]))
}
