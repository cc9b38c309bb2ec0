package startindex

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"

	"reprise/internal/storage/tempspace"
)

// childIdleTime is how long a child process stays without a request.
const childIdleTime = time.Minute

// errChildFailed is wrapped by the error of a request that has ended the child process.
var errChildFailed = errors.New("the process that summarizes runs has failed")

type childReply struct {
	Response *Response
	Error    string
}

// ChildExaminer is the Examiner that decodes in a child process, so that nothing a script has sent can crash or exhaust
// the caller. It is safe for concurrent use.
type ChildExaminer struct {
	// NewCommand returns a command that calls ServeRequests.
	NewCommand func() *exec.Cmd
	// Budget, if not nil, limits the files of a request with Subjects.
	Budget *tempspace.Budget

	mutex     sync.Mutex
	command   *exec.Cmd // nil unless it is running
	encoder   *gob.Encoder
	decoder   *gob.Decoder
	idleTimer *time.Timer
}

func (e *ChildExaminer) startChild() error {
	command := e.NewCommand()
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	} else if err := command.Start(); err != nil {
		return err
	}
	e.command, e.encoder, e.decoder = command, gob.NewEncoder(input), gob.NewDecoder(output)
	e.idleTimer = time.AfterFunc(childIdleTime, e.Close)
	return nil
}

func (e *ChildExaminer) stopChild() {
	if e.command != nil {
		e.idleTimer.Stop()
		_ = e.command.Process.Kill() // it may have exited
		_ = e.command.Wait()
		e.command = nil
	}
}

// Close ends the child process. A later request starts another.
func (e *ChildExaminer) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.stopChild()
}

// Examine implements Examiner.
func (e *ChildExaminer) Examine(ctx context.Context, request *Request) (response *Response, err error) {
	if len(request.Subjects) == 0 {
		return e.sendRequest(ctx, request, &tempspace.Task{})
	}
	name := fmt.Sprintf("the selection for %d scripts from %s on", len(request.Subjects), request.Subjects[0].Script)
	err = e.Budget.RunTask(ctx, name, func(ctx context.Context, task *tempspace.Task) error {
		response, err = e.sendRequest(ctx, request, task)
		return err
	})
	return response, err
}

func (e *ChildExaminer) sendRequest(ctx context.Context, request *Request, task *tempspace.Task) (*Response, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.command == nil {
		if err := e.startChild(); err != nil {
			return nil, err
		}
	}
	process := e.command.Process
	task.SetProcess(process.Pid)
	defer context.AfterFunc(ctx, func() { _ = process.Kill() })()
	var reply childReply
	err := e.encoder.Encode(request)
	if err == nil {
		err = e.decoder.Decode(&reply)
	}
	if err != nil || ctx.Err() != nil {
		e.stopChild()
		return nil, fmt.Errorf("%w: %w", errChildFailed, errors.Join(err, ctx.Err()))
	}
	if e.idleTimer.Reset(childIdleTime); reply.Error != "" {
		return nil, errors.New(reply.Error)
	}
	return reply.Response, nil
}

// ServeRequests is the other side of a ChildExaminer. It returns at the end of input.
func ServeRequests(ctx context.Context, examiner Examiner, input io.Reader, output io.Writer) error {
	decoder, encoder := gob.NewDecoder(bufio.NewReader(input)), gob.NewEncoder(output)
	for {
		var request Request
		if err := decoder.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		response, err := examiner.Examine(ctx, &request)
		reply := childReply{Response: response}
		if err != nil {
			reply = childReply{Error: err.Error()}
		}
		if err := encoder.Encode(&reply); err != nil {
			return err
		}
	}
}
