package main

// These measurements mix a few real starts with the copies, and check each answer.

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"reprise/internal/base/parallel"
)

// The arguments of these scripts are the database's address, a key, a VLAN and a delay.
const (
	readTrunkScript = `exec 3<>/dev/tcp/$0/17379; printf 'GET %s\r\n' "$1" >&3; read -r _ <&3; IFS=$'\r' read -r vlans <&3; `
	addVLANScript   = readTrunkScript + `sleep "$3"; printf 'SET %s %s\r\n' "$1" "$vlans,$2" >&3; read -r _ <&3`
	auditScript     = readTrunkScript + `[[ $vlans, == *,$2,* ]] || { echo "VLAN $2 is missing" >&2; exit 1; }`
)

// serveDatabase answers the inline commands GET and SET of Redis. Each key is initially 1.
func serveDatabase(listener net.Listener) {
	var values sync.Map
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			for lines := bufio.NewScanner(connection); lines.Scan(); {
				fields := strings.Fields(lines.Text())
				value, _ := values.LoadOrStore(fields[1], "1")
				reply := fmt.Sprintf("$%d\r\n%s\r\n", len(value.(string)), value)
				if fields[0] == "SET" {
					values.Store(fields[1], fields[2])
					reply = "+OK\r\n"
				}
				requireValue(connection.Write([]byte(reply)))
			}
		}()
	}
}

// recordScript ignores the script's exit status.
func (f *fleet) recordScript(run, name, script string, arguments ...string) {
	prefix := []string{"record", "--required", "--run", run, "--name", name, "--", "bash", "-c", script, f.address}
	_ = f.newCommand("host0", append(prefix, arguments...)...).Run()
}

// timeCommand runs a command with an empty cache. Its output must match each of patterns.
func (f *fleet) timeCommand(home string, arguments []string, patterns ...string) string {
	requireSuccess(os.RemoveAll(filepath.Join(f.getHome(home), "cache")))
	startTime := time.Now()
	output := f.runCommand(home, arguments...)
	log.Printf("%s: %v", strings.Join(arguments, " "), time.Since(startTime).Round(time.Millisecond))
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(output) {
			log.Panicf("the output does not match %q: %s", pattern, output)
		}
	}
	return output
}

// measureLostUpdate plants one, saves starts for -duration while 40 more scripts extend the same value, and then runs an audit.
func measureLostUpdate(ctx context.Context, f *fleet) {
	const laterWriterCount = 40
	f.getLoad(ctx)
	listener := requireValue(net.Listen("tcp", f.getAddress(17379)))
	defer listener.Close()
	go serveDatabase(listener)
	suffix := strings.ToLower(rand.Text()[:6])
	key, overwriter, overwritten, audit := "trunk/"+suffix, "overwriter-"+suffix, "overwritten-"+suffix, "audit-"+suffix
	var scripts sync.WaitGroup
	scripts.Go(func() { f.recordScript(overwriter, "add_vlan", addVLANScript, key, "3001", "2") })
	time.Sleep(time.Second)
	f.recordScript(overwritten, "add_vlan", addVLANScript, key, "3002", "0")
	scripts.Wait()
	bystander := "bystander-" + suffix // it expires after the writers would
	f.recordScript(bystander, "bystander", "true")
	scripts.Go(func() { measureStarts(ctx, f) })
	for index := range laterWriterCount {
		time.Sleep(*duration / laterWriterCount)
		f.recordScript(fmt.Sprint("later", index, "-", suffix), "add_vlan", addVLANScript, key, fmt.Sprint(100+index), "0")
	}
	scripts.Wait()
	f.recordScript(audit, "audit", auditScript, key, "3002")
	for range 3 {
		f.timeCommand("admin", []string{"why", audit}, "(?i)lost update", overwriter, overwritten)
	}
	if *retention <= 2**duration {
		for strings.Contains(f.runCommand("admin", "ls", "--runs", bystander), bystander) {
			time.Sleep(5 * time.Second)
		}
		log.Printf("%s has expired", bystander)
	}
	path := filepath.Join(f.root, "incident.reprise")
	f.timeCommand("admin", []string{"export", audit, "-o", path})
	defer os.Remove(path)
	f.timeCommand("elsewhere", []string{"why", path}, "(?i)lost update", overwriter, overwritten)
	selection := []string{"-p", "audit", "-p", "add_vlan@" + overwriter, "-p", "add_vlan@" + overwritten}
	f.timeCommand("elsewhere", append([]string{"replay", path}, selection...), "VLAN 3002 is missing")
	f.timeCommand("admin", []string{"why", audit}, "(?i)lost update", overwriter, overwritten)
}

func measureSearches(_ context.Context, f *fleet) {
	f.timeCommand("admin", []string{"history", "--key", "vlan/KEY00001/1", "--since", "72h"}, "SET vlan/KEY00001/1")
	f.timeCommand("admin", []string{"history", "--key", "unused", "--since", "72h"}, "No request")
	f.timeCommand("admin", []string{"races", "--since", "1h"})
	f.timeCommand("admin", []string{"failures"})
}

// measureOutage saves 1,100 failures of five scripts at once, and one failure of a sixth after them.
func measureOutage(ctx context.Context, f *fleet) {
	const failureCount, scriptCount, concurrency = 1100, 5, 64
	l := f.getLoad(ctx)
	defer func(previous int) { *failureInterval = previous }(*failureInterval)
	*failureInterval = 1
	requireSuccess(parallel.RunWithLimit(ctx, failureCount, concurrency, func(ctx context.Context, index int) error {
		l.saveStart(ctx, index*jobNameCount+index%scriptCount, new(durations))
		return nil
	}))
	name := "new_" + strings.ToLower(rand.Text()[:6])
	f.recordScript(name, name, "echo unexpected reply >&2; exit 3")
	var reports sync.WaitGroup
	reports.Go(func() { f.timeReport(name) })
	f.timeCommand("admin", []string{"failures"}, "job4 ", name+" .* unexpected reply")
	reports.Wait()
}

func (f *fleet) timeReport(script string) {
	pattern := regexp.MustCompile("new failure group.*" + script)
	for startTime := time.Now(); time.Since(startTime) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
		for index := range f.stores {
			if pattern.Match(requireValue(os.ReadFile(filepath.Join(f.getHome(getStoreName(index)), "log")))) {
				log.Printf("a new group was reported after %v", time.Since(startTime).Round(100*time.Millisecond))
				return
			}
		}
	}
	log.Printf("the group of %s was not reported", script)
}
