package controlstate

import (
	"strconv"
	"strings"
	"time"
)

// datedIDPrefix occurs in no result of NewOperationID. Seven digits of Unix seconds in base 36 follow it.
const datedIDPrefix, datedIDDigits = "9", 7

// maxClientClockSkew is the most by which the clock of a client whose signature is accepted can be ahead.
const maxClientClockSkew = 15 * time.Minute

// NewDatedOperationID returns a random operation ID that shows that its command is no older than now.
func NewDatedOperationID(now time.Time) string {
	seconds := strings.Repeat("0", datedIDDigits) + strconv.FormatInt(now.Unix(), 36)
	return datedIDPrefix + seconds[len(seconds)-datedIDDigits:] + NewOperationID()
}

// getEarliestExecutionTime returns the zero time unless id is from NewDatedOperationID.
func getEarliestExecutionTime(id string, now time.Time) time.Time {
	rest, isDated := strings.CutPrefix(id, datedIDPrefix)
	if !isDated || len(rest) != datedIDDigits+operationIDLength {
		return time.Time{}
	}
	seconds, err := strconv.ParseInt(rest[:datedIDDigits], 36, 64)
	if earliest := time.Unix(seconds, 0).Add(-maxClientClockSkew); err == nil && !earliest.After(now) {
		return earliest
	}
	return time.Time{}
}

// MayHaveForgotten reports whether the history may have dropped or lost the record of the operation id.
func (s *State) MayHaveForgotten(id string, now time.Time) bool {
	earliest := getEarliestExecutionTime(id, now)
	for index, operation := range s.Operations {
		// A record that was replaced keeps its time, so a dropped one can be newer than the oldest that remain.
		mayFollowDropped := len(s.Operations) >= maxOperations && index < len(s.Operations)-maxOperations/2
		mayFollowLost := operation.Kind == KindForcedRecovery && !operation.isSetOverride()
		if (mayFollowDropped || mayFollowLost) && !operation.Time.Before(earliest) {
			return true
		}
	}
	return s.AreHandoffsLost // A restoration has no record yet.
}
