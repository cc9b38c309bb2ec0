package cli

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/base/glob"
	"reprise/internal/recording"
)

// runFilterFlags are the flags with which commands select runs.
type runFilterFlags struct {
	filter             recording.Filter
	since, until, peer string
}

// singleString is a flag whose repetition is an error. Using only the last value would omit runs in silence.
type singleString string

func (s *singleString) String() string { return string(*s) }
func (*singleString) Type() string     { return "string" }

func (s *singleString) Set(value string) error {
	if *s != "" && string(*s) != value {
		return fmt.Errorf("it takes one value, and already has %q", *s)
	}
	*s = singleString(value)
	return nil
}

func addRunFilterFlags(command *cobra.Command) *runFilterFlags {
	values, flags := &runFilterFlags{}, command.Flags()
	flags.Var((*singleString)(&values.filter.RunPattern), "runs", "only runs whose name matches `GLOB`")
	flags.StringVar(&values.since, "since", "", "only runs that were active at or after `TIME`")
	flags.StringVar(&values.until, "until", "", "only runs that started at or before `TIME`")
	flags.Var((*singleString)(&values.filter.HostPattern), "host", "only runs with a script on `HOST` (a name or glob)")
	flags.Var((*singleString)(&values.peer), "peer", "only runs that used or served `PEER` (HOST, HOST:PORT, :PORT, CIDR or socket path)")
	flags.StringArrayVar(&values.filter.Labels, "label", nil, "only runs with a script that has the label `KEY[=VALUE]`; may be repeated")
	return values
}

func (f *runFilterFlags) addFailedFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.filter.OnlyFailed, "failed", false, "only runs that failed")
}

func checkGlobs(patterns ...string) error {
	for _, pattern := range patterns {
		if _, err := glob.MatchPath(pattern, ""); err != nil {
			return newUsageError("glob %q: %w", pattern, err)
		}
	}
	return nil
}

// isEmpty reports whether no flag restricts the selection.
func (f *runFilterFlags) isEmpty() bool {
	return f.filter.RunPattern+f.since+f.until+f.filter.HostPattern+f.peer == "" && len(f.filter.Labels) == 0
}

// parseFilter validates the flags and resolves the name of a peer.
func (f *runFilterFlags) parseFilter(ctx context.Context) (filter recording.Filter, err error) {
	filter = f.filter
	if err := checkGlobs(filter.RunPattern, filter.HostPattern); err != nil {
		return filter, err
	}
	if filter.Since, filter.Until, err = parseTimeRange(f.since, f.until, time.Now()); err != nil {
		return filter, newUsageError("%w", err)
	}
	if f.peer != "" {
		if filter.Peers, err = resolvePeer(ctx, f.peer); err != nil {
			return filter, newUsageError("--peer %q: %w", f.peer, err)
		} else if !slices.Contains(filter.Peers, f.peer) {
			filter.Peers = append(filter.Peers, f.peer) // a client of a ControlMaster has only the name
		}
	}
	return filter, nil
}

// resolvePeer returns the recording.Filter.Peers for the value of --peer.
func resolvePeer(ctx context.Context, peer string) ([]string, error) {
	if address, _, hasSlash := strings.Cut(peer, "/"); hasSlash && net.ParseIP(address) != nil {
		_, err := netip.ParsePrefix(peer)
		return []string{peer}, err
	} else if hasSlash || strings.HasPrefix(peer, "@") {
		return []string{peer}, nil
	}
	host, port, err := net.SplitHostPort(peer)
	if err != nil {
		host = strings.Trim(peer, "[]")
	} else if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return nil, fmt.Errorf("the port %q is not a number from 0 to 65535", port)
	}
	if host == "" {
		return []string{peer}, nil
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	var patterns []string
	for _, address := range addresses {
		if port == "" {
			patterns = append(patterns, address.Unmap().String())
		} else {
			patterns = append(patterns, net.JoinHostPort(address.Unmap().String(), port))
		}
	}
	return patterns, err
}
