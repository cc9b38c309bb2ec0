// Command cost measures what recording adds to a script. Each round runs every workload
// natively, under `reprise record` and under other recorders, in shuffled order.
package main

import (
	"context"
	"embed"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"reprise/testbed/driver"
	"reprise/testbed/services"
)

//go:embed workloads
var workloadFiles embed.FS

// workload prints its own duration in nanoseconds, unless it is timed from outside.
type workload struct {
	name      string
	arguments []string
	isTimed   bool
	peers     []string // the other recorders that can see its calls or its traffic
}

var workloads = []workload{
	{name: "call", arguments: []string{"./calls"}, peers: []string{"strace"}},
	{name: "call-p99.9", arguments: []string{"./calls", "tail"}},
	{name: "redis-py", arguments: []string{python, "redis_requests.py", "1"}, peers: []string{"strace", "tcpdump", "proxy"}},
	{name: "thread-pool", arguments: []string{python, "redis_requests.py", "8"}},
	{name: "bash-forks", arguments: []string{"bash", "forks.sh"}},
	{name: "start-true", arguments: []string{"/bin/true"}, isTimed: true},
	{name: "start-netmiko", arguments: []string{python, "-c", "import netmiko"}, isTimed: true},
}

const python = "/usr/bin/python3"

func main() {
	binary := flag.String("reprise", "bin/reprise", "`path` of the reprise binary")
	roundCount := flag.Int("rounds", 9, "number of rounds")
	filter := flag.String("workloads", "", "regular `expression` that selects workloads")
	hasPeers := flag.Bool("peers", false, "also measure strace, tcpdump and a logging socat proxy; tcpdump needs root")
	flag.Parse()
	if err := measureAll(*binary, *filter, *roundCount, *hasPeers); err != nil {
		fmt.Fprintln(os.Stderr, "cost:", err)
		os.Exit(1)
	}
}

func measureAll(binary, filter string, roundCount int, hasPeers bool) (err error) {
	selector, err := regexp.Compile(filter)
	if err != nil || roundCount < 1 {
		return errors.Join(fmt.Errorf("-workloads (%q) must be a regular expression and -rounds (%d) positive", filter, roundCount), err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "reprise-cost-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := buildWorkloads(ctx, directory); err != nil {
		return err
	}
	servers, err := services.Start(ctx, services.Redis)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, servers.Stop()) }()
	client, err := driver.StartCluster(ctx, binary)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.DeleteCluster(ctx)) }()

	runner := &runner{client: client, directory: directory, redisAddress: servers.GetVariable("REDIS")}
	fmt.Printf("%-14s %-8s %12s %25s %12s %7s\n", "workload", "recorder", "median ns", "range", "added ns", "rate")
	for _, workload := range workloads {
		recorders := []string{"native", "reprise"}
		if hasPeers {
			recorders = append(recorders, workload.peers...)
		}
		if selector.MatchString(workload.name) {
			if err := measureWorkload(ctx, runner, workload, recorders, roundCount); err != nil {
				return fmt.Errorf("workload %s: %w", workload.name, err)
			}
		}
	}
	return nil
}

func buildWorkloads(ctx context.Context, directory string) error {
	files, err := fs.Sub(workloadFiles, "workloads")
	if err == nil {
		err = os.CopyFS(directory, files)
	}
	if err == nil {
		_, err = driver.Command{Arguments: []string{"cc", "-O2", "-Wall", "-Werror", "-o", "calls", "calls.c"}, Directory: directory}.RunSuccessfully(ctx)
	}
	return err
}

func measureWorkload(ctx context.Context, runner *runner, workload workload, recorders []string, roundCount int) error {
	samples := map[string][]float64{}
	for round := range 1 + roundCount { // round 0 warms the caches
		for _, index := range rand.Perm(len(recorders)) {
			output, duration, err := runner.run(ctx, recorders[index], workload.arguments)
			sample := float64(duration / time.Nanosecond)
			if err == nil && !workload.isTimed {
				sample, err = strconv.ParseFloat(strings.TrimSpace(output), 64)
			}
			if err != nil {
				return err
			}
			if round > 0 {
				samples[recorders[index]] = append(samples[recorders[index]], sample)
			}
		}
	}
	native := slices.Sorted(slices.Values(samples["native"]))[roundCount/2]
	for _, recorder := range recorders {
		sorted := slices.Sorted(slices.Values(samples[recorder]))
		median := sorted[roundCount/2]
		fmt.Printf("%-14s %-8s %12.0f %25s %12.0f %6.1f%%\n", workload.name, recorder, median,
			fmt.Sprintf("%.0f-%.0f", sorted[0], sorted[roundCount-1]), median-native, 100*native/median)
	}
	return nil
}
