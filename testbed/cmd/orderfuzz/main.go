// Command orderfuzz records scripts whose requests are dropped, lose their replies or take effect late, and fails if
// a proven or likely edge contradicts the true order outside its stated assumptions. See docs/internals/order-check.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"reprise/testbed/driver"
	"reprise/testbed/ordercheck"
)

var (
	binary       = flag.String("binary", "bin/reprise", "the reprise binary to check")
	pattern      = flag.String("services", "*", "a glob of service names")
	firstSeed    = flag.Uint64("seed", 1, "the seed of the first history")
	historyCount = flag.Uint64("histories", 100, "histories of each service")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := checkServices(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "orderfuzz:", err)
		os.Exit(1)
	}
}

func checkServices(ctx context.Context) error {
	selected := slices.DeleteFunc(ordercheck.ListFaultServices(), func(service *ordercheck.FaultService) bool {
		isMatch, _ := path.Match(*pattern, service.Name)
		return !isMatch
	})
	if len(selected) == 0 {
		return fmt.Errorf("-services %q matches no service", *pattern)
	}
	binaryPath, err := filepath.Abs(*binary)
	if err != nil {
		return err
	}
	for _, service := range selected {
		err = errors.Join(err, checkService(ctx, binaryPath, service))
	}
	return err
}

func checkService(ctx context.Context, binaryPath string, service *ordercheck.FaultService) (err error) {
	client, err := driver.StartCluster(ctx, binaryPath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.DeleteCluster(ctx)) }()
	if err := service.StartServer(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, service.StopServer()) }()
	var score ordercheck.FaultScore
	for index := range *historyCount {
		history, err := service.GenerateHistory(*firstSeed + index)
		if err == nil {
			err = score.RecordHistory(ctx, client, history)
		}
		if err != nil {
			return err
		}
	}
	for _, violation := range score.Violations {
		fmt.Println(violation)
	}
	fmt.Printf("%s: %s\n", service.Name, &score)
	if len(score.Violations) > 0 {
		return fmt.Errorf("%s has %d reversed edges", service.Name, len(score.Violations))
	}
	return nil
}
