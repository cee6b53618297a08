package settings

import (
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

// IsSessionEnded reports whether the console session with the given ID has signed out.
func (s *Settings) IsSessionEnded(id string) bool { return endedSessions.Get(s, id) != nil }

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
