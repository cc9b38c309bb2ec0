package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"reprise/internal/model/event"
	"reprise/internal/model/task"
)

// ExportingLog is a log whose tasks can run in another process.
type ExportingLog interface {
	// ExportReads returns the argument of an Importer.
	ExportReads(ctx context.Context, reads []task.Read) ([]byte, error)
}

// Importer returns the log of a task. finish releases it, and returns an error if any read has failed, since
// a task.Handler may tolerate that.
type Importer func(exported []byte) (log event.Log, finish func() error, err error)

// Execute is the child process of a Server. It runs the tasks of input in turn, until that ends.
func Execute(ctx context.Context, input io.Reader, output io.Writer, importLog Importer) error {
	for {
		_, payload, err := readFrame(input)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		kind := frameResult
		result, err := executeTask(ctx, payload, importLog)
		if err == nil && len(result) > maxPayloadSize {
			err = fmt.Errorf("the result has %d bytes, the limit is %d", len(result), maxPayloadSize)
		}
		if err != nil {
			kind, result = frameError, []byte(err.Error())
		}
		if err := writeFrame(output, kind, result); err != nil {
			return err
		}
	}
}

func executeTask(ctx context.Context, payload []byte, importLog Importer) ([]byte, error) {
	var received request
	if err := gob.NewDecoder(bytes.NewReader(payload)).Decode(&received); err != nil {
		return nil, err
	} else if received.Log == nil {
		return received.Kind.Call(ctx, nil, received.Input)
	}
	log, finish, err := importLog(received.Log)
	if err != nil {
		return nil, err
	}
	result, err := received.Kind.Call(ctx, log, received.Input)
	return result, cmp.Or(err, finish())
}

func encodeRequest(ctx context.Context, sent *task.Task) (payload []byte, err error) {
	encoded := request{Kind: sent.Kind, Input: sent.Input}
	if log, canExport := sent.Log.(ExportingLog); canExport {
		encoded.Log, err = log.ExportReads(ctx, sent.Reads)
	} else if sent.Log != nil {
		err = fmt.Errorf("a log of type %T cannot be exported", sent.Log)
	}
	var buffer bytes.Buffer
	if err == nil {
		err = gob.NewEncoder(&buffer).Encode(&encoded)
	}
	if err == nil && buffer.Len() > maxPayloadSize {
		err = fmt.Errorf("the task has %d bytes, the limit is %d", buffer.Len(), maxPayloadSize)
	}
	return buffer.Bytes(), err
}
