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
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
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
	{name: "call-socket", arguments: []string{"./calls", "socket"}, peers: []string{"strace"}},
	{name: "call-null", arguments: []string{"./calls", "null"}},
	{name: "call-cold", arguments: []string{"./calls", "cold"}},
	{name: "call-clock", arguments: []string{"./calls", "clock"}},
	{name: "call-p99.9", arguments: []string{"./calls", "tail"}},
	{name: "redis-py", arguments: []string{python, "redis_requests.py", "1"}, peers: []string{"strace", "tcpdump", "proxy"}},
	{name: "thread-pool", arguments: []string{python, "redis_requests.py", "8"}},
	{name: "bash-forks", arguments: []string{"bash", "forks.sh"}, peers: []string{"strace"}},
	{name: "start-true", arguments: []string{"/bin/true"}, isTimed: true},
	{name: "start-netmiko", arguments: []string{python, "-c", "import netmiko"}, isTimed: true},
}

const python = "/usr/bin/python3"

func main() {
	binaries := flag.String("reprise", "bin/reprise", "comma-separated `paths` of the reprise binaries to compare")
	roundCount := flag.Int("rounds", 41, "number of rounds")
	filter := flag.String("workloads", "", "regular `expression` that selects workloads")
	hasPeers := flag.Bool("peers", false, "also measure strace, tcpdump and a logging socat proxy; tcpdump needs root")
	flag.Parse()
	if err := measureAll(strings.Split(*binaries, ","), *filter, *roundCount, *hasPeers); err != nil {
		fmt.Fprintln(os.Stderr, "cost:", err)
		os.Exit(1)
	}
}

func measureAll(binaries []string, filter string, roundCount int, hasPeers bool) (err error) {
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
	runner := &runner{clients: map[string]driver.Client{}, directory: directory, redisAddress: servers.GetVariable("REDIS")}
	for _, binary := range binaries {
		client, startError := driver.StartCluster(ctx, binary)
		if startError != nil {
			return startError
		}
		defer func() { err = errors.Join(err, client.DeleteCluster(ctx)) }()
		runner.clients[binary] = client
	}

	fmt.Printf("%-14s %-16s %10s %10s %21s %6s %11s\n", "workload", "recorder", "median ns", "added ns", "95% interval", "rate %", "95% interval")
	for _, workload := range workloads {
		recorders := append([]string{"native"}, binaries...)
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
	for _, recorder := range recorders {
		// Each sample is compared with the native one of its round, which cancels slow drifts of the machine.
		var differences, rates []float64
		for round, native := range samples["native"] {
			differences, rates = append(differences, samples[recorder][round]-native), append(rates, 100*native/samples[recorder][round])
		}
		total, added, rate := estimateMedian(samples[recorder]), estimateMedian(differences), estimateMedian(rates)
		fmt.Printf("%-14s %-16s %10.0f %10.0f %21s %6.1f %11s\n", workload.name, filepath.Base(recorder), total.median,
			added.median, fmt.Sprintf("%.0f..%.0f", added.low, added.high), rate.median, fmt.Sprintf("%.1f..%.1f", rate.low, rate.high))
	}
	return nil
}

// estimate is a median and its 95% confidence interval.
type estimate struct{ median, low, high float64 }

// estimateMedian takes the interval from the order statistics, so it assumes no distribution.
func estimateMedian(samples []float64) estimate {
	const normalQuantile = 1.96
	sorted, count := slices.Sorted(slices.Values(samples)), float64(len(samples))
	lowIndex := max(0, int(math.Round((count-normalQuantile*math.Sqrt(count))/2))-1)
	return estimate{sorted[len(sorted)/2], sorted[lowIndex], sorted[len(sorted)-1-lowIndex]}
}
