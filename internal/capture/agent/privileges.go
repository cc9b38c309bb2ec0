package agent

// A ring has the secrets of its processes, and steers their shims. So whoever can open it must have all the rights that
// they have or can regain. ring.Create requires the effective user and the groups, and no file mode can require more.

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// getHarmlessCapabilities returns the one that pam_systemd gives to each local session, and those of an agent that the
// client's user controls anyway.
func getHarmlessCapabilities(client peer) uint64 {
	var own [2]unix.CapUserData
	if int(client.UID) == os.Geteuid() {
		_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &own[0]) // or else none
	}
	return 1<<unix.CAP_WAKE_ALARM | uint64(own[1].Permitted)<<32 | uint64(own[0].Permitted)
}

// checkPrivileges returns an error if a process with fewer rights than client could open its ring.
func checkPrivileges(client peer) error {
	if client.UID == 0 || client.pid == 0 { // the latter is outside of the agent's PID namespace
		return nil
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", client.pid))
	if err != nil {
		return fmt.Errorf("read the privileges of the script: %w", err)
	}
	const consequence = "no ring is safe from the other processes of user %d, since the process has "
	for line := range strings.Lines(string(status)) {
		switch name, value, _ := strings.Cut(line, ":"); name {
		case "Uid", "Gid":
			if ids := strings.Fields(value); len(slices.Compact(slices.Clone(ids))) != 1 {
				return fmt.Errorf(consequence+"the real, effective, saved and file system %ss %v",
					client.UID, strings.ToUpper(name), ids)
			}
		case "CapPrm":
			capabilities, err := strconv.ParseUint(strings.TrimSpace(value), 16, 64)
			if err != nil || capabilities&^getHarmlessCapabilities(client) != 0 && !hasOwnUserNamespace(client.pid) {
				return errors.Join(fmt.Errorf(consequence+"the capabilities %#x", client.UID, capabilities), err)
			}
		}
	}
	return nil
}

// hasOwnUserNamespace reports whether pid is in another user namespace than the agent. Its capabilities then apply
// only there, as in a rootless container.
func hasOwnUserNamespace(pid uint32) bool {
	own, ownError := os.ReadFile("/proc/self/uid_map")
	other, otherError := os.ReadFile(fmt.Sprintf("/proc/%d/uid_map", pid))
	return ownError == nil && otherError == nil && !slices.Equal(own, other)
}

// listForeignGroups returns the groups of client that its account lacks in /etc/passwd and /etc/group. Any process of
// that user can regain the others with newgrp. A ring without such groups is a plain file, which 0.5.0 requires.
func listForeignGroups(client credentials) []uint32 {
	if client.UID == 0 || int(client.UID) == os.Geteuid() {
		return nil
	}
	var ownGroups []string
	if account, err := user.LookupId(fmt.Sprint(client.UID)); err == nil {
		ownGroups, _ = account.GroupIds() // or else all are foreign
	}
	return slices.DeleteFunc(append([]uint32{client.GID}, client.Groups...), func(gid uint32) bool {
		return slices.Contains(ownGroups, fmt.Sprint(gid))
	})
}
