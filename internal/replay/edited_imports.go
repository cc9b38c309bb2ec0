package replay

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/compare"
	"reprise/internal/replay/edit"
)

// emulateImport answers the owner's call if it belongs to an import that the edit has added, and reports whether it did.
func (p *process) emulateImport(owner *thread) (isEmulated bool, err error) {
	call := &owner.call
	if !p.editor.MayImport(call, p.table) || p.isRecordedSoon(call) {
		return false, nil
	}
	err = p.loadRecordedFiles()
	if err != nil || !p.editor.IsImport(call, p.table) {
		return false, err
	}
	answer := p.editor.EmulateImport(call, p.table)
	if call.Call == unix.SYS_MMAP && answer.Result == 0 {
		mapping := *call
		mapping.Result, mapping.Buffers = p.chooseAddress(call), answer.Buffers
		answer = edit.Answer{Result: mapping.Result}
		if mapping.GetErrno() == 0 {
			err = p.applyMemoryCall(&mapping, &mapping)
		}
	}
	p.finishCall(owner, answer.Result, answer.Buffers)
	return true, err
}

// isRecordedSoon reports whether the recording has the call after only such events as an edited script may leave out.
func (p *process) isRecordedSoon(call *event.Event) bool {
	p.decodeWholeBlock()
	for index := range p.batch {
		switch e := &p.batch[index]; {
		case e.Kind == event.KindExit:
		case compare.IsEqualCall(e, call, true):
			return true
		case e.Thread != call.Thread || p.classifyCall(e) == edit.Required:
			return false
		}
	}
	return false
}

func (p *process) loadRecordedFiles() error {
	if p.editor.RecordedFiles != nil {
		return nil
	}
	ctx, log := p.session.lifetime, p.session.options.Log
	p.editor.RecordedFiles = edit.NewRecordedFiles(ctx, log)
	addEvent := func(e *event.Event) bool {
		p.editor.RecordedFiles.AddEvent(e)
		return true
	}
	for index := p.index; index != event.NoParent; index = log.ListProcesses()[index].Parent {
		if err := event.ScanEvents(ctx, log, index, 0, addEvent); err != nil {
			return err
		}
	}
	return nil
}
