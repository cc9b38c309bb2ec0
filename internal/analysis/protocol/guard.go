package protocol

import "fmt"

// PanicGuard turns a panic of a decoder into an error, so that the bytes of one connection cannot make a recording unusable.
type PanicGuard struct {
	// IsInHandler must be set while the decoder's Handler runs. A panic there is not the decoder's, and is not recovered.
	IsInHandler bool
}

// RunGuarded returns the result of decode, or else its panic as the error.
func (g *PanicGuard) RunGuarded(decode func() error) (hasPanicked bool, err error) {
	defer func() {
		if hasPanicked && !g.IsInHandler {
			err = fmt.Errorf("the decoder panicked: %q", fmt.Sprint(recover()))
		}
	}()
	hasPanicked = true
	err = decode()
	return false, err
}
