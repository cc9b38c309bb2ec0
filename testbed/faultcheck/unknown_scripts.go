package faultcheck

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"reprise/testbed/driver"
)

// lostHostProcess stands for the scripts of a lost host that no store knows.
const lostHostProcess = "lost_host"

// hostLoss is what decides whether lostHostProcess stands for a script of one Load. Its times are on that host's clock.
type hostLoss struct {
	// isNamed says that the gap of lostHostProcess and the notice of ls both name the host.
	isNamed bool
	// lossTime is that of the last access that the reference server has of the host.
	lossTime int64
	// lastSavedLaunchTime is that of the latest script of which the recording has an access.
	lastSavedLaunchTime int64
	// isConfirmed has the scripts that some snapshot had.
	isConfirmed map[string]bool
}

// checkUnknownScript takes a script that the recording lacks. Only its length in the tail depends on timing.
func (e Expectation) checkUnknownScript(verdict *Verdict, accessLog *AccessLog, loss *hostLoss) {
	name, startTime := accessLog.Name, accessLog.greeting.StartTime
	maxTail, isHostLost := e.LostHosts[accessLog.GetHost()]
	switch tail := time.Duration(loss.lossTime - startTime); {
	case !isHostLost || !loss.isNamed:
		verdict.addViolation(Accounting, "%s ran, and the recording has neither its accesses nor a gap of its host", name)
	case loss.isConfirmed[name]:
		verdict.addViolation(Accounting, "%s is absent, although an earlier recording had it", name)
	case e.isSavedInOrder && startTime < loss.lastSavedLaunchTime:
		verdict.addViolation(Accounting, "%s is absent, although a script that was launched %v after its start is saved",
			name, time.Duration(loss.lastSavedLaunchTime-startTime))
	case e.AdmissionTimeout > 0 && tail > maxTail:
		verdict.addViolation(Tail, "%s is absent, and started %v before its host was lost, expected at most %v",
			name, tail, maxTail)
	}
}

// checkUnknownScripts takes the scripts that have an access log and are not among processes.
func (j *judge) checkUnknownScripts(
	ctx context.Context, names map[string]bool, processes []driver.Process, hasLostHost bool,
) error {
	losses := map[string]*hostLoss{}
	for name := range names {
		accessLog, err := ReadAccessLog(j.Directory, name)
		if err != nil {
			return err
		}
		load := accessLog.GetHost()
		if losses[load] == nil {
			if losses[load], err = j.describeLoss(ctx, load, processes, hasLostHost); err != nil {
				return err
			}
		}
		j.expectation.checkUnknownScript(j.verdict, accessLog, losses[load])
	}
	return nil
}

func (j *judge) describeLoss(
	ctx context.Context, load string, processes []driver.Process, hasLostHost bool,
) (*hostLoss, error) {
	loss, hostName, isSaved := &hostLoss{isConfirmed: map[string]bool{}}, "", map[string]bool{}
	for _, process := range processes {
		if strings.HasPrefix(process.Name, load+".") {
			hostName, isSaved[process.Name] = process.Host, process.AccessCount > 0
		}
	}
	for _, snapshot := range j.snapshots {
		for _, process := range snapshot.Processes {
			loss.isConfirmed[process.Name] = true
		}
	}
	names, err := listNames(getAccessLogPath(j.Directory, load+".*"))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		accessLog, err := ReadAccessLog(j.Directory, name)
		if err != nil {
			return nil, err
		}
		if loss.lossTime = max(loss.lossTime, accessLog.Accesses[len(accessLog.Accesses)-1].Time); isSaved[name] {
			loss.lastSavedLaunchTime = max(loss.lastSavedLaunchTime, accessLog.greeting.LaunchTime)
		}
	}
	if hasLostHost && hostName != "" {
		loss.isNamed, err = j.isHostNamed(ctx, hostName)
	}
	return loss, err
}

// omittedHostsPattern matches a list that is too long to have all hosts.
var omittedHostsPattern = regexp.MustCompile(` and \d+ others$`)

func (j *judge) isHostNamed(ctx context.Context, hostName string) (bool, error) {
	rows, err := j.readRows(ctx, lostHostProcess)
	if err != nil || len(rows) != 1 {
		return false, err
	}
	_, hosts, _ := strings.Cut(rows[0].Detail, ": ")
	isInGap := slices.Contains(strings.Split(hosts, ", "), hostName) || omittedHostsPattern.MatchString(hosts)
	listing, err := j.Client.NewCommand("ls", "--host", hostName).Run(ctx)
	return isInGap && strings.Contains(listing.Stderr, fmt.Sprintf(" %s (", hostName)), err
}
