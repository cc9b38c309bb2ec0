package storerpc

import (
	"errors"
	"fmt"
)

// Code is the outcome of a request. Every code but CodeOK is an error for errors.Is.
type Code uint8

// The codes.
const (
	CodeOK          Code = iota
	CodeAbsent           // a caught-up store does not have the object
	CodeUnknown          // a store that is not caught up does not have the object
	CodeBehind           // the store's copy ends before the requested position
	CodeConflict         // the key holds other bytes
	CodeRemoved          // a tombstone names the key
	CodeDamaged          // the store's copy awaits repair
	CodeDenied           // the certificate is revoked or has the wrong role
	CodeInvalid          // the request is malformed
	CodeUnavailable      // the disk has failed
	CodeFull             // the disk or the quota has no room for new data
	CodeFenced           // the expiry that sent a tombstone is too late
)

var codeNames = [...]string{"ok", "not found", "unknown until caught up", "behind", "conflict", "removed",
	"damaged", "permission denied", "invalid request", "unavailable", "disk is full", "fenced"}

// CodeCount is the number of codes.
const CodeCount = len(codeNames)

// Error returns the name of the code.
func (c Code) Error() string { return codeNames[c] }

type codeError struct {
	code    Code
	message string
}

func (e *codeError) Error() string { return e.code.Error() + ": " + e.message }
func (e *codeError) Unwrap() error { return e.code }

// Errorf returns an error that matches the code and survives SetError and GetError.
func (c Code) Errorf(format string, arguments ...any) error {
	return &codeError{code: c, message: fmt.Sprintf(format, arguments...)}
}

// NewOutcome returns the outcome that err stands for. An error without a code is CodeUnavailable.
func NewOutcome(size uint64, err error) Outcome {
	if err == nil {
		return Outcome{Size: size}
	}
	if coded, hasCode := errors.AsType[*codeError](err); hasCode {
		return Outcome{Code: coded.code, Message: coded.message, Size: size}
	}
	return Outcome{Code: CodeUnavailable, Message: err.Error(), Size: size}
}

// SetError sets the code and message of the NewOutcome of err.
func (r *Response) SetError(err error) {
	outcome := NewOutcome(0, err)
	r.Code, r.Message = outcome.Code, outcome.Message
}

// GetError returns the outcome as an error, nil for CodeOK.
func (r *Response) GetError() error {
	if r.Code == CodeOK {
		return nil
	}
	return &codeError{code: r.Code, message: r.Message}
}
