package store

// A store remembers which authority each holder last used, so that a rotation can tell who still needs the former one.

import (
	"time"

	"reprise/internal/fleet/pki"
)

const (
	// authorityUseLifetime is how long after its last request a holder counts as a user of an authority.
	authorityUseLifetime = 10 * time.Minute
	maxNamedHolderCount  = 32
)

type holderKey struct {
	role pki.Role
	name string
}

type authorityUse struct {
	authority string
	time      time.Time
}

// noteAuthority notes all holders, since the store's own authority may change later.
func (s *Store) noteAuthority(caller pki.Principal) {
	key := holderKey{caller.Role, caller.Name}
	value, _ := s.authorityUses.Load(key)
	if last, _ := value.(authorityUse); last.authority != caller.Authority || time.Since(last.time) > time.Second {
		s.authorityUses.Store(key, authorityUse{caller.Authority, time.Now()})
	}
}

// describeAuthorities returns the Authority and the OtherAuthorityUsers of a storerpc.Status.
func (s *Store) describeAuthorities() (own string, otherUsers []string) {
	if s.options.Identity == nil {
		return "", nil
	}
	own = s.options.Identity.GetCurrentPrincipal().Authority
	s.authorityUses.Range(func(key, value any) bool {
		holder, _ := key.(holderKey)
		if last, _ := value.(authorityUse); last.authority != own && time.Since(last.time) < authorityUseLifetime {
			otherUsers = append(otherUsers, string(holder.role)+" "+holder.name)
		}
		return len(otherUsers) < maxNamedHolderCount
	})
	return own, otherUsers
}
