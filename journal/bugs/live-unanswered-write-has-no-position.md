# A live replay forwarded an unanswered write at the wrong moment

**Found by** a relay that drops a request, loses its reply or applies it late, before six kinds of service. 35 of 305 replays diverged.

**Cause.** Nothing ordered the write before the next request of its process, or after a read that lacked it. The probe that decided on it ran before other writes had changed the probed reply. The ID of the next object was no evidence.

**Fix.** The write is ordered between its witnesses, and probed again at each reader. An ID that follows the previous one shows that the write had drawn none. Moving only the send time of an SQL write was not enough: the later read also has to wait for it.

**Test.** `late_writes_test.go` in `internal/replay/live`.
