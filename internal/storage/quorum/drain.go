package quorum

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// drainConcurrency is the number of objects that a Drain copies at once.
const drainConcurrency = 128

// Drain copies a group that refuses new data to the other groups. It follows the changes of the group's stores, as a peer does.
// Each object keeps its key, and the tombstones are copied too, so a removal that races with a copy also applies to that.
type Drain struct {
	client  *Client
	source  *group
	cursors ChangeCursors
	// OnProgress, if not nil, receives the number of objects that have been copied so far. Each counts once for each store.
	OnProgress  func(objectCount int)
	objectCount int
}

// NewDrain returns the Drain of the group of the named store. Only an administrator can use it.
func (c *Client) NewDrain(storeName string) (*Drain, error) {
	member, err := c.findMember(storeName)
	if err != nil {
		return nil, err
	}
	return &Drain{client: c, source: member.group, cursors: ChangeCursors{}}, nil
}

// CopyChanges returns nil once the other groups have all that the group has saved. It needs two
// caught-up stores that know that they are draining: one of them has each saved object, and neither confirms another.
func (d *Drain) CopyChanges(ctx context.Context) error {
	var failures []error
	for _, member := range d.source.members {
		if err := d.copyStore(ctx, member); err != nil {
			failures = append(failures, member.wrapError(err))
		}
	}
	if len(failures) > 1 {
		return fmt.Errorf("copy group %q: %w", d.source.name, joinErrors(failures))
	}
	return nil
}

func (d *Drain) copyStore(ctx context.Context, source *member) error {
	status, err := d.client.getMemberStatus(ctx, source)
	if err != nil {
		return err
	}
	if !status.SavedGroups.FindGroup(*d.source.definition.Load()).IsDraining {
		return errors.New("it still accepts data")
	}
	reader := *d.client
	reader.sourceGroup = d.source
	for hasMore := true; hasMore; {
		request := (&storerpc.Request{Method: storerpc.MethodListChanges}).WithChangeCursor(d.cursors[source.name])
		page, err := d.client.callMember(ctx, source, request)
		if err != nil {
			return err
		}
		if !page.IsCaughtUp || page.View.Own != status.Incarnation {
			return errors.New("it is not caught up")
		}
		err = parallel.RunWithLimit(ctx, len(page.Objects), drainConcurrency, func(ctx context.Context, index int) error {
			return reader.moveObject(ctx, page.Objects[index].Info)
		})
		if err != nil {
			return err
		}
		d.cursors[source.name], hasMore = storerpc.ChangeCursor{Incarnation: page.View.Own, Sequence: page.Cursor}, page.HasMore
		if d.objectCount += len(page.Objects); d.OnProgress != nil {
			d.OnProgress(d.objectCount)
		}
	}
	return nil
}

// moveObject saves an object of c.sourceGroup elsewhere, unless it has been removed from either place.
func (c *Client) moveObject(ctx context.Context, info object.Info) (err error) {
	copied := Object{Info: info, group: selectGroupAmong(c.listGroupsForNewData(), getPlacementKey(info.Key))}
	switch info.Kind {
	case object.KindBlob, object.KindRevocation, object.KindGroupList: // a blob moves with its links, and all groups have the others
	case object.KindTombstone:
		for _, copied.group = range *c.groupSet.writable.Load() {
			if copied.group != c.sourceGroup && err == nil {
				err = c.copyRecord(ctx, copied, info.Key)
			}
		}
	case object.KindLink:
		err = c.moveLink(ctx, copied)
	case object.KindStream, object.KindDerived:
		err = c.moveLargeObject(ctx, copied)
	default:
		err = c.copyRecord(ctx, copied, info.Key)
	}
	if errors.Is(err, ErrRemoved) || errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// moveLink omits the blobs that the source group lacks: another group has them, or their upload was interrupted.
func (c *Client) moveLink(ctx context.Context, link Object) error {
	hashes, err := c.ReadLink(ctx, link)
	if err != nil {
		return err
	}
	entry, _ := object.EncodeEntry(Position{}, object.Entry{Data: object.EncodeHashes(hashes), IsFinal: true})
	return c.writeToQuorum(ctx, link.group, link.Key,
		func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
			first, err := c.callMember(ctx, member, newAppendRequest(key, Position{}, entry))
			if err != nil || len(first.Payload) == 0 {
				return first, err
			}
			missing, err := object.DecodeHashes(first.Payload)
			if err == nil {
				err = parallel.RunWithLimit(ctx, len(missing), uploadConcurrency, func(ctx context.Context, index int) error {
					return c.uploadIfPresent(ctx, member, missing[index])
				})
			}
			if err != nil {
				return nil, err
			}
			last, err := c.callMember(ctx, member, newAppendRequest(key, Position{}, entry))
			if err == nil && last.View.Own != first.View.Own {
				return nil, errRestarted
			}
			return last, err
		})
}

func (c *Client) uploadIfPresent(ctx context.Context, target *member, hash Hash) error {
	key := object.GetBlobKey(hash)
	if _, err := c.uploadContent(ctx, target, key, c.newObjectContent(ctx, key)); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

// newObjectContent returns the Content of a stored blob or derived object.
func (c *Client) newObjectContent(ctx context.Context, key object.Key) Content {
	return func() (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		go func() { writer.CloseWithError(c.copyObject(ctx, key, writer)) }()
		return reader, nil
	}
}

// moveLargeObject transfers nothing if the object was copied with the changes of another store.
func (c *Client) moveLargeObject(ctx context.Context, copied Object) error {
	if _, err := c.askGroup(ctx, copied.group, *newAppendRequest(copied.Key, copied.Position), 0, false); err == nil {
		return c.Repair(ctx, &Run{objects: []Object{copied}})
	}
	if copied.Kind == object.KindStream {
		return c.copyStream(ctx, copied, copied.Key)
	}
	return c.writeToQuorum(ctx, copied.group, copied.Key,
		func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
			return c.uploadContent(ctx, member, key, c.newObjectContent(ctx, key))
		})
}

// FetchGroupListWithout is FetchGroupList that needs no answer of the groups with the given names, and returns those that have given one.
func (c *Client) FetchGroupListWithout(ctx context.Context, lostNames []string) (_ storerpc.GroupList, answering []string, _ error) {
	request := newStatusRequest()
	request.needsAllGroups = true
	answers, err := c.listGroups(ctx, request)
	if err != nil {
		return storerpc.GroupList{}, nil, err
	}
	for _, answer := range answers {
		if answer.isVerified && slices.Contains(lostNames, answer.group.name) {
			answering = append(answering, answer.group.name)
		}
	}
	list, _, err := mergeGroupLists(answers, lostNames)
	return list, answering, err
}
