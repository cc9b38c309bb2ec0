// Command fleetload measures the stores of any reprise binary under the load of a large fleet, across three simulated sites.
//
// It records one small job, and then saves copies of it with the requests that agents make, so that the scripts need no processors.
// The stores seal, index and expire the copies themselves. Each argument is a measurement, and they run in order:
//
//	starts    save -rate starts per second for -duration, and report the delays of seals and expiries
//	ls        time 'reprise ls' with several filters, and replay one run
//	busy-ls   the same, under -rate starts per second
//	count     list all runs
//	herd      save 5,000 starts in one second
//	wipe      erase a store and time its catch-up, under -rate starts per second
//	sleepers  run -hosts real agents with -scripts sleeping scripts each
//	latency   time what 'reprise record' adds to a start
//	audit     plant a lost update, run starts, and explain and replay the audit that then fails
//	outage    save 1,100 failures at once, and time 'reprise failures' and the report of a new group
//	search    time 'reprise history', 'races' and 'failures' over all runs
//
// For several machines, each gets a copy of -directory and the same -store-addresses:
//
//	homes     write the home of each store, in which to run 'reprise store' on its machine
//	hosts     run -hosts real agents with -scripts sleeping scripts each, until SIGTERM
//	herds     start a real script on each of those at each full minute, and -rate more per second, for -duration
//	check     compare what those starts have shown with 'reprise ls', and replay some
package main

import (
	"context"
	"flag"
	"log"
	"time"
)

var (
	binaryPath = flag.String("reprise", "bin/reprise", "the binary to measure")
	directory  = flag.String("directory", "", "directory of the fleet, which is kept and reused; the default is a temporary one")
	groupCount = flag.Int("groups", 1, "number of groups")
	roundTrips = flag.String("round-trips", "30,80,60",
		"milliseconds from site 1 to 2, from 1 to 3 and from 2 to 3")
	storeAddresses  = flag.String("store-addresses", "", "HOST:PORT,... of stores that are started separately")
	clientSite      = flag.Int("site", 1, "site of the hosts and commands")
	firstHost       = flag.Int("first-host", 0, "number of this machine's first host")
	maxReplayCount  = flag.Int("replays", 20, "number of starts that check replays")
	retention       = flag.Duration("retention", 72*time.Hour, "the setting store.retention")
	storeCoreCount  = flag.Int("store-cores", 2, "GOMAXPROCS of each store")
	hostCount       = flag.Int("hosts", 100, "number of hosts, each with its own connections")
	scriptCount     = flag.Int("scripts", 6, "sleeping scripts on each host")
	startRate       = flag.Float64("rate", 200, "starts per second")
	duration        = flag.Duration("duration", time.Minute, "length of the measurement")
	failureInterval = flag.Int("failure-interval", 2000, "one in this many scripts exits with status 1")
	hasSites        = flag.Bool("sites", true, "write the setting site, which releases up to 0.2.0 reject")
)

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

// requireSuccess panics, so that deferred calls stop the fleet.
func requireSuccess(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	measurements := map[string]func(context.Context, *fleet){
		"starts": measureStarts, "ls": measureListings, "busy-ls": measureBusyListings, "count": countRuns, "herd": measureHerd,
		"audit": measureLostUpdate, "outage": measureOutage, "search": measureSearches,
		"wipe": measureCatchUp, "sleepers": measureSleepers, "latency": measureLatency,
		"homes": writeStoreHomes, "hosts": runHosts, "herds": runHerds, "check": checkStarts,
	}
	running := newFleet()
	defer running.stop()
	running.start()
	for _, name := range flag.Args() {
		if measurements[name] == nil {
			log.Panicf("unknown measurement %q", name)
		}
		measurements[name](context.Background(), running)
	}
}
