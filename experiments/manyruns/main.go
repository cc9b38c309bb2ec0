// Command manyruns measures what a group of stores costs once it holds many small runs: memory, files,
// restart time, idle CPU time and the time of some listings. It starts the stores of any reprise binary in -home.
//
// With -fill it first saves that many sealed runs, so one directory can be measured repeatedly, and by another release.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"reprise/internal/fleet/config"
	"reprise/internal/storage/quorum"
)

var (
	binary    = flag.String("reprise", "bin/reprise", "path of the reprise binary")
	home      = flag.String("home", "", "directory of the cluster, which is created if needed")
	address   = flag.String("address", "127.0.0.1", "address of the stores of a new cluster, on the ports 7401 to 7403")
	fillCount = flag.Int("fill", 0, "number of runs to save, instead of measuring")
	idleTime  = flag.Duration("idle", 20*time.Second, "length of the measurement of an idle store")
	settle    = flag.Duration("settle", 0, "time for the stores to finish their background work after a start or a fill, at most")
	listsAll  = flag.Bool("all", false, "also list all runs")
	wipes     = flag.Bool("wipe", false, "also erase one store, and measure its catch-up and the restart after that")
)

// cluster is the three store processes.
type cluster struct {
	client    *quorum.Client
	processes [quorum.GroupSize]*exec.Cmd
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func getStoreName(index int) string { return fmt.Sprint("store", index+1) }

func getStoreHome(index int) string { return filepath.Join(*home, getStoreName(index)) }

func run(ctx context.Context) (err error) {
	if err := os.Setenv("REPRISE_HOME", *home); err != nil || *home == "" {
		return errors.Join(err, errors.New("-home is required"))
	}
	if _, err := os.Stat(*home); err != nil {
		arguments := []string{"cluster", "init"}
		for index := range quorum.GroupSize {
			arguments = append(arguments, fmt.Sprintf("%s=%s:%d", getStoreName(index), *address, 7401+index))
		}
		commands := [][]string{arguments}
		for index := range quorum.GroupSize {
			commands = append(commands, []string{"cluster", "issue", "store", getStoreName(index), "-o", getStoreHome(index)})
		}
		for _, command := range commands {
			if output, err := exec.Command(*binary, command...).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
		}
	}
	configuration, err := config.Load()
	if err != nil {
		return err
	}
	var c cluster
	if c.client, err = quorum.DialCluster(configuration, config.ClientName); err != nil {
		return err
	}
	defer func() {
		for index := range c.processes {
			c.stopStore(index, syscall.SIGTERM)
		}
	}()
	if _, err := c.startStores(ctx, 0, 1, 2); err != nil {
		return err
	}
	if *fillCount == 0 {
		c.waitUntilIdle()
		return c.measure(ctx)
	}
	startTime := time.Now()
	if err := saveRuns(ctx, c.client, *fillCount); err != nil {
		return err
	}
	fmt.Printf("saved %d runs in %.0f s\n", *fillCount, time.Since(startTime).Seconds())
	c.waitUntilIdle()
	fmt.Printf("settled after %.0f s; %s\n", time.Since(startTime).Seconds(), c.describeMemory(0))
	return nil
}

// startStores returns the time until they are caught up.
func (c *cluster) startStores(ctx context.Context, indexes ...int) (time.Duration, error) {
	startTime := time.Now()
	for _, index := range indexes {
		logs, err := os.OpenFile(filepath.Join(*home, getStoreName(index)+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		process := exec.Command(*binary, "store", "--name", getStoreName(index))
		process.Env = append(os.Environ(), "REPRISE_HOME="+getStoreHome(index))
		process.Stderr, process.SysProcAttr, c.processes[index] = logs, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, process
		if err = errors.Join(err, process.Start(), logs.Close()); err != nil {
			return 0, err
		}
	}
	for _, index := range indexes {
		for status := (quorum.Status{}); !status.IsCaughtUp; time.Sleep(10 * time.Millisecond) {
			if status, _ = c.client.GetStatus(ctx, getStoreName(index)); time.Since(startTime) > 15*time.Minute {
				return 0, fmt.Errorf("%s has not caught up; see its log", getStoreName(index))
			}
		}
	}
	return time.Since(startTime), nil
}

func (c *cluster) stopStore(index int, signal syscall.Signal) {
	if process := c.processes[index]; process != nil && process.Process != nil {
		_, _ = process.Process.Signal(signal), process.Wait()
	}
}

// measureCores returns the share of a core that the busiest store uses during duration.
func (c *cluster) measureCores(duration time.Duration) (cores float64) {
	getSeconds := func() (seconds [quorum.GroupSize]float64) {
		for index, process := range c.processes {
			found, _ := procfs.NewProc(process.Process.Pid)
			statistics, _ := found.Stat()
			seconds[index] = statistics.CPUTime()
		}
		return seconds
	}
	before := getSeconds()
	time.Sleep(duration)
	for index, after := range getSeconds() {
		cores = max(cores, (after-before[index])/duration.Seconds())
	}
	return cores
}

func (c *cluster) waitUntilIdle() {
	for deadline := time.Now().Add(*settle); time.Now().Before(deadline) && c.measureCores(12*time.Second) > 0.05; {
	}
}

func (c *cluster) describeMemory(index int) string {
	process, _ := procfs.NewProc(c.processes[index].Process.Pid)
	status, _ := process.NewStatus()
	return fmt.Sprintf("memory %d MB (peak %d)", status.VmRSS/1e6, status.VmHWM/1e6)
}

func (c *cluster) describeDisk() string {
	var fileCount, size int64
	_ = filepath.WalkDir(filepath.Join(getStoreHome(0), "data"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				fileCount, size = fileCount+1, size+512*info.Sys().(*syscall.Stat_t).Blocks
			}
		}
		return nil
	})
	return fmt.Sprintf("%d files of %d MB", fileCount, size/1e6)
}

func measureFirstPage(arguments string) error {
	command, startTime := exec.Command(*binary, strings.Fields(arguments)...), time.Now()
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	_, err = output.Read(make([]byte, 1))
	fmt.Printf("%s: first page in %d ms\n", arguments, time.Since(startTime).Milliseconds())
	_, _ = command.Process.Kill(), command.Wait()
	return err
}

func (c *cluster) measure(ctx context.Context) error {
	fmt.Printf("idle %.3f cores; %s; %s\n", c.measureCores(*idleTime), c.describeMemory(0), c.describeDisk())
	commands := []string{
		"ls --failed", "ls --peer " + getDevice(deviceCount/2), "ls --since 2h --until 118m",
		"history --since 72h --key " + writtenKey,
	}
	if *listsAll {
		commands = append(commands, "ls")
	}
	for _, arguments := range slices.Repeat(commands, 3) {
		startTime := time.Now()
		output, err := exec.Command(*binary, strings.Fields(arguments+" --json")...).Output()
		if err != nil {
			return fmt.Errorf("%s: %w", arguments, err)
		}
		rowCount := bytes.Count(output, []byte("\n"))
		fmt.Printf("%s: %d rows in %d ms\n", arguments, rowCount, time.Since(startTime).Milliseconds())
	}
	for _, arguments := range slices.Repeat([]string{"ls", "ls --peer " + database}, 3) {
		if err := measureFirstPage(arguments); err != nil {
			return err
		}
	}
	for range 4 { // the first reads the failures that no store has read
		startTime := time.Now()
		output, err := exec.Command(*binary, "failures", "--json").Output()
		if err != nil {
			return fmt.Errorf("failures: %w", err)
		}
		fmt.Printf("failures: %d groups, %d without a rate, in %d ms\n", bytes.Count(output, []byte("\n")),
			bytes.Count(output, []byte(`"rate":null`)), time.Since(startTime).Milliseconds())
	}
	c.stopStore(0, syscall.SIGKILL)
	duration, err := c.startStores(ctx, 0)
	fmt.Printf("restart until caught up: %.2f s; the others: %s\n", duration.Seconds(), c.describeMemory(1))
	if err != nil || !*wipes {
		return err
	}
	c.stopStore(0, syscall.SIGKILL)
	err = os.RemoveAll(filepath.Join(getStoreHome(0), "data"))
	for _, step := range []string{"catch-up from an empty disk", "restart after that"} {
		if c.stopStore(0, syscall.SIGKILL); err == nil {
			duration, err = c.startStores(ctx, 0)
			fmt.Printf("%s: %.2f s; %s\n", step, duration.Seconds(), c.describeMemory(0))
		}
	}
	return err
}
