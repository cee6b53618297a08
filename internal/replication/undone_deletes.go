package replication

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// A former primary's backlog can hold deletes that the new primary never got, and whose versions its scan then copies back.
// Applying them would destroy versions that the new primary's clients have seen or locked since. So the site keeps each as
// a marker with the deleted version's key and ID, in a quarantine of their own, where it hides no quarantined version.

// isUndoneDelete reports whether change is a delete from the time before its bucket, which has role and link, became a replica.
func isUndoneDelete(change catalog.Change, role clustermap.ReplicationRole, link uint64) bool {
	return change.Type == catalog.ChangeDeleted && role == clustermap.RoleReplica && change.Link != link
}

// quarantineDeletes returns the error of each of changes, which belong to key in the replica bucket.
func (s *Service) quarantineDeletes(ctx context.Context, bucket *clustermap.Bucket, key string, changes []keyChange) []error {
	errs := make([]error, len(changes))
	for index, change := range changes {
		if errs[index] = errLinkUnknown; isUndoneDelete(change.Change, bucket.Replication.Role, bucket.Replication.Link) {
			errs[index] = s.quarantineDelete(ctx, bucket, key, change)
		}
	}
	return errs
}

func (s *Service) quarantineDelete(ctx context.Context, bucket *clustermap.Bucket, key string, change keyChange) error {
	quarantine, err := s.ensureQuarantine(ctx, bucket, deletesQuarantineInfix)
	if err != nil {
		return err
	}
	marker := &catalog.Version{Record: record.Record{Immutable: record.Immutable{ModTime: change.commitTime, Marker: true}}}
	if marker.Null = change.VersionID == record.NullVersionID; !marker.Null {
		marker.External = record.External{Pass: record.NativePass, ID: change.VersionID}
	}
	message := s.newQuarantineMessage(quarantine, newMirroredVersion(marker, false))
	_, err = s.storeVersions(ctx, catalog.Target{Bucket: quarantine.ID, Key: key}, &message, strings.NewReader(""))
	if err != nil && !errors.Is(err, catalog.ErrVersionDiffers) { // That is another delete of the same ID.
		return fmt.Errorf("list the unreplicated delete of version %s in bucket %s: %w", change.VersionID, quarantine.Name, err)
	}
	return nil
}
