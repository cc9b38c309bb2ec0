package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/testbed/driver"
)

const (
	sampleInterval = time.Second
	// drainTimeout bounds the wait for the agent to save what ended scripts left in their rings.
	drainTimeout = 2 * time.Minute
)

// sample has the values of the agent's metrics, by name and labels.
type sample struct {
	time   time.Time
	values map[string]float64
}

func (s sample) getIncrease(earlier sample, name string) float64 {
	return s.values[name] - earlier.values[name]
}

func (s sample) getRate(earlier sample, name string) float64 {
	return s.getIncrease(earlier, name) / s.time.Sub(earlier.time).Seconds()
}

func (s sample) getMemoryMB() int {
	return int((s.values["go_memstats_sys_bytes"] - s.values["go_memstats_heap_released_bytes"]) / 1e6)
}

func (s sample) getDelayCounts(earlier sample) delayCounts {
	counts := delayCounts{}
	for name := range s.values {
		if text, isBucket := strings.CutPrefix(name, `save_delay_seconds_bucket{le="`); isBucket {
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64)
			counts[int(min(math.Round(bound*1000), infiniteDelay))] = int(s.getIncrease(earlier, name))
		}
	}
	return counts
}

func findMetricsAddress(ctx context.Context, client driver.Client) (string, error) {
	type node struct {
		Name           string `json:"name"`
		MetricsAddress string `json:"metrics_address"`
	}
	nodes, err := driver.Query[node](ctx, client, "cluster", "status")
	if index := slices.IndexFunc(nodes, func(n node) bool { return n.Name == "agent" && n.MetricsAddress != "" }); index >= 0 {
		return nodes[index].MetricsAddress, nil
	}
	return "", errors.Join(errors.New("cluster status shows no agent with metrics; set -metrics"), err)
}

func readSample(ctx context.Context, address string) (sample, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return sample{}, err
	}
	request.Header.Set("Accept-Encoding", "identity") // compression would add to the agent's CPU time
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return sample{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	result := sample{time: time.Now(), values: map[string]float64{}}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		result.values[strings.TrimPrefix(name, "reprise_agent_")], _ = strconv.ParseFloat(value, 64)
	}
	return result, err
}

// monitor samples an agent until finishReport.
type monitor struct {
	address       string
	samples       []sample
	stop, stopped chan struct{}
}

func startMonitor(ctx context.Context, address string, isVerbose bool) (*monitor, error) {
	first, err := readSample(ctx, address)
	if err != nil {
		return nil, err
	}
	m := &monitor{address: address, samples: []sample{first}, stop: make(chan struct{}), stopped: make(chan struct{})}
	go func() {
		defer close(m.stopped)
		for {
			select {
			case <-m.stop:
				return
			case <-time.After(time.Until(time.Now().Truncate(sampleInterval).Add(sampleInterval))): // all hosts sample together
				m.addSample(ctx, isVerbose)
			}
		}
	}()
	return m, nil
}

// addSample skips a sample that fails; finishReport reports an agent that is down.
func (m *monitor) addSample(ctx context.Context, isVerbose bool) {
	next, err := readSample(ctx, m.address)
	if err != nil {
		return
	}
	if last := m.samples[len(m.samples)-1]; isVerbose {
		fmt.Fprintf(os.Stderr, "%d: %.0f accesses/s, %.2f cores, %d MB, %.0f MB of rings, p99 %.0f ms\n", next.time.Unix(),
			next.getRate(last, "accesses_total"), next.getRate(last, "process_cpu_seconds_total"), next.getMemoryMB(),
			next.values["ring_bytes"]/1e6, next.getDelayCounts(last).findQuantile(0.99))
	}
	m.samples = append(m.samples, next)
}

// waitUntilDrained returns the first sample in which the agent has no more scripts than at the start, and an empty spool.
func (m *monitor) waitUntilDrained(ctx context.Context) (sample, error) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for {
		time.Sleep(sampleInterval / 4)
		if last, err := readSample(ctx, m.address); err != nil || last.values["scripts"] <= m.samples[0].values["scripts"] && last.values["spool_bytes"] == 0 {
			return last, err
		}
	}
}

func (m *monitor) finishReport(ctx context.Context) (agentReport, error) {
	last, err := m.waitUntilDrained(ctx)
	close(m.stop)
	if <-m.stopped; err != nil {
		return agentReport{}, err
	}
	return newAgentReport(append(m.samples, last)), nil
}
