package quorum

import (
	"bytes"
	"context"
	"io"
	"slices"

	"reprise/internal/base/stall"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// EntrySource visits the entries of an object that is not in the stores.
type EntrySource func(key object.Key, visit func(object.Entry, Position) error) error

func (read EntrySource) newContent(key object.Key) Content {
	return func() (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		go func() {
			writer.CloseWithError(read(key, func(entry object.Entry, _ Position) error {
				_, err := writer.Write(entry.Data)
				return err
			}))
		}()
		return reader, nil
	}
}

// ImportObject saves an object under its own name, in the first generation that is not removed, and the blobs of a
// link. It uses the group groupName if the fleet has that. Repeating it is harmless. Only an administrator may call
// it.
func (c *Client) ImportObject(ctx context.Context, groupName string, source object.Key, read EntrySource) error {
	key := object.Key{Run: source.Run, Kind: source.Kind, Name: source.Name}
	target, groups := c.selectGroup(key), *c.groupSet.writable.Load()
	if index := slices.IndexFunc(groups, func(other *group) bool { return other.name == groupName }); index >= 0 {
		target = groups[index]
	}
	if key.Kind == object.KindStream {
		writer := c.newStreamWriter(target, key, Position{})
		return c.writeStream(ctx, writer, func(visit func(Segment, Position) error) error {
			return read(source, visit)
		})
	}
	if key.Kind == object.KindDerived {
		upload := func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
			return c.uploadContent(ctx, member, key, read.newContent(source))
		}
		return c.putObject(ctx, target, key, upload)
	}
	var data []byte
	err := read(source, func(entry object.Entry, _ Position) error {
		data = bytes.Clone(entry.Data)
		return nil
	})
	if err != nil {
		return err
	} else if key.Kind != object.KindLink {
		return c.putEntry(ctx, target, key, data)
	}
	hashes, _ := object.DecodeHashes(data) // the stores check it
	contents := make(map[Hash]Content, len(hashes))
	for _, hash := range hashes {
		contents[hash] = read.newContent(object.GetBlobKey(hash))
	}
	link, _ := object.EncodeEntry(Position{}, object.Entry{Data: data, IsFinal: true})
	write := func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
		return c.writeLink(ctx, member, *newAppendRequest(key, Position{}, link), contents)
	}
	return c.putObject(ctx, target, key, write)
}

// writeStream saves the segments that readAll visits, and closes writer. An error of readAll itself is a sourceError.
func (c *Client) writeStream(
	ctx context.Context, writer *StreamWriter, readAll func(visit func(Segment, Position) error) error,
) error {
	const maxUnsavedBytes = 4 << 20
	defer writer.Close()
	var length uint64
	waitUntilSaved := func() error {
		// Many streams may share a slow link.
		ctx, cancel := stall.WithTransferTimeout(ctx, c.timeout, func() (size uint64) {
			for _, member := range writer.group.members {
				size += member.connection.GetProgress()
			}
			return size
		})
		defer cancel()
		return writer.WaitUntilSaved(ctx, length)
	}
	var writeErr error
	err := readAll(func(segment Segment, end Position) error {
		length = end.Length
		if _, writeErr = writer.Append(segment); writeErr == nil && writer.GetUnsavedBytes() > maxUnsavedBytes {
			writeErr = waitUntilSaved()
		}
		return writeErr
	})
	if err != nil && writeErr == nil {
		return sourceError{err}
	} else if err != nil {
		return err
	}
	return waitUntilSaved()
}
