package quorum

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// revocationCheckInterval is how long the certificate of a store is accepted without asking again.
	revocationCheckInterval = time.Minute
	// A check waits firstAnswerTimeout for either peer, which delays only a client that can reach
	// no quorum. A slow handshake must not let a revoked store pass.
	firstAnswerTimeout  = 5 * time.Second
	secondAnswerTimeout = time.Second
)

// Revoke saves, on a quorum of each group, a revocation of package pki, such as a serial.
func (c *Client) Revoke(ctx context.Context, serial string) error {
	return c.visitGroups(ctx, func(group *group) error {
		return c.putEntry(ctx, group, object.Key{Kind: object.KindRevocation, Name: serial}, nil)
	})
}

// DistributeRevocation follows Revoke and waits for every store. Its error names those that did not confirm.
func (c *Client) DistributeRevocation(ctx context.Context, serial string) error {
	key := object.Key{Kind: object.KindRevocation, Name: serial}
	var members []*member
	for _, group := range c.getGroups() {
		members = append(members, group.members[:]...)
	}
	encoded, _ := object.EncodeEntry(Position{}, object.Entry{IsFinal: true})
	failures := make([]error, len(members))
	var requests sync.WaitGroup
	for index, member := range members {
		requests.Go(func() {
			// The revoked certificate may be this store's own, and a revocation is no secret.
			connection := member.dialUnchecked()
			defer connection.Close()
			// ErrDenied means that the caller has revoked its own certificate.
			if _, err := c.callConnection(ctx, connection, newAppendRequest(key, Position{}, encoded)); !errors.Is(err, ErrDenied) {
				failures[index] = member.wrapError(err)
			}
		})
	}
	requests.Wait()
	return joinErrors(failures)
}

func newRevocationQuery(holder pki.Principal) *storerpc.Request {
	return &storerpc.Request{Method: storerpc.MethodFindRevocation, Key: object.Key{Kind: object.KindRevocation, Name: holder.Serial}, Payload: [][]byte{[]byte(holder.Issuance)}}
}

// IsRevoked reports whether Revoke has succeeded for a revocation that applies to holder. It is false once two caught-up stores of a group know of none.
func (c *Client) IsRevoked(ctx context.Context, holder pki.Principal) (bool, error) {
	request := newRevocationQuery(holder)
	if _, err := c.readData(ctx, request.Key); !errors.Is(err, ErrNotFound) {
		return err == nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, GroupSize)
	for _, member := range c.getGroups()[0].members {
		go func() {
			_, err := c.callMember(ctx, member, new(*request))
			results <- member.wrapError(err)
		}()
	}
	for absentCount, failureCount := 0, 0; absentCount < GroupSize-1; {
		if err := <-results; errors.Is(err, ErrNotFound) {
			absentCount++
		} else if failureCount++; err == nil || failureCount > 1 {
			return err == nil, err
		}
	}
	return false, nil
}

// storeChecker asks the other two stores of a group whether a store's certificate is revoked.
type storeChecker struct {
	dialer     storerpc.Dialer // does not check, since two checks would wait for each other
	group      *group
	storeIndex int

	mutex          sync.Mutex
	acceptedSerial string
	acceptedTime   time.Time
	revokedSerials []string
}

// newCheckingDialer returns a Dialer for one store of a group, whose connections send nothing if its certificate is revoked.
func newCheckingDialer(identity *pki.Identity, group *group, storeIndex int) storerpc.Dialer {
	checker := &storeChecker{dialer: storerpc.NewDialer(identity, nil), group: group, storeIndex: storeIndex}
	return storerpc.NewDialer(identity, checker.isRevoked)
}

func (s *storeChecker) isRevoked(ctx context.Context, store pki.Principal) bool {
	serial := store.Serial
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case slices.Contains(s.revokedSerials, serial):
		return true
	case serial == s.acceptedSerial && time.Since(s.acceptedTime) < revocationCheckInterval:
		return false
	}
	count := s.countRevocations(ctx, store)
	if count == GroupSize-1 {
		s.revokedSerials = append(s.revokedSerials, serial)
	} else if count == 0 && ctx.Err() == nil {
		s.acceptedSerial, s.acceptedTime = serial, time.Now()
	}
	return count > 0
}

// countRevocations returns how many peers report store as revoked, or 0 if a
// caught-up one denies it: one compromised store must not exclude the other two.
func (s *storeChecker) countRevocations(ctx context.Context, store pki.Principal) (count int) {
	ctx, cancel := stall.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	secondAnswerTimer := stall.NewTimer(secondAnswerTimeout, cancel)
	defer secondAnswerTimer.Stop()
	request := newRevocationQuery(store)
	peers := slices.Delete(slices.Clone(s.group.definition.Load().Stores), s.storeIndex, s.storeIndex+1)
	results := make(chan error, len(peers))
	for _, peer := range peers {
		go func() {
			connection := s.dialer(peer)
			defer connection.Close()
			_, err := storerpc.Call(ctx, connection, request)
			results <- err
		}()
	}
	for range peers {
		switch err := <-results; {
		case errors.Is(err, ErrNotFound):
			return 0
		case err == nil:
			count++
			fallthrough
		case errors.Is(err, storerpc.CodeUnknown):
			secondAnswerTimer.Reset()
		}
	}
	return count
}
