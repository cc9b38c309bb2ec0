package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"syscall"
	"time"

	"reprise/testbed/driver"
)

// runner runs a workload under one recorder.
type runner struct {
	clients                 map[string]driver.Client // by the path of the binary
	directory, redisAddress string
	runCount                int
}

func (r *runner) run(ctx context.Context, recorder string, arguments []string) (output string, duration time.Duration, err error) {
	r.runCount++
	run, address := fmt.Sprintf("cost-%d", r.runCount), r.redisAddress
	_, port, _ := net.SplitHostPort(address) // the service reported it
	stop := func() {}
	switch recorder {
	case "strace":
		arguments = append([]string{"strace", "-f", "-s", "65536", "-o", "strace.log"}, arguments...)
	case "tcpdump":
		_, stop, err = r.startPeer(ctx, `listening on (lo)`, "tcpdump", "-i", "lo", "-Z", "root", "-w", "capture.pcap", "tcp", "port", port)
	case "proxy":
		address, stop, err = r.startPeer(ctx, `listening on AF=2 (\S+)`, "socat", "-d", "-d", "-r", "sent.log", "-R", "received.log",
			"TCP-LISTEN:0,bind=127.0.0.1,nodelay", "TCP:"+address+",nodelay")
	}
	if err != nil {
		return "", 0, err
	}
	defer stop()
	command := driver.Command{Arguments: arguments, Directory: r.directory, Environment: []string{"REDIS=" + address}}
	client, isRecorded := r.clients[recorder]
	if isRecorded {
		command = client.NewRecordCommand(run, "script", command)
	}
	start := time.Now()
	result, err := command.RunSuccessfully(ctx)
	duration = time.Since(start)
	if err == nil && isRecorded {
		err = requireNoGap(ctx, client, run)
	}
	return result.Stdout, duration, err
}

// requireNoGap keeps dropped events from passing for speed.
func requireNoGap(ctx context.Context, client driver.Client, run string) error {
	recording, err := client.Seal(ctx, run)
	if err == nil && recording.GapCount > 0 {
		err = fmt.Errorf("run %s has %d gaps", run, recording.GapCount)
	}
	return err
}

// startPeer starts another recorder, waits until its standard error matches readyPattern, and returns the submatch.
func (r *runner) startPeer(ctx context.Context, readyPattern string, arguments ...string) (submatch string, stop func(), err error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = r.directory
	messages, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return "", nil, err
	}
	stop = func() { _ = errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()) } // the signal is its exit status
	pattern := regexp.MustCompile(readyPattern)
	for lines := bufio.NewScanner(messages); lines.Scan(); {
		if match := pattern.FindStringSubmatch(lines.Text()); match != nil {
			return match[1], stop, nil
		}
	}
	stop()
	return "", nil, fmt.Errorf("%s ended before it was ready", arguments[0])
}
