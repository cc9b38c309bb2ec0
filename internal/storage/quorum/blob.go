package quorum

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	maxLinkHashCount  = 4096
	uploadConcurrency = 16
	uploadBatchSize   = 1 << 20
	// A client waits up to maxUploadWait for the uploads of others, and then sends the same blobs itself.
	maxUploadWait      = 5 * time.Second
	maxUploadPollDelay = 40 * time.Millisecond
)

// Content is the source of a large object. Each store that needs it gets its
// own call of Open, and such a call may outlast the function that made it.
type Content func() (io.ReadCloser, error)

// NewBytesContent returns a Content that reads data.
func NewBytesContent(data []byte) Content {
	return func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
}

// Blob is content and its SHA-256.
type Blob struct {
	Hash Hash
	Open Content
}

// sourceError is a failure of the caller's Content, which no retry corrects.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// SaveBlobs links blobs to run, which keeps them for as long as the run exists,
// and uploads them to the stores that lack them. If every store has them it
// costs one round trip per 4,096 blobs and opens nothing.
//
// Calls with equal owner and blobs share their links. owner must therefore identify the
// data that needs the blobs: a link of older data can be removed by an expiry in progress.
// What precedes the last "/" in owner becomes the label of the links, by which they can be removed with that data.
func (c *Client) SaveBlobs(ctx context.Context, run, owner string, blobs []Blob) error {
	contents := make(map[Hash]Content, len(blobs))
	for _, blob := range blobs {
		contents[blob.Hash] = blob.Open
	}
	for batch := range slices.Chunk(slices.SortedFunc(maps.Keys(contents), compareHashes), maxLinkHashCount) {
		key, link := c.encodeLink(run, owner, batch)
		err := c.putInGroupWithRoom(ctx, key, func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
			return c.writeLink(ctx, member, *newAppendRequest(key, Position{}, link), contents)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func compareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

func (c *Client) encodeLink(run, owner string, hashes []Hash) (key object.Key, entry []byte) {
	entry, _ = object.EncodeEntry(Position{}, object.Entry{Data: object.EncodeHashes(hashes), IsFinal: true})
	return object.Key{Run: run, Kind: object.KindLink, Name: c.ownerPrefix + GetLinkName(owner, hashes)}, entry
}

// LinkStoredBlobs is SaveBlobs for a caller that has no content. It returns the hashes of the blobs that no reachable store has.
func (c *Client) LinkStoredBlobs(ctx context.Context, run, owner string, hashes []Hash) (absent []Hash, err error) {
	for batch := range slices.Chunk(slices.SortedFunc(slices.Values(hashes), compareHashes), maxLinkHashCount) {
		for _, group := range c.listFullGroupsLast(object.Key{Run: run, Kind: object.KindLink}) { // a full one may have the only copy
			if len(batch) == 0 || !slices.Contains(*c.groupSet.writable.Load(), group) {
				continue
			}
			if batch, err = c.linkInGroup(ctx, group, run, owner, batch); err != nil {
				return nil, err
			}
		}
		absent = append(absent, batch...)
	}
	return absent, nil
}

// linkInGroup saves a link, and returns those of its sorted hashes that all answering stores lack, once two stores have the others.
func (c *Client) linkInGroup(ctx context.Context, group *group, run, owner string, hashes []Hash) (absent []Hash, err error) {
	key, link := c.encodeLink(run, owner, hashes)
	var mutex sync.Mutex
	var isStored [maxLinkHashCount]bool // by index in hashes
	answered := map[*member]bool{}
	listAbsent := func() (absent []Hash) {
		for index, hash := range hashes {
			if !isStored[index] {
				absent = append(absent, hash)
			}
		}
		return absent
	}
	err = c.putObject(ctx, group, key, func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
		ctx, cancel := stall.WithTimeout(ctx, c.timeout/2) // a frozen store must not outlast the write
		defer cancel()
		response, err := c.callMember(ctx, member, newAppendRequest(key, Position{}, link))
		var missing []Hash
		if err == nil {
			missing, err = object.DecodeHashes(response.Payload)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if answered[member] = true; err != nil {
			return response, err
		}
		slices.SortFunc(missing, compareHashes)
		for index, hash := range hashes {
			_, isMissing := slices.BinarySearchFunc(missing, hash, compareHashes)
			isStored[index] = isStored[index] || !isMissing
		}
		if len(missing) > 0 && (len(answered) < GroupSize || len(missing) > len(listAbsent())) {
			return nil, fmt.Errorf("%d blobs are missing, which a peer may supply", len(missing))
		}
		return response, nil
	})
	mutex.Lock()
	defer mutex.Unlock()
	return listAbsent(), err
}

// GetLinkName returns the name of the link that SaveBlobs saves for owner and sorted hashes, without an agent's prefix.
func GetLinkName(owner string, hashes []Hash) string {
	return owner[:strings.LastIndexByte(owner, '/')+1] + Hash(sha256.Sum256(slices.Concat(object.EncodeHashes(hashes), []byte(owner)))).String()
}

// GetLabel returns the label of a link, with an agent's prefix, or "" if it has none.
func (o Object) GetLabel() string {
	index := strings.LastIndexByte(o.Name, '/')
	if index < len(storerpc.GetOwner(o.Name)) {
		return ""
	}
	return o.Name[:index]
}

// writeLink returns a confirmation that one store has both the link and its blobs. It uploads
// the missing blobs that the store assigns to it, and asks again until others have sent the rest.
func (c *Client) writeLink(ctx context.Context, member *member, link storerpc.Request, contents map[Hash]Content) (*storerpc.Response, error) {
	isUploaded := map[Hash]bool{}
	var pollDelay, waitTime time.Duration
	for link.Limit = uploadConcurrency; ; {
		response, err := c.callMember(ctx, member, new(link))
		if err != nil || len(response.Payload) == 0 {
			return response, err
		}
		missing, err := object.DecodeHashes(response.Payload)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(missing, func(hash Hash) bool { return isUploaded[hash] }) {
			return nil, errors.New("blobs are still missing after their upload")
		}
		if waitTime < maxUploadWait {
			missing = missing[:min(response.Cursor, uint64(len(missing)))]
		}
		if len(missing) == 0 {
			pollDelay = min(retry.GetNextDelay(pollDelay), maxUploadPollDelay)
			waitTime += pollDelay
			time.Sleep(pollDelay)
			continue
		}
		link.Limit = min(2*link.Limit, maxLinkHashCount)
		uploads, uploadContext := errgroup.WithContext(ctx)
		uploads.SetLimit(uploadConcurrency)
		for _, hash := range missing {
			isUploaded[hash] = true
			uploads.Go(func() error {
				_, err := c.uploadContent(uploadContext, member, object.GetBlobKey(hash), contents[hash])
				return err
			})
		}
		if err := uploads.Wait(); err != nil {
			return nil, err
		}
	}
}

// PutDerived saves a large immutable object of run. As with PutRecord, a name
// that has several writers must determine its content.
func (c *Client) PutDerived(ctx context.Context, run, name string, content Content) error {
	key := object.Key{Run: run, Kind: object.KindDerived, Name: name}
	return c.putInGroupWithRoom(ctx, key, func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
		return c.uploadContent(ctx, member, key, content)
	})
}

// uploadContent writes content to one store in chunks. The last chunk is short, possibly empty.
func (c *Client) uploadContent(ctx context.Context, member *member, key object.Key, content Content) (*storerpc.Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if content == nil {
		return nil, sourceError{fmt.Errorf("%s is not stored and has no content", key)}
	}
	reader, err := content()
	if err != nil {
		return nil, sourceError{fmt.Errorf("open %s: %w", key, err)}
	}
	defer func() { _ = reader.Close() }()
	digest := sha256.New()
	var chunk bytes.Buffer
	var position Position
	request := newAppendRequest(key, position)
	for {
		chunk.Reset()
		if _, err := chunk.ReadFrom(io.LimitReader(reader, object.ChunkSize)); err != nil {
			return nil, sourceError{fmt.Errorf("read %s: %w", key, err)}
		}
		var encoded []byte
		encoded, position = object.EncodeEntry(position, object.Entry{Data: chunk.Bytes(), IsFinal: chunk.Len() < object.ChunkSize})
		request.Payload = append(request.Payload, encoded)
		if key.Kind == object.KindBlob {
			digest.Write(chunk.Bytes())
			if position.IsFinal && Hash(digest.Sum(nil)).String() != key.Name {
				return nil, sourceError{fmt.Errorf("content of %s has the hash %x", key, digest.Sum(nil))}
			}
		}
		if position.IsFinal || position.Size-request.Position.Size >= uploadBatchSize {
			response, err := c.callConnection(ctx, member.uploadConnection, request)
			if err != nil || position.IsFinal {
				return response, err
			}
			request = newAppendRequest(key, position)
		}
	}
}
