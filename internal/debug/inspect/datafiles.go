package inspect

import (
	"path"
	"strings"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/descriptor"
)

// A file that the run writes is data, even if isCodePath accepts its name. Only an interpreter's cache is not.

func isBytecodePath(filePath string) bool { return strings.Contains(filePath, "__pycache__") }

// readSharedCodePaths returns the files with the name of code that have an edge, and so were written.
func (a *Analyzer) readSharedCodePaths() (map[string]bool, error) {
	isShared := map[string]bool{}
	keys, err := a.Index.ListLocalKeys()
	for _, key := range keys {
		if path.IsAbs(key) && isCodePath(key) && !isBytecodePath(key) {
			isShared[key] = true
		}
	}
	return isShared, err
}

// newCodeLoadFilter returns a test for the requests of one process, in their order, that only load code.
func (a *Analyzer) newCodeLoadFilter() (func(*traffic.Request) bool, error) {
	isShared, err := a.getSharedCodePaths()
	isWritten := map[string]bool{}
	return func(request *traffic.Request) bool {
		if !request.Connection.Channel.IsFile {
			return false
		}
		filePath := string(request.Operations[0].Key)
		if !isCodePath(filePath) || a.includesAllRequests && (isInstalledData(filePath) || request.File.Errno != 0 && !request.File.IsCheck && !isSearchedPath(filePath)) {
			return false
		} else if request.Operations[0].Kind.IsMutation() && !isBytecodePath(filePath) {
			isWritten[filePath] = true
		}
		return !isShared[filePath] && !isWritten[filePath]
	}, err
}

// getWrittenCodeName returns the base name of the file that the record opens for writing or renames into place, if it has the name of code. Otherwise it returns "".
func (r *Record) getWrittenCodeName() string {
	if r.Access == nil {
		return ""
	}
	filePath := ""
	switch entry := r.Access.Entry; {
	case entry.Call.IsRename():
		filePath = string(entry.ListPaths()[1].Name)
	case entry.Call.IsOpen():
		if r.isDataWrite() && r.Description.Kind == descriptor.KindFile {
			filePath = r.Description.Path
		}
	default:
	}
	if filePath == "" || !isCodePath(filePath) || isBytecodePath(filePath) {
		return ""
	}
	return path.Base(filePath)
}
