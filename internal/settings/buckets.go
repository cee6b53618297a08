package settings

import (
	"cmp"
	"fmt"
	"iter"
	"reflect"
	"strconv"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// MaxBuckets is the largest number of buckets in a cluster, and S3's default quota.
const MaxBuckets = 10000

const bucketSummaryKind = 2

// The refusals of a bucket's commands.
var (
	ErrBucketExists   = rpc.NewError("control.bucket_exists", "bucket already exists")
	ErrNoSuchBucket   = rpc.NewError("control.no_such_bucket", "bucket does not exist")
	ErrTooManyBuckets = rpc.NewError("control.too_many_buckets", "cluster has the maximum number of buckets")
	ErrBucketChanged  = rpc.NewError("control.bucket_changed", "bucket was changed concurrently")
)

var (
	// Buckets has the buckets by name.
	Buckets = DefineKind(Definition{Number: 1, Name: "bucket"}, deriveFromBucket).withSecrets(listImportSecrets)
	// bucketSummaries has an entry for each bucket, with the bucket's revision, by its ID in decimal.
	bucketSummaries = DefineKind[BucketSummary](Definition{Number: bucketSummaryKind, Name: "set's bucket", IsSentToSets: true}, nil)
)

// BucketSummary is the part of a bucket's settings that decides key operations.
type BucketSummary struct {
	Versioning clustermap.Versioning `json:"Versioning"`
	Frozen     bool                  `json:"Frozen"`
	ObjectLock clustermap.ObjectLock `json:"ObjectLock"`
	// While IsImporting is set, only ImportPass, if it is not zero, may write.
	IsImporting  bool   `json:"IsImporting,omitempty"`
	ImportPass   uint32 `json:"ImportPass,omitempty"`
	SequenceBase uint64 `json:"SequenceBase,omitempty"`

	Events      *EventRules         `json:"Events,omitempty"`      // from format version 5
	Replication *ReplicationSummary `json:"Replication,omitempty"` // likewise
	IsMirror    bool                `json:"IsMirror,omitempty"`    // likewise; the bucket has a clustermap.Mirror
	// AccessRevision is the revision that last changed how gateways decide the bucket's requests, or zero.
	AccessRevision uint64 `json:"AccessRevision,omitempty"`
	// These cover the policy and the public access block, and need format version 6.
	PolicyDigest AccessDigest `json:"Policy,omitzero"`
	BlockDigest  AccessDigest `json:"Block,omitzero"`
}

func listImportSecrets(bucket *clustermap.Bucket) []*string {
	if bucket.Import == nil {
		return nil
	}
	bucket.Import = new(*bucket.Import)
	return []*string{&bucket.Import.Source.SecretKey, &bucket.Import.Source.SessionToken}
}

func formatBucketID(id clustermap.BucketID) string { return strconv.FormatUint(uint64(id), 10) }

func deriveFromBucket(c *Change, previous, next *clustermap.Bucket) {
	accessRevision := c.deriveAccessRevision(previous, next)
	policyDigest, blockDigest := c.deriveBucketDigests(previous, next)
	if previous != nil {
		bucketSummaries.Delete(c, formatBucketID(previous.ID))
		c.countTierUsers(previous, -1)
	}
	if next == nil {
		return
	}
	derived := BucketSummary{Versioning: next.Versioning, Frozen: next.Frozen, ObjectLock: next.ObjectLock,
		IsImporting: next.IsImporting(), ImportPass: next.GetActivePass()}
	if derived.Events = deriveEventRules(next); derived.Events != nil && c.format >= clustermap.FormatVersion6 {
		derived.Events.Era = next.GetEventEra()
	}
	derived.AccessRevision, derived.PolicyDigest, derived.BlockDigest = accessRevision, policyDigest, blockDigest
	derived.Replication, derived.IsMirror = deriveReplication(next), next.Mirror != nil
	derived.SequenceBase, _ = next.GetSequenceBase()
	bucketSummaries.Put(c, formatBucketID(next.ID), derived)
	c.countTierUsers(next, 1)
}

func (c *Change) deriveBucketDigests(previous, next *clustermap.Bucket) (policy, block AccessDigest) {
	if next == nil {
		return policy, block
	}
	id, stored := formatBucketID(next.ID), cmp.Or(previous, next).Access
	return c.deriveDigest(c.getBucketPartRevision(id, partPolicy), stored.Policy, next.Access.Policy),
		c.deriveDigest(c.getBucketPartRevision(id, partPublicAccessBlock), stored.GetPublicAccessBlock(), next.Access.GetPublicAccessBlock())
}

func (c *Change) deriveAccessRevision(previous, next *clustermap.Bucket) uint64 {
	switch {
	case previous == nil || next == nil:
		return 0 // No gateway knows the ID of a new bucket from an earlier revision.
	case isDecidedAlike(*previous, *next, c.format):
		return c.GetBucketSummary(previous.ID).AccessRevision
	}
	return c.Revision
}

// GetBucket returns the named bucket, or nil.
func (s *Settings) GetBucket(name string) *clustermap.Bucket { return Buckets.Get(s, name) }

// ListBuckets returns the buckets in the order of their names.
func (s *Settings) ListBuckets() iter.Seq2[string, *clustermap.Bucket] { return Buckets.List(s) }

// FindBucketSummary also works on a set's copy of the settings.
func (s *Settings) FindBucketSummary(id clustermap.BucketID) (_ BucketSummary, exists bool) {
	if found := bucketSummaries.Get(s, formatBucketID(id)); found != nil {
		return *found, true
	}
	return BucketSummary{}, false
}

// GetBucketSummary is FindBucketSummary with the zero value for a bucket that does not exist.
func (s *Settings) GetBucketSummary(id clustermap.BucketID) BucketSummary {
	return bucketSummaries.GetOrZero(s, formatBucketID(id))
}

// PutBucket creates or replaces a bucket without any check.
func (c *Change) PutBucket(bucket clustermap.Bucket) { Buckets.Put(c, bucket.Name, bucket) }

// SetBucketFrozen freezes or unfreezes an existing bucket.
func (c *Change) SetBucketFrozen(name string, isFrozen bool) {
	bucket := *c.GetBucket(name)
	bucket.Frozen = isFrozen
	c.PutBucket(bucket)
}

// CreateBucket gives a new bucket an ID that no other has had.
type CreateBucket struct {
	Bucket clustermap.Bucket
	ID     clustermap.BucketID
}

// Apply implements Command.
func (command CreateBucket) Apply(c *Change) error {
	bucket := command.Bucket
	if c.GetBucket(bucket.Name) != nil {
		return ErrBucketExists
	}
	if Buckets.Count(c.Settings) >= MaxBuckets {
		return ErrTooManyBuckets
	}
	bucket.ID, bucket.CreationTime, bucket.Frozen = command.ID, c.Time, false
	bucket.Access = clustermap.BucketAccess{HasNoPublicAccessBlock: accessDefaults.GetOrZero(c.Settings, "").AllowsPublicAccess}
	c.PutBucket(bucket)
	return nil
}

// UpdateBucket replaces the named bucket if it equals Expected and has ExpectedRevision. The
// revision rejects a delayed command although later ones have restored the expected value.
type UpdateBucket struct {
	Name             string
	Bucket, Expected *clustermap.Bucket
	ExpectedRevision uint64
}

// Apply implements Command.
func (command UpdateBucket) Apply(c *Change) error {
	current := c.GetBucket(command.Name)
	if current == nil {
		return ErrNoSuchBucket
	}
	if err := c.CheckRootKey(); err != nil && current.IsImporting() { // Its credentials could never equal those of Expected.
		return fmt.Errorf("the control leader cannot change an importing bucket: %w", err)
	}
	// Both values were decoded from JSON.
	if Buckets.GetRevision(c.Settings, command.Name) != command.ExpectedRevision || !reflect.DeepEqual(current, command.Expected) {
		return ErrBucketChanged
	}
	updated := *command.Bucket
	updated.ID, updated.Name, updated.CreationTime, updated.Frozen = current.ID, current.Name, current.CreationTime, false
	if err := c.requireFormat5("a bucket's access configuration"); err != nil && updated.Access != (clustermap.BucketAccess{}) {
		return err
	}
	for _, name := range updated.ListTransitionTiers() {
		if c.GetTier(name) == nil {
			return fmt.Errorf("%w: %s", ErrNoSuchTier, name)
		}
	}
	if choice := updated.Access.Encryption.EncryptionChoice; choice != current.Access.Encryption.EncryptionChoice {
		if _, err := c.SelectKey(choice); err != nil {
			return err
		}
	}
	if err := cmp.Or(c.checkNotificationTargets(&updated), c.checkReplication(&updated)); err != nil {
		return err
	}
	c.PutBucket(updated)
	return nil
}
