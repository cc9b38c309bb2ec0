package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"reprise/internal/fleet/config"
)

const storePort, metricsPort, proxyPort, agentMetricsPort = 17400, 17500, 17600, 9000

// fleet is stores and agents on a loopback address. Store N is in site N modulo 3.
type fleet struct {
	root, ringRoot, address string
	roundTrips              []time.Duration
	remoteAddresses         []string // of stores that the user runs, or nil
	stores, others          []*exec.Cmd
	agentCount              int
	load                    *load // nil until it is needed
}

func newFleet() *fleet {
	f := &fleet{root: *directory, stores: make([]*exec.Cmd, config.GroupSize**groupCount)}
	if *storeAddresses != "" {
		f.remoteAddresses = strings.Split(*storeAddresses, ",")
		f.stores = make([]*exec.Cmd, len(f.remoteAddresses))
	}
	if f.root == "" {
		f.root = requireValue(os.MkdirTemp("", "fleetload"))
	}
	f.root, f.ringRoot = requireValue(filepath.Abs(f.root)), requireValue(os.MkdirTemp("/dev/shm", "fleetload"))
	f.address, *binaryPath = config.GetLocalAddress(f.root).String(), requireValue(filepath.Abs(*binaryPath))
	for text := range strings.SplitSeq(*roundTrips, ",") {
		f.roundTrips = append(f.roundTrips, requireValue(time.ParseDuration(text+"ms")))
	}
	return f
}

func getStoreName(index int) string { return fmt.Sprint("store", index+1) }

func getHostName(index int) string { return fmt.Sprint("host", *firstHost+index) }

func (f *fleet) getHome(name string) string { return filepath.Join(f.root, name) }

func (f *fleet) getAddress(port int) string { return fmt.Sprintf("%s:%d", f.address, port) }

func (f *fleet) getRoundTrip(site, storeIndex int) time.Duration {
	if site == storeIndex%config.GroupSize {
		return 0
	}
	return f.roundTrips[(site+storeIndex%config.GroupSize-1)%len(f.roundTrips)]
}

func (f *fleet) getStoreAddress(site, storeIndex int) string {
	if f.remoteAddresses != nil {
		return f.remoteAddresses[storeIndex]
	} else if f.getRoundTrip(site, storeIndex) == 0 {
		return f.getAddress(storePort + storeIndex)
	}
	return f.getAddress(proxyPort + 100*site + storeIndex)
}

func (f *fleet) newCommand(home string, arguments ...string) *exec.Cmd {
	command := exec.Command(*binaryPath, arguments...)
	command.Env = []string{"REPRISE_HOME=" + f.getHome(home), "PATH=/usr/bin:/bin"}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (f *fleet) runCommand(home string, arguments ...string) string {
	output, err := f.newCommand(home, arguments...).CombinedOutput()
	if err != nil {
		log.Panicf("reprise %v: %v: %s", arguments, err, output)
	}
	return string(output)
}

func (f *fleet) start() {
	arguments := []string{"cluster", "init"}
	for index := range f.stores {
		arguments = append(arguments, getStoreName(index)+"="+f.getAddress(storePort+index))
		for site := range config.GroupSize {
			if roundTrip := f.getRoundTrip(site, index); roundTrip > 0 && f.remoteAddresses == nil {
				serveProxy(f.getStoreAddress(site, index), f.getAddress(storePort+index), roundTrip/2)
			}
		}
	}
	if _, err := os.Stat(f.getHome("admin")); err != nil {
		f.runCommand("admin", arguments...)
	}
	f.writeConfiguration("admin", *clientSite-1, "")
	if f.remoteAddresses != nil {
		return
	}
	for index := range f.stores {
		f.startStore(index)
	}
	for index := range f.stores {
		f.waitUntilHealthy(metricsPort + index)
	}
}

func (f *fleet) writeConfiguration(home string, site int, agentTable string) {
	formatSite := func(format string, site int) string {
		if !*hasSites {
			return ""
		}
		return fmt.Sprintf(format, fmt.Sprint("site", site+1))
	}
	text := "version = 1\ncache_size = \"1GiB\"\n" + formatSite("site = %q\n", site)
	for first := 0; first < len(f.stores); first += config.GroupSize {
		text += fmt.Sprintf("[[groups]]\nname = \"group%d\"\nstores = [\n", first/config.GroupSize+1)
		for index := first; index < first+config.GroupSize; index++ {
			text += fmt.Sprintf("{name = %q, address = %q, metrics_address = %q%s},\n",
				getStoreName(index), f.getStoreAddress(site, index), f.getAddress(metricsPort+index),
				formatSite(", site = %q", index-first))
		}
		text += "]\n"
	}
	text += fmt.Sprintf("[store]\nretention = %q\n%s", *retention, agentTable)
	requireSuccess(os.WriteFile(filepath.Join(f.getHome(home), config.FileName), []byte(text), 0o600))
}

func (f *fleet) writeHome(role, name string, site int, agentTable string) {
	if _, err := os.Stat(f.getHome(name)); err != nil {
		f.runCommand("admin", "cluster", "issue", role, name, "-o", f.getHome(name))
	}
	f.writeConfiguration(name, site, agentTable)
}

func writeStoreHomes(_ context.Context, f *fleet) {
	for index := range f.stores {
		f.writeHome("store", getStoreName(index), index%config.GroupSize, "")
	}
}

func (f *fleet) startNode(role, name string, site int, agentTable string, arguments ...string) *exec.Cmd {
	f.writeHome(role, name, site, agentTable)
	output := requireValue(os.OpenFile(filepath.Join(f.getHome(name), "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer output.Close()
	command := f.newCommand(name, append([]string{role}, arguments...)...)
	if command.Stderr = output; role == "store" {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", *storeCoreCount))
	}
	requireSuccess(command.Start())
	return command
}

func (f *fleet) startStore(index int) {
	f.stores[index] = f.startNode("store", getStoreName(index), index%config.GroupSize, "", "--name", getStoreName(index))
}

// startAgents returns once the agents host0 to the given count run.
func (f *fleet) startAgents(count int) {
	firstIndex := f.agentCount
	for ; f.agentCount < count; f.agentCount++ {
		name := getHostName(f.agentCount)
		table := fmt.Sprintf("[agent]\nhost = %q\nring_directory = %q\nmetrics_address = %q\n",
			name, filepath.Join(f.ringRoot, name), f.getAddress(agentMetricsPort+f.agentCount))
		f.others = append(f.others, f.startNode("agent", name, *clientSite-1, table))
	}
	for index := firstIndex; index < count; index++ {
		f.waitUntilHealthy(agentMetricsPort + index)
	}
}

func (f *fleet) waitUntilHealthy(port int) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for deadline := time.Now().Add(time.Hour); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if response, err := client.Get("http://" + f.getAddress(port) + "/health"); err == nil {
			_ = response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return
			}
		}
	}
	log.Panicf("the node at port %d is not healthy", port)
}

func killProcess(command *exec.Cmd) {
	if command != nil {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
}

func (f *fleet) stop() {
	for _, command := range append(f.others, f.stores...) {
		killProcess(command)
	}
	requireSuccess(os.RemoveAll(f.ringRoot))
	if *directory == "" {
		requireSuccess(os.RemoveAll(f.root))
	}
}

// getStoreUsage returns the CPU time so far and the resident memory of the average store.
func (f *fleet) getStoreUsage() (cpuTime time.Duration, memoryMB int) {
	const userField, systemField, residentField, tickDuration = 11, 12, 21, 10 * time.Millisecond
	for _, store := range f.stores {
		_, status, _ := strings.Cut(string(requireValue(os.ReadFile(fmt.Sprintf("/proc/%d/stat", store.Process.Pid)))), ") ")
		getField := func(index int) int { return requireValue(strconv.Atoi(strings.Fields(status)[index])) }
		cpuTime += time.Duration(getField(userField)+getField(systemField)) * tickDuration
		memoryMB += getField(residentField) * os.Getpagesize() / 1e6
	}
	return cpuTime / time.Duration(len(f.stores)), memoryMB / len(f.stores)
}
