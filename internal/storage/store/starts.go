package store

import (
	"errors"

	"reprise/internal/base/stall"
	"reprise/internal/storage/storerpc"
)

func (e *engine) searchStarts(request *storerpc.Request, response *storerpc.Response) (err error) {
	if e.options.SearchStarts == nil {
		return errors.New("this store has no index of the starts")
	}
	ctx, cancel := stall.WithTimeout(e.ctx, queueTimeout)
	defer cancel()
	response.Payload, err = e.options.SearchStarts(ctx, joinParts(request.Payload))
	return err
}
