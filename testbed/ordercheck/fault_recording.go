package ordercheck

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
)

// playback serves the replies of a History to real scripts. It releases a reply only once every request up to it in
// the true order has arrived. So that order fits the real times, however they differ from the simulated ones.
type playback struct {
	history *History
	// arrivals and effects have a channel for each request, which is closed at that event.
	arrivals, effects map[*Call]chan struct{}
}

// scriptCall is an element of the argument of scripts/fault_client.py.
type scriptCall struct {
	Request   []byte  `json:"request"`
	ReplySize int     `json:"reply_size"`
	IsClose   bool    `json:"is_close"`
	Pause     float64 `json:"pause"`
	// Timeout is 0 for a request that is answered.
	Timeout float64 `json:"timeout"`
}

func awaitClosing(ctx context.Context, channel chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// applyEffects steps through the true order. A late request takes effect when the next effect is due.
func (p *playback) applyEffects(ctx context.Context) error {
	calls := slices.DeleteFunc(slices.Concat(p.history.Scripts...), func(call *Call) bool { return call.Rank == 0 || call.IsClose })
	slices.SortStableFunc(calls, func(first, second *Call) int {
		return cmp.Or(cmp.Compare(first.effectTime, second.effectTime), cmp.Compare(first.Rank, second.Rank))
	})
	previousTime := time.Duration(0)
	for _, call := range calls {
		time.Sleep(call.effectTime - previousTime)
		if err := awaitClosing(ctx, p.arrivals[call]); err != nil {
			return err
		}
		close(p.effects[call])
		previousTime = call.effectTime
	}
	return nil
}

// serveSession takes the calls of one connection, without its close.
func (p *playback) serveSession(ctx context.Context, client net.Conn, calls []*Call) error {
	defer client.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	for _, call := range calls {
		request := make([]byte, len(call.Request))
		if _, err := io.ReadFull(client, request); err != nil || !bytes.Equal(request, call.Request) {
			return errors.Join(fmt.Errorf("the script sent %q, expected %q", request, call.Request), err)
		}
		close(p.arrivals[call])
		if !call.IsAnswered() {
			break
		}
		if err := awaitClosing(ctx, p.effects[call]); err != nil {
			return err
		}
		time.Sleep(call.End - call.effectTime)
		if _, err := client.Write(call.Reply); err != nil {
			return err
		}
	}
	_, err := io.Copy(io.Discard, client)
	return err
}

// acceptSessions tells the scripts apart by the last byte of their source addresses.
func (p *playback) acceptSessions(ctx context.Context, socket net.Listener, group *errgroup.Group) error {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	remaining := slices.Clone(p.history.Scripts)
	for slices.ContainsFunc(remaining, func(calls []*Call) bool { return len(calls) > 0 }) {
		client, err := socket.Accept()
		if err != nil {
			return err
		}
		script := int(client.RemoteAddr().(*net.TCPAddr).IP.To4()[3]) - firstSourceAddress
		if script < 0 || script >= len(remaining) || len(remaining[script]) == 0 {
			client.Close()
			continue
		}
		end := slices.IndexFunc(remaining[script], func(call *Call) bool { return call.IsClose })
		calls := remaining[script][:end]
		remaining[script] = remaining[script][end+1:]
		group.Go(func() error { return p.serveSession(ctx, client, calls) })
	}
	return nil
}

// firstSourceAddress is the last byte of the loopback address of the first script.
const firstSourceAddress = 2

func newFaultScript(script int, address string, calls []*Call) (driver.Command, error) {
	var plan []scriptCall
	previousEnd := time.Duration(0)
	for _, call := range calls {
		planned := scriptCall{Request: call.Request, ReplySize: len(call.Reply), IsClose: call.IsClose,
			Pause: (call.Start - previousEnd).Seconds()}
		if call.Fault != FaultNone {
			planned.Timeout = faultTimeout.Seconds()
		}
		plan, previousEnd = append(plan, planned), call.End
	}
	source, readError := scripts.ReadFile("scripts/fault_client.py")
	encoded, encodeError := json.Marshal(plan)
	sourceAddress := "127.0.0." + strconv.Itoa(firstSourceAddress+script)
	arguments := []string{"/usr/bin/python3", "-S", "-c", string(source), sourceAddress, address, string(encoded)}
	return driver.Command{Arguments: arguments}, errors.Join(readError, encodeError)
}

// recordHistory runs a script for each of the history, and returns the address that they used.
func recordHistory(ctx context.Context, client driver.Client, run string, history *History) (address string, err error) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	defer socket.Close()
	server := playback{history, map[*Call]chan struct{}{}, map[*Call]chan struct{}{}}
	for _, call := range slices.Concat(history.Scripts...) {
		server.arrivals[call], server.effects[call] = make(chan struct{}), make(chan struct{})
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.acceptSessions(ctx, socket, group) })
	group.Go(func() error { return server.applyEffects(ctx) })
	for script, calls := range history.Scripts {
		group.Go(func() error {
			command, err := newFaultScript(script, socket.Addr().String(), calls)
			if err == nil {
				_, err = client.NewRecordCommand(run, "script"+strconv.Itoa(script), command).RunSuccessfully(ctx)
			}
			return err
		})
	}
	return socket.Addr().String(), group.Wait()
}

// RecordHistory records real scripts that make the calls of history, and adds the output of `reprise edges` to the score.
func (s *FaultScore) RecordHistory(ctx context.Context, client driver.Client, history *History) error {
	run := fmt.Sprintf("%s-%d", history.Service, history.Seed)
	address, err := recordHistory(ctx, client, run, history)
	if err == nil {
		_, err = client.Seal(ctx, run)
	}
	if err != nil {
		return fmt.Errorf("record %s: %w", run, err)
	}
	accesses, err := findAccesses(ctx, client, run, address, history)
	if err != nil {
		return err
	}
	edges, err := driver.Query[FaultEdge](ctx, client, "edges", run)
	s.AddHistory(history, accesses, edges)
	return err
}

// findAccesses returns the requests of history by the names of their sends.
func findAccesses(ctx context.Context, client driver.Client, run, address string, history *History) (map[string]*Call, error) {
	accesses, remaining, requestCount := map[string]*Call{}, map[string][]*Call{}, 0
	for script, calls := range history.Scripts {
		requests := slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool { return len(call.Request) == 0 })
		remaining["script"+strconv.Itoa(script)], requestCount = requests, requestCount+len(requests)
	}
	err := streamRows(ctx, client, func(row driver.DumpRow) error {
		if requests := remaining[row.Process]; row.Peer == address && slices.Contains(sendCalls, row.Call) && len(requests) > 0 {
			accesses[row.GetAccessName()], remaining[row.Process] = requests[0], requests[1:]
		}
		return nil
	}, "dump", "--reveal", run)
	if err == nil && len(accesses) != requestCount {
		err = fmt.Errorf("run %s has %d sends, expected %d", run, len(accesses), requestCount)
	}
	return accesses, err
}
