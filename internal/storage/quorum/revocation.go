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

// SaveMissingRevocations is Revoke for those of revocations that no group has, and returns their number. The groups copy the others.
func (c *Client) SaveMissingRevocations(ctx context.Context, revocations []string) (count int, _ error) {
	for _, revocation := range revocations {
		_, err := c.readData(ctx, object.Key{Kind: object.KindRevocation, Name: revocation})
		if errors.Is(err, ErrNotFound) {
			count, err = count+1, c.Revoke(ctx, revocation)
		}
		if err != nil {
			return 0, err
		}
	}
	return count, nil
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
	return &storerpc.Request{
		Method: storerpc.MethodFindRevocation, Key: object.Key{Kind: object.KindRevocation, Name: holder.Serial},
		Payload: [][]byte{[]byte(holder.Issuance)}, Run: holder.Authority,
	}
}

// IsRevoked reports whether Revoke has succeeded for a revocation that applies to holder. It is false once two caught-up stores of a group, or all three, know of none.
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
	var failures []error
	for absentCount, unknownCount := 0, 0; absentCount < GroupSize-1 && absentCount+unknownCount < GroupSize; {
		switch err := <-results; {
		case err == nil:
			return true, nil
		case errors.Is(err, ErrNotFound):
			absentCount++
		case errors.Is(err, storerpc.CodeUnknown): // a full store cannot catch up
			unknownCount++
		default:
			failures = append(failures, err)
		}
		if len(failures) > 0 && len(failures)+unknownCount > 1 {
			return false, joinErrors(failures)
		}
	}
	return false, nil
}

// storeChecker asks the other two stores of a group whether a store's certificate is revoked.
type storeChecker struct {
	dialer     storerpc.Dialer // does not check, since two checks would wait for each other
	group      *group
	storeIndex int
	needsPeer  bool // see Config.NeedsPeer

	mutex          sync.Mutex
	acceptedSerial string
	acceptedTime   time.Time
	revokedSerials []string
}

// newCheckingDialer returns a Dialer for one store of a group, whose connections send nothing if its certificate is revoked.
func newCheckingDialer(identity *pki.Identity, group *group, storeIndex int, needsPeer bool) storerpc.Dialer {
	checker := &storeChecker{dialer: storerpc.NewDialer(identity, nil), group: group, storeIndex: storeIndex, needsPeer: needsPeer}
	return storerpc.NewDialer(identity, checker.isRevoked)
}

func (s *storeChecker) isRevoked(ctx context.Context, store pki.Principal) (bool, error) {
	serial := store.Serial
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case slices.Contains(s.revokedSerials, serial):
		return true, nil
	case serial == s.acceptedSerial && time.Since(s.acceptedTime) < revocationCheckInterval:
		return false, nil
	}
	count, hasAnswer := s.countRevocations(ctx, store)
	if !hasAnswer && s.needsPeer {
		return false, errors.New("neither peer answers whether the store is revoked, and store.reads_need_peer is true")
	}
	if count == GroupSize-1 {
		s.revokedSerials = append(s.revokedSerials, serial)
	} else if count == 0 && ctx.Err() == nil {
		s.acceptedSerial, s.acceptedTime = serial, time.Now()
	}
	return count > 0, nil
}

// countRevocations returns how many peers report store as revoked, or 0 if a
// caught-up one denies it: one compromised store must not exclude the other two.
func (s *storeChecker) countRevocations(ctx context.Context, store pki.Principal) (count int, hasAnswer bool) {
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
			return 0, true
		case err == nil:
			count++
			fallthrough
		case errors.Is(err, storerpc.CodeUnknown):
			secondAnswerTimer.Reset()
			fallthrough
		case isPermanent(err): // the client is revoked itself, or the peer's release lacks the query
			hasAnswer = true
		}
	}
	return count, hasAnswer
}
