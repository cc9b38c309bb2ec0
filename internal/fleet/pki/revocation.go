package pki

// A revocation is the serial of a certificate, or "name-HASH-TIME". The second form applies to all certificates of one name that were
// issued up to that Unix time, so it needs no list of them, which an authority that was restored from a backup lacks.

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const nameRevocationPrefix = "name-"

func getNameKey(name string) string {
	return fmt.Sprintf("%s%.16x", nameRevocationPrefix, sha256.Sum256([]byte(name)))
}

// Revocations maps each serial to 0, and each "name-HASH" to its latest TIME.
type Revocations map[string]int64

func parseRevocation(revocation string) (key string, issueTime int64) {
	if !strings.HasPrefix(revocation, nameRevocationPrefix) {
		return revocation, 0
	}
	index := strings.LastIndexByte(revocation, '-')
	issueTime, _ = strconv.ParseInt(revocation[index+1:], 10, 64) // 0 applies to no certificate
	return revocation[:index], issueTime
}

// AddRevocations adds revocations of either form, and returns r.
func (r Revocations) AddRevocations(revocations ...string) Revocations {
	for _, revocation := range revocations {
		key, issueTime := parseRevocation(revocation)
		r[key] = max(r[key], issueTime)
	}
	return r
}

// Includes reports whether one of r applies to a certificate with the Serial or the Issuance id.
func (r Revocations) Includes(id string) bool {
	key, issueTime := parseRevocation(id)
	revokedTime, isRevoked := r[key]
	return isRevoked && id != "" && issueTime <= revokedTime
}

// getIssueTime returns the present, or the second after the latest revocation of name if that is later.
func (a *Authority) getIssueTime(name string) (time.Time, error) {
	revocations, err := LoadRevocations(GetRevocationPath(a.directory))
	return time.Unix(max(time.Now().Unix(), Revocations{}.AddRevocations(revocations...)[getNameKey(name)]+1), 0), err
}

// RevokeName adds to the revocation file, and returns, the revocation of all certificates that name has so far.
// Stores of earlier releases ignore it, so it supplements Revoke.
func (a *Authority) RevokeName(name string) (string, error) {
	issueTime, err := a.getIssueTime(name)
	if err != nil {
		return "", err
	}
	revocation := formatIssuance(name, issueTime)
	return revocation, writePrivateFile(GetRevocationPath(a.directory), os.O_APPEND, []byte(revocation+"\n"))
}

func formatIssuance(name string, issueTime time.Time) string {
	return fmt.Sprintf("%s-%d", getNameKey(name), issueTime.Unix())
}

// HasAuthority reports whether directory is that of an authority, whose revocation file is complete.
func HasAuthority(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, authorityFileName))
	return err == nil
}
