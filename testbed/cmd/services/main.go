// Command services starts test servers on loopback, runs a command with their
// environment variables and stops them:
//
//	go run ./testbed/cmd/services -only store,faults examples/lost_update/run.sh
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"

	"reprise/testbed/services"
)

func main() {
	names := flag.String("only", strings.Join(services.ListNames(), ","), "comma-separated `names` of the services to start")
	flag.Parse()
	if flag.NArg() == 0 {
		fmt.Fprintln(os.Stderr, "usage: services [-only NAME,...] COMMAND...")
		os.Exit(2)
	}
	if err := runWithServices(strings.Split(*names, ","), flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "services:", err)
		os.Exit(1)
	}
}

func runWithServices(names, arguments []string) error {
	// The terminal also delivers SIGINT to the command; this process stays to clean up.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	set, err := services.Start(ctx, names...)
	if err != nil {
		return err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), set.GetEnvironment()...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	return errors.Join(command.Run(), set.Stop())
}
