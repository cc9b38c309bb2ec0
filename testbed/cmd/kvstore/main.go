// Command kvstore runs the black-box key-value store.
package main

import (
	"reprise/testbed/kvstore"
	"reprise/testbed/stub"
)

func main() { stub.RunCommand(kvstore.Start) }
