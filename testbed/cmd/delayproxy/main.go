// Command delayproxy forwards TCP connections over one emulated link, until it is killed:
//
//	delayproxy [-round-trip DURATION] [-rate MB_PER_S] [-counter ADDRESS] LISTEN_ADDRESS=TARGET_ADDRESS...
package main

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"reprise/testbed/delayproxy"
)

// serveRoutes listens on counterAddress last, so that a reply from it shows that every route is ready.
func serveRoutes(link *delayproxy.Link, routes []string, counterAddress string) error {
	failures := make(chan error)
	for _, route := range routes {
		listenAddress, targetAddress, isValid := strings.Cut(route, "=")
		if !isValid {
			return fmt.Errorf("route %q is not LISTEN_ADDRESS=TARGET_ADDRESS", route)
		}
		listener, err := net.Listen("tcp", listenAddress)
		if err != nil {
			return err
		}
		go func() { failures <- link.Serve(context.Background(), listener, targetAddress) }()
	}
	if counterAddress != "" {
		writeCount := func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, link.GetReceivedBytes()) }
		go func() { failures <- http.ListenAndServe(counterAddress, http.HandlerFunc(writeCount)) }()
	}
	return <-failures
}

func main() {
	roundTrip := flag.Duration("round-trip", 2*time.Millisecond, "the link's round trip")
	rate := flag.Float64("rate", 200, "the link's rate in each direction, in MB/s (0: unlimited)")
	counterAddress := flag.String("counter", "", "serve the number of bytes that clients have received by HTTP on `address`")
	flag.Parse()
	if flag.NArg() == 0 || *roundTrip < 0 || !(*rate >= 0) {
		fmt.Fprintln(os.Stderr, "usage: delayproxy [flags] LISTEN_ADDRESS=TARGET_ADDRESS...; -round-trip and -rate must not be negative")
		os.Exit(2)
	}
	link := &delayproxy.Link{RoundTrip: *roundTrip, BytesPerSecond: *rate * 1e6}
	fmt.Fprintln(os.Stderr, "delayproxy:", serveRoutes(link, flag.Args(), *counterAddress))
	os.Exit(1)
}
