package settings

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// migrations has one entry, without a name.
var migrations = DefineKind[Migration](Definition{Number: 9, Name: "migration limit"}, nil)

// Migration limits the runs. They move data only within Window, and not while IsPaused is set.
type Migration struct {
	Throttle clustermap.Throttle `json:"throttle,omitzero"`
	IsPaused bool                `json:"is_paused,omitempty"`
	Window   clustermap.Window   `json:"window,omitzero"`
}

// GetMigration returns a copy of the entry.
func (s *Settings) GetMigration() Migration { return migrations.GetOrZero(s, "") }

// PutMigration replaces the entry.
func (c *Change) PutMigration(migration Migration) { migrations.Put(c, "", migration) }

// IsPausedAt reports whether runs must not move data at instant.
func (m Migration) IsPausedAt(instant time.Time) bool {
	return m.IsPaused || !m.Window.Contains(instant)
}

// DescribePause returns why runs are paused at instant and what resumes them, or "" if they are not.
func (m Migration) DescribePause(instant time.Time) string {
	switch {
	case m.IsPaused:
		return "migration is paused until `poolstore migration resume`"
	case !m.Window.Contains(instant):
		return fmt.Sprintf("migration is paused outside its window of %s", m.Window)
	}
	return ""
}

// SetThrottle limits the rate of runs.
type SetThrottle struct{ Throttle clustermap.Throttle }

// Apply implements Command.
func (command SetThrottle) Apply(c *Change) error {
	if command.Throttle.BytesPerSecond < 0 {
		return fmt.Errorf("throttle rate %d must be positive", command.Throttle.BytesPerSecond)
	}
	migration := c.GetMigration()
	c.Subject, migration.Throttle = command.Throttle.String(), command.Throttle
	c.PutMigration(migration)
	return nil
}

// SetPaused pauses or resumes runs.
type SetPaused struct{ IsPaused bool }

// Apply implements Command.
func (command SetPaused) Apply(c *Change) error {
	migration := c.GetMigration()
	migration.IsPaused = command.IsPaused
	c.PutMigration(migration)
	return nil
}

// SetWindow limits runs to a part of each day.
type SetWindow struct{ Window clustermap.Window }

// Apply implements Command.
func (command SetWindow) Apply(c *Change) error {
	migration := c.GetMigration()
	c.Subject, migration.Window = command.Window.String(), command.Window
	c.PutMigration(migration)
	return command.Window.Validate()
}
