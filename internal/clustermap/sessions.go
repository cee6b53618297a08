package clustermap

import "time"

// SessionLifetime is how long a console token is valid: one on-call shift.
const SessionLifetime = 12 * time.Hour

// EndSession records a sign-out, and forgets those whose tokens have expired even by a clock that is hours behind.
func (s *Settings) EndSession(id string, now time.Time) {
	ended := map[string]time.Time{id: now}
	for other, endTime := range s.EndedSessions {
		if now.Sub(endTime) < 2*SessionLifetime {
			ended[other] = endTime
		}
	}
	s.EndedSessions = ended
}
