// Command generate writes the shim's generated header to the path in its argument.
package main

import (
	"log"
	"os"

	"reprise/internal/capture/shim/header"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: generate OUTPUT_FILE")
	}
	if err := os.WriteFile(os.Args[1], header.Generate(), 0o644); err != nil {
		log.Fatal(err)
	}
}
