package settings

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// SessionLifetime is how long a console token is valid: one on-call shift.
	SessionLifetime = 12 * time.Hour
	// maxForgottenSessions bounds the delta of a sign-out.
	maxForgottenSessions = 64
)

// endedSessions has the time at which each console session signed out, while its token could still be valid.
var endedSessions = DefineKind[time.Time](Definition{Number: 10, Name: "ended console session"}, nil)

// FormatSessionPrefix returns the start of the ID of each session of an access key. No key's ID has a slash.
// As the ID of an EndSession, it ends all sessions of the key that have begun. That needs format version 6.
func FormatSessionPrefix(keyID string) string { return keyID + "/" }

// FormatSessionID returns the ID of a session that begins at the revision of s.
func (s *Settings) FormatSessionID(keyID, nonce string) string {
	return fmt.Sprintf("%s%d/%s", FormatSessionPrefix(keyID), s.Revision, nonce)
}

// FindSessionEnd returns the ID of the EndSession that has ended the console session id, or "" if there is none.
func (s *Settings) FindSessionEnd(id string) string {
	if endedSessions.Get(s, id) != nil {
		return id
	}
	keyID, suffix, _ := strings.Cut(id, "/")
	revisionText, _, _ := strings.Cut(suffix, "/")
	startRevision, _ := strconv.ParseUint(revisionText, 10, 64) // An earlier release's ID has none.
	if prefix := FormatSessionPrefix(keyID); endedSessions.GetRevision(s, prefix) > startRevision {
		return prefix
	}
	return ""
}

// CountEndedSessions counts the sessions whose ID starts with idPrefix, and that have signed out after startTime.
func (s *Settings) CountEndedSessions(idPrefix string, startTime time.Time) (count int) {
	for id, endTime := range endedSessions.List(s) {
		if strings.HasPrefix(id, idPrefix) && endTime.After(startTime) {
			count++
		}
	}
	return count
}

// EndSession records a sign-out, and forgets some whose tokens have expired even by a clock that is hours behind.
type EndSession struct {
	ID string `json:"id"`
}

func init() { DefineInternalCommand[EndSession]("console sign-out") }

// Apply implements Command.
func (command EndSession) Apply(c *Change) error {
	forgottenCount := 0
	for id, endTime := range endedSessions.List(c.base) {
		if forgottenCount < maxForgottenSessions && c.Time.Sub(*endTime) >= 2*SessionLifetime {
			endedSessions.Delete(c, id)
			forgottenCount++
		}
	}
	c.Subject = command.ID
	endedSessions.Put(c, command.ID, c.Time)
	return nil
}
