// Command router runs one simulated switch with SSH and NETCONF, or with telnet.
package main

import (
	"flag"

	"reprise/testbed/router"
	"reprise/testbed/stub"
)

func main() {
	isTelnet := flag.Bool("telnet", false, "serve the command line on plain TCP instead of SSH")
	stub.RunCommand(func(config stub.Config) (*stub.Server, error) {
		if *isTelnet {
			return router.StartTelnet(config)
		}
		return router.StartSSH(config)
	})
}
