// Command sequencer replays a recording under a central sequencer, for comparison with
// `reprise replay`. It uses the same engine, the same placement and a fully reduced plan.
//
//	sequencer -run RUN -listen :7420 -workers 2     # on a host with the causal index
//	sequencer -run RUN -connect HOST:7420           # on each worker
//
// The sequencer alone holds the gates. Workers report counters to it, and it tells them the next
// closed gate of each process, so an access without one costs no round trip. Both directions are
// batched, there is no TLS, and the reported time leaves out planning and start-up.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"

	"reprise/experiments/home"
)

func main() {
	run := flag.String("run", "", "the `run` to replay")
	pattern := flag.String("p", "*", "the scripts to replay")
	listenAddress := flag.String("listen", "", "be the sequencer, on `address`")
	workerCount := flag.Int("workers", 1, "number of workers to wait for")
	connectAddress := flag.String("connect", "", "be a worker of the sequencer at `address`")
	runsAhead := flag.Bool("run-ahead", false, "as the flag of reprise replay")
	// Polling makes a hand-off on one machine several times faster, and costs a core at each end of each
	// link. Turn it on unless the workers have few cores. See journal/replay-scale.md.
	polls := flag.Bool("poll", false, "poll the sockets instead of sleeping on them")
	flag.Parse()

	ctx := context.Background()
	opened, _, err := home.OpenRecording(ctx, *run)
	switch {
	case err != nil:
	case *listenAddress != "":
		err = runSequencer(ctx, opened, *pattern, *listenAddress, *workerCount, *polls)
	case *connectAddress != "":
		err = runWorker(ctx, opened, *connectAddress, *runsAhead, *polls)
	default:
		err = errors.New("expected -listen or -connect")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "sequencer:", err)
		os.Exit(1)
	}
}
