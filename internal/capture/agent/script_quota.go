package agent

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"reprise/internal/model/event"
)

// quotaAccount is what a script and all of its steps have used of Options.ScriptQuota.
type quotaAccount struct {
	recordedSize int64
	members      []*script // those that have a ring
}

// getOwnerID returns the script that s belongs to, which is s itself unless that is a step.
func (s *script) getOwnerID() event.ScriptID { return cmp.Or(s.Owner, s.Script.Caller, s.Script.ID) }

func (a *Agent) joinAccount(s *script) {
	if a.accounts == nil {
		a.accounts = map[event.ScriptID]*quotaAccount{}
	}
	s.account = cmp.Or(a.accounts[s.getOwnerID()], &quotaAccount{})
	s.account.members, a.accounts[s.getOwnerID()] = append(s.account.members, s), s.account
	if a.checkScriptQuota(s.account) != nil {
		s.reader.StopRecording()
	}
}

func (a *Agent) leaveAccount(s *script) {
	s.account.members = slices.DeleteFunc(s.account.members, func(member *script) bool { return member == s })
	if len(s.account.members) == 0 {
		delete(a.accounts, s.getOwnerID())
	}
}

func (a *Agent) checkScriptQuota(account *quotaAccount) error {
	if quota := a.options.ScriptQuota; quota != 0 && account.recordedSize > quota {
		return fmt.Errorf("its script has exceeded script_quota (%d bytes)", quota)
	}
	return nil
}

func (a *Agent) chargeScriptQuota(s *script, size int64) {
	const saveCount = 1024
	account, quota := s.account, a.options.ScriptQuota
	if quota == 0 {
		return
	}
	previous := account.recordedSize
	account.recordedSize += size
	if saveSize := quota/saveCount + 1; previous/saveSize != account.recordedSize/saveSize {
		for _, member := range account.members { // any of them may be the last that runs
			a.logIfFailed("cannot save the recorded size of a script", member.saveRecordedSize())
		}
	}
	if previous <= quota && account.recordedSize > quota {
		for _, member := range account.members {
			member.reader.StopRecording()
		}
		a.logger.Warn("a script exceeded its quota; its further events become an overflow gap",
			"run", s.Script.Run, "script", s.Script.Name, "script_quota", quota)
	}
}

// saveRecordedSize stores that of its account for the next agent.
func (s *script) saveRecordedSize() error {
	file, err := os.OpenFile(s.pathPrefix+sizeSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint64(nil, uint64(s.account.recordedSize)))
	return errors.Join(err, file.Close())
}

// readRecordedSize returns what earlier agents have saved with saveRecordedSize, or 0.
func (s *script) readRecordedSize() (size int64) {
	content, _ := os.ReadFile(s.pathPrefix + sizeSuffix)
	_, _ = binary.Decode(content, binary.LittleEndian, &size)
	return size
}
