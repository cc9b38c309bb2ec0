package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
)

// group is the three store processes.
type group struct {
	directory  string
	authority  *pki.Authority
	identities map[string]*pki.Identity
	addresses  []string
	cores      []string // that this process may use
	processes  [quorum.GroupSize]*storeProcess
}

// storeProcess starts to measure itself at the first line of its input, and answers the second with its usage.
type storeProcess struct {
	*exec.Cmd
	input  io.Writer
	output *bufio.Reader
}

func listEndpoints(addresses []string) (endpoints []quorum.Endpoint) {
	for index, address := range addresses {
		endpoints = append(endpoints, quorum.Endpoint{Name: fmt.Sprint("store", index), Address: address})
	}
	return endpoints
}

func startGroup(directory string) (*group, error) {
	var allowed unix.CPUSet
	authority, err := pki.CreateAuthority(directory)
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return nil, err
	}
	g := &group{directory: directory, authority: authority, identities: map[string]*pki.Identity{}}
	for core := 0; len(g.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			g.cores = append(g.cores, fmt.Sprint(core))
		}
	}
	if len(g.cores) <= quorum.GroupSize**storeCores {
		return nil, fmt.Errorf("%d cores are available, expected more than 3 times -store-cores", len(g.cores))
	}
	for range quorum.GroupSize {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		g.addresses = append(g.addresses, listener.Addr().String())
		_ = listener.Close()
	}
	for index, endpoint := range listEndpoints(g.addresses) {
		if _, err := authority.Issue(endpoint.Name, pki.RoleStore, filepath.Join(directory, endpoint.Name+".pem")); err != nil {
			return nil, err
		}
		if err := g.startStore(index); err != nil {
			return nil, err
		}
	}
	return g, exec.Command("taskset", "-apc", strings.Join(g.cores[quorum.GroupSize**storeCores:], ","), fmt.Sprint(os.Getpid())).Run()
}

func (g *group) startStore(index int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	cores := strings.Join(g.cores[index**storeCores:][:*storeCores], ",")
	if *storeCores == 0 {
		cores = strings.Join(g.cores, ",")
	}
	arguments := []string{"-c", cores, executable, "-serve", fmt.Sprint(index), "-profile", *profilePrefix, g.directory}
	process := &storeProcess{Cmd: exec.Command("taskset", append(arguments, g.addresses...)...)}
	input, inputErr := process.StdinPipe() // the store ends when this is closed
	output, outputErr := process.StdoutPipe()
	process.input, process.output, process.Stderr, g.processes[index] = input, bufio.NewReader(output), os.Stderr, process
	return errors.Join(inputErr, outputErr, process.Start())
}

func (g *group) newClient(name string, role pki.Role) (client *quorum.Client, err error) {
	if g.identities[name] == nil {
		if g.identities[name], err = g.authority.Issue(name, role, filepath.Join(g.directory, name+".pem")); err != nil {
			return nil, err
		}
	}
	return quorum.NewClient(quorum.Config{Groups: []quorum.Group{{Stores: listEndpoints(g.addresses)}}, Identity: g.identities[name]})
}

func (g *group) injectFault(name string) error {
	switch first := g.processes[0]; name {
	case "":
		return nil
	case "freeze":
		return first.Process.Signal(syscall.SIGSTOP)
	case "kill":
		return first.Process.Kill()
	case "erase":
		_, _ = first.Process.Kill(), first.Wait()
		return errors.Join(os.RemoveAll(filepath.Join(g.directory, "store0")), g.startStore(0))
	default:
		return fmt.Errorf("unknown fault %q, expected kill, erase or freeze", name)
	}
}

func (g *group) killAll() {
	for _, process := range g.processes {
		_, _ = process.Process.Kill(), process.Wait()
	}
}

// The last store is measured, since no fault concerns it.
func (g *group) startMeasuring() { fmt.Fprintln(g.processes[quorum.GroupSize-1].input) }

func (g *group) describeUsage() string {
	last := g.processes[quorum.GroupSize-1]
	fmt.Fprintln(last.input)
	line, _ := last.output.ReadString('\n')
	return strings.TrimSpace(line)
}

func serveStore(index int, directory string, addresses []string) error {
	endpoints, registry := listEndpoints(addresses), prometheus.NewRegistry()
	name := endpoints[index].Name
	identity, err := pki.LoadIdentity(filepath.Join(directory, name+".pem"))
	if err != nil {
		return err
	}
	opened, openErr := store.Open(store.Options{
		Name: name, Directory: filepath.Join(directory, name), Identity: identity, Peers: slices.Delete(endpoints, index, index+1), Registerer: registry,
	})
	listener, listenErr := net.Listen("tcp", addresses[index])
	if err := errors.Join(openErr, listenErr); err != nil {
		return err
	}
	go opened.Serve(context.Background(), listener)
	input := bufio.NewScanner(os.Stdin)
	for input.Scan() {
		var before, after unix.Rusage
		stopProfile, err := startProfile("store")
		start := time.Now()
		if err := errors.Join(err, unix.Getrusage(unix.RUSAGE_SELF, &before)); err != nil || !input.Scan() {
			return err
		}
		_ = unix.Getrusage(unix.RUSAGE_SELF, &after)
		seconds := time.Since(start).Seconds()
		stopProfile()
		processorTime := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
		writeRate := float64(after.Oublock-before.Oublock) * 512 / 1e6 / seconds // without the file system's own journal
		fmt.Printf("one store: %.2f cores, %.1f MB/s to its disk, %d MB at most, %s\n",
			processorTime.Seconds()/seconds, writeRate, after.Maxrss>>10, describeMetrics(registry))
	}
	return nil
}

func describeMetrics(registry *prometheus.Registry) string {
	var descriptions []string
	families, _ := registry.Gather()
	for _, family := range families {
		name, metric := strings.TrimPrefix(family.GetName(), "reprise_store_"), family.GetMetric()[0]
		if name == "written_bytes_total" || name == "pulled_bytes_total" {
			descriptions = append(descriptions, fmt.Sprintf("%.0f MB %s", metric.GetCounter().GetValue()/1e6, strings.TrimSuffix(name, "_bytes_total")))
		} else if syncs := metric.GetHistogram(); name == "sync_seconds" {
			descriptions = append(descriptions, fmt.Sprintf("%d syncs of %.1f ms", syncs.GetSampleCount(), 1000*syncs.GetSampleSum()/float64(syncs.GetSampleCount())))
		}
	}
	return strings.Join(descriptions, ", ")
}

func startProfile(name string) (stopProfile func(), err error) {
	if *profilePrefix == "" {
		return func() {}, nil
	}
	file, err := os.Create(*profilePrefix + name)
	if err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close()
	}, pprof.StartCPUProfile(file)
}
