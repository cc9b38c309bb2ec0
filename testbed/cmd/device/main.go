// Command device runs one device simulator.
package main

import (
	"flag"

	"reprise/testbed/device"
	"reprise/testbed/stub"
)

func main() {
	storeAddress := flag.String("store", "", "`address` of a Redis-protocol server to which each setting is also written")
	stub.RunCommand(func(config stub.Config) (*stub.Server, error) { return device.Start(config, *storeAddress) })
}
