package replication

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier"
)

// A quarantine is an ordinary bucket at the replica's site, so S3 lists and reads it, and moves and repair need nothing for it.
// It is the replica of no site: it takes no writes until its replication configuration is deleted.

// A link can have one quarantine of each kind. The infixes of their names have at most 13 bytes.
const versionsQuarantineInfix, deletesQuarantineInfix = "quarantine", "undone-delete"

// quarantinePolicy denies everything to everyone, until an administrator replaces or deletes it.
const quarantinePolicy = `{"Version": "2012-10-17", "Statement": [{"Sid": "Quarantine", "Effect": "Deny", "Principal": "*", "Action": "s3:*",
  "Resource": ["arn:aws:s3:::%[1]s", "arn:aws:s3:::%[1]s/*"]}]}`

// quarantineRequest names a version of the replica that the primary lacks, or whose tags or lock the primary's would replace.
type quarantineRequest struct {
	Bucket    clustermap.PeerBucket `json:"bucket"`
	Link      uint64                `json:"link"`
	Key       string                `json:"key"`
	VersionID string                `json:"version_id"`
	ModTime   int64                 `json:"time"`
	// KeepsVersion only copies the version. It needs format version 6 at the receiver.
	KeepsVersion bool `json:"keeps_version,omitempty"`
}

// quarantineVersion reports whether the request is done.
func (s *Service) quarantineVersion(ctx context.Context, request quarantineRequest) (isDone bool, _ error) {
	return s.quarantines.runJob(ctx, s, request, func(ctx context.Context) error { return s.moveToQuarantine(ctx, &request) })
}

// findReplica returns the named bucket if it is the replica with link.
func (s *Service) findReplica(named clustermap.PeerBucket, link uint64) (*clustermap.Bucket, error) {
	bucket := s.config.Agent.GetSettings().GetBucket(named.Name)
	if bucket == nil || bucket.ID != named.ID || bucket.Replication == nil || bucket.Replication.Role != clustermap.RoleReplica || bucket.Replication.Link != link {
		return nil, catalog.ErrOtherLink
	}
	return bucket, nil
}

// moveToQuarantine copies the version, and only then deletes the record that it has copied. Other nodes may do the same at any time.
func (s *Service) moveToQuarantine(ctx context.Context, request *quarantineRequest) error {
	bucket, err := s.findReplica(request.Bucket, request.Link)
	if err != nil {
		return err
	}
	target := catalog.Target{Bucket: bucket.ID, Key: request.Key}
	var copied record.Sequence
	for copyErr := error(nil); ; {
		version, err := s.getVersion(ctx, target, request.VersionID)
		switch {
		case errors.Is(err, catalog.ErrNoSuchVersion) || err == nil && version.ModTime != request.ModTime:
			return nil // also if that has failed the copy
		case err != nil || copyErr != nil:
			return cmp.Or(copyErr, err)
		case version.Sequence != copied:
			copied, copyErr = version.Sequence, s.copyToQuarantine(ctx, bucket, version)
		case request.KeepsVersion:
			return nil
		case s.hasFormat6():
			return s.config.Catalog.DeleteQuarantined(ctx, target, request.Link, copied)
		default: // This names only the ID, which the read has just confirmed.
			return s.config.Catalog.MirrorDeletes(ctx, target, &catalog.MirrorDeletes{Link: request.Link, IsQuarantined: true, IDs: []string{request.VersionID}})
		}
	}
}

// copyToQuarantine keeps an earlier copy, whose tags and lock the primary's messages may have replaced in version since.
// Of a damaged body, it copies the record and the readable ranges.
func (s *Service) copyToQuarantine(ctx context.Context, bucket *clustermap.Bucket, version *catalog.Version) error {
	quarantine, err := s.ensureQuarantine(ctx, bucket, versionsQuarantineInfix)
	if err != nil {
		return err
	}
	target := catalog.Target{Bucket: quarantine.ID, Key: version.Key}
	earlier, err := s.getVersion(ctx, target, version.VersionID())
	if err == nil && earlier.ModTime == version.ModTime && (!isBodyLost(earlier) || isBodyLost(version)) || err != nil && !errors.Is(err, catalog.ErrNoSuchVersion) {
		return err
	}
	copyVersion := func(version *catalog.Version) error {
		return s.copyHeldVersion(ctx, target, s.newQuarantineMessage(quarantine, newMirroredVersion(version, !isBodyLost(version))), version)
	}
	if err = copyVersion(version); err != nil && s.isDamageProven(ctx, version) {
		if err = s.salvageBody(ctx, bucket, version); err == nil {
			withoutBody := *version
			withoutBody.Location, withoutBody.Remote = nil, record.Remote{}
			err = copyVersion(&withoutBody)
		}
	}
	if err != nil {
		return fmt.Errorf("copy version %s of key %q to bucket %s: %w", version.VersionID(), version.Key, quarantine.Name, err)
	}
	return nil
}

// isDamageProven needs the scrub's listing for a missing remote object, because one 404 can come from a tier that is being restored.
func (s *Service) isDamageProven(ctx context.Context, version *catalog.Version) bool {
	if !version.IsTiered() {
		return s.config.Objects.CheckBodyDamaged(ctx, version) == nil
	}
	err := s.readStoredBody(ctx, version)
	if !errors.Is(err, tier.ErrObjectLost) {
		return provesLoss(err)
	}
	_, owner := s.config.Objects.GetOwner(version.Bucket, version.Key)
	entries, listErr := lifecycle.ListLostVersions(ctx, s.config.Reports, owner)
	for _, entry := range entries {
		if entry.Bucket == version.Bucket && entry.Key == version.Key && entry.Sequence == version.Sequence {
			return listErr == nil && provesLoss(err)
		}
	}
	return false
}

func (s *Service) newQuarantineMessage(quarantine *clustermap.Bucket, version catalog.MirroredVersion) catalog.MirrorVersions {
	return catalog.MirrorVersions{Link: quarantine.Replication.Link, ReadTime: s.config.Now().UnixNano(), IsLocal: true, Versions: []catalog.MirroredVersion{version}}
}

// salvageBody copies each readable range of a damaged body to the quarantine, as a version with the ID "bytes-FIRST-LAST-of-ID".
func (s *Service) salvageBody(ctx context.Context, bucket *clustermap.Bucket, version *catalog.Version) error {
	for offset := int64(0); offset < version.Size; {
		piece := &catalog.Version{Record: record.Record{Immutable: record.Immutable{ModTime: version.ModTime}, Location: record.Location{{}}}}
		if err := s.measureReadableRange(ctx, version, offset, &piece.Immutable); errors.Is(err, tier.ErrObjectLost) {
			return nil // The remote object has no further byte.
		} else if err != nil {
			return err
		}
		if piece.Size > 0 {
			id := fmt.Sprintf("bytes-%d-%d-of-%s", offset, offset+piece.Size-1, version.VersionID())
			piece.External = record.External{Pass: record.NativePass, ID: id[:min(len(id), record.MaxExternalIDBytes)]}
			if err := s.storeSalvagedRange(ctx, bucket, version, offset, piece); err != nil {
				return err
			}
		}
		offset = (offset + piece.Size + salvageStepBytes) / salvageStepBytes * salvageStepBytes
	}
	return nil
}

// measureReadableRange sets the size and the checksums of piece to those of the bytes from offset to the next damage.
func (s *Service) measureReadableRange(ctx context.Context, version *catalog.Version, offset int64, piece *record.Immutable) error {
	body, err := s.config.Objects.OpenBody(ctx, version, offset, version.Size-offset)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }() // the read has reported any error
	digest, buffer := md5.New(), make([]byte, salvageStepBytes)
	for count := 0; err == nil; piece.Size += int64(count) {
		count, err = body.Read(buffer)
		digest.Write(buffer[:count])
		piece.BodyCRC = checksum.UpdateCRC64(piece.BodyCRC, buffer[:count])
	}
	if digest.Sum(piece.MD5[:0]); errors.Is(err, io.EOF) || provesLoss(err) && (piece.Size > 0 || !errors.Is(err, tier.ErrObjectLost)) {
		return nil
	}
	return err
}

func (s *Service) storeSalvagedRange(ctx context.Context, bucket *clustermap.Bucket, version *catalog.Version, offset int64, piece *catalog.Version) error {
	quarantine, err := s.ensureQuarantine(ctx, bucket, versionsQuarantineInfix)
	if err != nil {
		return err
	}
	body, err := s.config.Objects.OpenBody(ctx, version, offset, piece.Size)
	if err != nil {
		return err
	}
	mirrored := newMirroredVersion(piece, true)
	mirrored.IsEncrypted, mirrored.KMSKeyID = version.IsTransformed(), version.Transform.Key.KMSKeyID
	message := s.newQuarantineMessage(quarantine, mirrored)
	_, err = s.storeVersions(ctx, catalog.Target{Bucket: quarantine.ID, Key: version.Key}, &message, body)
	return cmp.Or(err, body.Close())
}

// ensureQuarantine returns the quarantine of the bucket's present link whose name has infix. It creates that if it does not exist.
func (s *Service) ensureQuarantine(ctx context.Context, bucket *clustermap.Bucket, infix string) (*clustermap.Bucket, error) {
	const maxPrefixBytes = 40 // of the 63 that a bucket's name may have
	agent, link := s.config.Agent, bucket.Replication.Link
	name := fmt.Sprintf("%s-%s-%08x", strings.TrimRight(bucket.Name[:min(len(bucket.Name), maxPrefixBytes)], ".-"), infix, uint32(link))
	if agent.GetSettings().GetBucket(name) == nil {
		err := agent.CreateBucket(ctx, clustermap.Bucket{
			Name: name, Versioning: clustermap.VersioningEnabled, ObjectLock: clustermap.ObjectLock{Enabled: bucket.ObjectLock.Enabled},
			Replication: &clustermap.Replication{Role: clustermap.RoleReplica, Peer: clustermap.PeerBucket{Name: bucket.Name, ID: bucket.ID}, Link: link},
			Mirror:      &clustermap.Mirror{SequenceBase: drawSequenceBase()},
		})
		if err == nil || errors.Is(err, settings.ErrBucketExists) {
			err = agent.Sync(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("create the quarantine %s: %w", name, err)
		}
	}
	quarantine := agent.GetSettings().GetBucket(name)
	if quarantine == nil || !isQuarantineOf(quarantine, bucket) {
		return nil, fmt.Errorf("bucket %s is no longer a quarantine; empty and delete it, so that a new one can have its name", name)
	}
	if quarantine.Access.Policy != nil {
		return quarantine, nil
	}
	// The policies that protect the bucket name only it. A new bucket can have none, so this is a second step, which precedes each copy.
	policy, err := iam.Parse(fmt.Sprintf(quarantinePolicy, name))
	if err != nil {
		return nil, err
	}
	return quarantine, s.updateBucket(ctx, s.nameBucket(quarantine), func(bucket *clustermap.Bucket) error {
		bucket.Access.Policy = cmp.Or(bucket.Access.Policy, policy)
		return nil
	})
}

func isQuarantine(bucket *clustermap.Bucket) bool {
	return bucket.Replication != nil && bucket.Replication.Peer.ClusterID == ""
}

func isQuarantineOf(quarantine, bucket *clustermap.Bucket) bool {
	return isQuarantine(quarantine) && quarantine.Replication.Peer.ID == bucket.ID
}
