package web

import (
	"errors"
	"slices"
	"sync"

	"reprise/internal/debug/player"
)

// maxReplayCount bounds the replays of tabs that never said that they closed.
const maxReplayCount = 4

// tabReplay is the replay of one browser tab.
type tabReplay struct {
	tab    string
	mutex  sync.Mutex
	player *player.Player // nil before the first move, and after closePlayer
}

// closePlayer needs the mutex.
func (r *tabReplay) closePlayer() (err error) {
	if r.player != nil {
		err, r.player = r.player.Close(), nil
	}
	return err
}

// replayTable gives each tab its own replay.
type replayTable struct {
	mutex sync.Mutex
	// replays has the most recently used last.
	replays []*tabReplay
}

// lockReplay returns the replay of a tab with its mutex held. It may end the least recently used one.
func (t *replayTable) lockReplay(tab string) (*tabReplay, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := &tabReplay{tab: tab}
	if index := slices.IndexFunc(t.replays, func(replay *tabReplay) bool { return replay.tab == tab }); index >= 0 {
		found = t.replays[index]
		t.replays = slices.Delete(t.replays, index, index+1)
	}
	t.replays = append(t.replays, found)
	if oldest := t.replays[0]; len(t.replays) > maxReplayCount {
		if err := t.closeMatching(func(replay *tabReplay) bool { return replay == oldest }); err != nil {
			return nil, err
		}
	}
	found.mutex.Lock()
	return found, nil
}

// closeMatching needs the mutex.
func (t *replayTable) closeMatching(isMatch func(*tabReplay) bool) (err error) {
	t.replays = slices.DeleteFunc(t.replays, func(replay *tabReplay) bool {
		if !isMatch(replay) {
			return false
		}
		replay.mutex.Lock()
		defer replay.mutex.Unlock()
		err = errors.Join(err, replay.closePlayer())
		return true
	})
	return err
}

func (t *replayTable) closeReplay(tab string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.closeMatching(func(replay *tabReplay) bool { return replay.tab == tab })
}

func (t *replayTable) closeAll() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.closeMatching(func(*tabReplay) bool { return true })
}
