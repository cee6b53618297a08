package objects

import (
	"context"
	"errors"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
)

// Restore requests a temporary local copy of a tiered version. isStarted is false
// if the copy exists already, in which case only its expiry changes.
func (s *Service) Restore(ctx context.Context, request *catalog.RestoreRequest) (isStarted bool, err error) {
	err = s.retryOnFullSet(request.Target, func() error {
		expiry := AddDays(s.now(), request.Days, s.dayLength)
		isStarted, err = s.RequestRestore(ctx, request.Target, request.Version, expiry)
		return err
	})
	return isStarted, err
}

// FetchRestoredCopy reads a version from its tier, checks it against the CRC taken
// at upload, and commits it as the local copy that task asks for.
func (s *Service) FetchRestoredCopy(ctx context.Context, task *catalog.Task, version *catalog.Version) error {
	source, err := s.OpenStoredBody(ctx, version, 0, version.GetStoredSize())
	if err != nil {
		return err
	}
	err = s.storeBody(ctx, task.Target, source, version.GetStoredSize(), func(body storedBody) error {
		return s.CommitRestore(ctx, task, body.Body)
	})
	return errors.Join(err, source.Close())
}

// AddDays returns the end of a period of days. A zero dayLength selects calendar days,
// a positive number of which is rounded up to midnight UTC, as in S3.
func AddDays(start time.Time, days int, dayLength time.Duration) time.Time {
	if days == 0 || dayLength != 0 {
		return start.Add(time.Duration(days) * dayLength)
	}
	const calendarDay = 24 * time.Hour
	return start.UTC().Add(calendarDay-1).Truncate(calendarDay).AddDate(0, 0, days)
}
