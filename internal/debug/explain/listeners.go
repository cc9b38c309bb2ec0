package explain

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// addListener names the recorded process that listened on the address of a refused connect or bind: too late, no longer, or first.
func (i *investigation) addListener(ctx context.Context, found *finding, call failedCall) {
	var address descriptor.Address
	if call.Description != nil {
		address = call.Description.Remote
	}
	if call.Access != nil {
		address = descriptor.ParseAddress(call.Access.Entry.Buffers.Find(event.RolePeerAddress))
	}
	if !i.isSmall() || address.IsZero() {
		return
	}
	host := i.Processes[call.Process].Script.BootID
	// The listeners are optional, and the graph has read these processes without an error.
	listens, _ := parallel.MapSlice(ctx, i.ListProcessIndexes(), func(ctx context.Context, processIndex int) (listen *inspect.Record, err error) {
		isLocal := i.Processes[processIndex].Script.BootID == host
		err = i.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
			if record.GetCall() == unix.SYS_LISTEN && record.Access != nil && record.Access.Exit != nil && record.GetErrno() == 0 {
				local := descriptor.ParseAddress(record.Access.Exit.Buffers.Find(event.RoleLocalAddress))
				if isAnyAddress := local.IP.Addr().IsUnspecified() && local.IP.Port() == address.IP.Port(); isLocal && (local == address || isAnyAddress) || local == address && !address.IP.Addr().IsLoopback() && address.Path == "" {
					listen = record.CloneRecord()
				}
			}
			return listen == nil, nil
		})
		return listen, err
	})
	for _, listen := range listens {
		if listen == nil || listen.Process == call.Process {
			continue
		}
		step, name, client := i.newAccessStep(listen), i.GetProcessName(listen.Process), i.GetProcessName(call.Process)
		switch delay := i.describeDuration(call.GetTime(), step.Time); {
		case call.errno == unix.EADDRINUSE:
			found.kind, step.Note = WriteConflict, "binds it first"
			found.description += fmt.Sprintf(". %s had bound that address first.", name)
		case step.Time.After(call.GetTime()):
			found.kind, step.Note = EarlyRead, "listens too late"
			found.description += fmt.Sprintf(". %s connected %s before %s listened there, and nothing makes it wait for that.", client, delay, name)
		default:
			step.Note = "listened until it closed the socket or ended"
			found.description += fmt.Sprintf(". %s had listened there earlier, and no longer did.", name)
		}
		found.accessSteps = append(found.accessSteps, step)
		return
	}
}
