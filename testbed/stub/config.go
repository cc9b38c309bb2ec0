package stub

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const defaultAddress = "127.0.0.1:0"

// Config selects a server's address and faults. The zero value listens on a free
// loopback port and injects nothing.
type Config struct {
	Address      string
	OrderLogPath string // file for the true order; empty disables the log
	Seed         uint64

	MaxDelay       time.Duration // upper bound of the random delay of each request
	LateRate       float64       // probability that a request is delayed by LateDelay
	LateDelay      time.Duration
	ResetRate      float64 // probability that a request resets its connection
	RefuseRate     float64 // probability that an outage follows an accepted connection
	RefuseDuration time.Duration
}

// RegisterFlags binds every field of c to a command-line flag.
func (c *Config) RegisterFlags(flags *flag.FlagSet) {
	flags.StringVar(&c.Address, "listen", defaultAddress, "`address` to listen on; the bound address is printed on standard output")
	flags.StringVar(&c.OrderLogPath, "order-log", "", "`file` that receives the true order of requests as JSON Lines")
	flags.Uint64Var(&c.Seed, "seed", 1, "seed of the delays and faults")
	flags.DurationVar(&c.MaxDelay, "max-delay", 0, "upper bound of the random delay of each request")
	flags.Float64Var(&c.LateRate, "late-rate", 0, "probability that a request is delayed by -late-delay")
	flags.DurationVar(&c.LateDelay, "late-delay", time.Second, "delay of a late request")
	flags.Float64Var(&c.ResetRate, "reset-rate", 0, "probability that a request resets its connection")
	flags.Float64Var(&c.RefuseRate, "refuse-rate", 0, "probability that connections are refused for -refuse-duration after an accept")
	flags.DurationVar(&c.RefuseDuration, "refuse-duration", 100*time.Millisecond, "duration of an outage")
}

func (c *Config) validate() error {
	for name, rate := range map[string]float64{"late": c.LateRate, "reset": c.ResetRate, "refuse": c.RefuseRate} {
		if !(rate >= 0 && rate <= 1) {
			return fmt.Errorf("%s rate %v is outside [0, 1]", name, rate)
		}
	}
	return nil
}

// RunCommand is the main function of a server command. It parses the command
// line, calls start, prints the bound address and serves until SIGINT or SIGTERM.
func RunCommand(start func(Config) (*Server, error)) {
	var config Config
	config.RegisterFlags(flag.CommandLine)
	flag.Parse()
	if err := serveUntilSignal(config, start); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", os.Args[0], err)
		os.Exit(1)
	}
}

func serveUntilSignal(config Config, start func(Config) (*Server, error)) error {
	if flag.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q", flag.Arg(0))
	}
	interrupt, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	server, err := start(config)
	if err != nil {
		return err
	}
	fmt.Println(server.GetAddress())
	<-interrupt.Done()
	return server.Close()
}
