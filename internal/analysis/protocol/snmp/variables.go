package snmp

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gosnmp/gosnmp"

	"reprise/internal/analysis/protocol"
)

// The values of a RowStatus (RFC 2579) that are commands, and are never read back.
const createAndGo, destroy = 4, 6

// spinLockNames are the TestAndIncr objects (RFC 2579) of the SNMP framework, which hold the value of a SET plus one:
// snmpSetSerialNo, snmpTargetSpinLock, usmUserSpinLock and vacmViewSpinLock.
var spinLockNames = []string{"1.3.6.1.6.3.1.1.6.1.0", "1.3.6.1.6.3.12.1.1.0", "1.3.6.1.6.3.15.1.2.1.0", "1.3.6.1.6.3.16.1.5.1.0"}

func getName(variable gosnmp.SnmpPDU) string { return strings.TrimPrefix(variable.Name, ".") }

func getValue(variable gosnmp.SnmpPDU) protocol.Value {
	switch variable.Type {
	case gosnmp.Null, gosnmp.EndOfMibView, gosnmp.NoSuchObject: // the last may exist outside the community's view
		return protocol.Value{}
	case gosnmp.NoSuchInstance:
		return protocol.NewExistence(false)
	case gosnmp.Counter32, gosnmp.Counter64, gosnmp.TimeTicks: // the device changes these by itself
		return protocol.NewExistence(true)
	}
	switch content := variable.Value.(type) {
	case nil: // an unknown type
		return protocol.NewExistence(true)
	case []byte:
		return protocol.NewValue(content)
	default:
		return protocol.NewValue(fmt.Append(nil, content))
	}
}

// findFailedVariable returns the variable that the error index of a response names.
func findFailedVariable(response *gosnmp.SnmpPacket) (variable gosnmp.SnmpPDU, isFound bool) {
	const maxIndex = 255 // gosnmp keeps 8 bits
	if index := int(response.ErrorIndex); index > 0 && index <= len(response.Variables) && len(response.Variables) <= maxIndex {
		return response.Variables[index-1], true
	}
	return variable, false
}

func listReads(request, response *gosnmp.SnmpPacket) (reads []protocol.Operation) {
	isRead := request.PDUType == gosnmp.GetRequest || request.PDUType == gosnmp.GetNextRequest || request.PDUType == gosnmp.GetBulkRequest
	switch {
	case !isRead || response == nil:
	case response.Error == gosnmp.NoError:
		for _, variable := range response.Variables {
			if variable.Type != gosnmp.EndOfMibView {
				reads = append(reads, protocol.Operation{Kind: protocol.KindRead, Key: []byte(getName(variable)), Value: getValue(variable)})
			}
		}
	case response.Error == gosnmp.NoSuchName && request.PDUType == gosnmp.GetRequest:
		// Version 1 has this one error for noSuchObject and noSuchInstance.
		if variable, isFound := findFailedVariable(response); isFound {
			reads = append(reads, protocol.Operation{Kind: protocol.KindRead, Key: []byte(getName(variable))})
		}
	}
	return reads
}

// listWrites leaves out each value that the agent may not hold afterwards. The MIB is not in the
// traffic, so any INTEGER may be a RowStatus, and one that the manager has just read may be a TestAndIncr.
func listWrites(request *gosnmp.SnmpPacket, lastIntegers map[string]int) (writes []protocol.Operation) {
	countByName := map[string]int{} // the agent chooses among several values for one name
	for _, variable := range request.Variables {
		countByName[variable.Name]++
	}
	for _, variable := range request.Variables {
		write := protocol.Operation{Kind: protocol.KindWrite, Key: []byte(getName(variable))}
		number, isInteger := variable.Value.(int)
		lastNumber, wasRead := lastIntegers[variable.Name]
		isCommand := isInteger && (number >= createAndGo && number <= destroy || wasRead && number == lastNumber) || slices.Contains(spinLockNames, getName(variable))
		if !isCommand && countByName[variable.Name] == 1 {
			write.Value = getValue(variable)
		}
		writes = append(writes, write)
	}
	return writes
}

// listRejections returns the read of the variable whose state made the agent refuse a SET.
func listRejections(response *gosnmp.SnmpPacket) []protocol.Operation {
	variable, isFound := findFailedVariable(response)
	if !isFound || response.Error != gosnmp.InconsistentValue && response.Error != gosnmp.InconsistentName && response.Error != gosnmp.BadValue {
		return nil
	}
	return []protocol.Operation{{Kind: protocol.KindRead, Key: []byte(getName(variable)), Rejection: protocol.RejectionCondition}}
}

// rememberIntegers keeps the INTEGER values of a response to a read.
func (d *decoder) rememberIntegers(response *gosnmp.SnmpPacket) {
	const maxCount = 4096
	if d.lastIntegers == nil || len(d.lastIntegers) > maxCount {
		d.lastIntegers = map[string]int{}
	}
	for _, variable := range response.Variables {
		if number, isInteger := variable.Value.(int); isInteger {
			d.lastIntegers[variable.Name] = number
		}
	}
}

// formatPacket leaves out the community, which is a password.
func formatPacket(packet *gosnmp.SnmpPacket) string {
	if packet == nil {
		return "(not SNMP)"
	}
	if packet.PDUType == gosnmp.GetResponse && packet.Error != gosnmp.NoError {
		if variable, isFound := findFailedVariable(packet); isFound && len(packet.Variables) > 1 {
			return packet.Error.String() + " at " + getName(variable)
		}
		return packet.Error.String()
	}
	words := []string{packet.PDUType.String()}
	for _, variable := range packet.Variables {
		word := getName(variable)
		if value := getValue(variable); value.State != protocol.StateUnknown {
			word += "=" + value.String()
		} else if variable.Type != gosnmp.Null {
			word += "=" + variable.Type.String()
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}
