package settings

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// AccessDigest stands for one part of an entry that decides access, in the summary that the sets hold. It is zero exactly before format version 6.
// Each part has its own revision, so that no change of another field hides the loss of a change of this one.
type AccessDigest struct {
	Value uint64 `json:"value"`
	// Revision is that of the part's last change. For a change before format version 6, it may be a later one of the entry.
	Revision uint64 `json:"revision"`
}

// accessPart names an AccessDigest of a summary.
type accessPart uint8

const (
	partPolicy accessPart = iota // also the specification of a role or provider
	partPublicAccessBlock
	partSealingSecret
)

// digestAccess returns the AccessDigest.Value of value, which must hold no secret.
func (c *Change) digestAccess(value any) uint64 {
	encoded, err := json.Marshal(value)
	if err != nil {
		c.err = fmt.Errorf("encode a policy for its digest: %w", err)
	}
	return xxh3.Hash(encoded) | 1
}

// deriveDigest follows the change of a part from previous to next. storedRevision is the part's before the change, or zero in a new entry.
func (c *Change) deriveDigest(storedRevision uint64, previous, next any) AccessDigest {
	if c.format < clustermap.FormatVersion6 {
		return AccessDigest{}
	}
	value := c.digestAccess(next)
	if storedRevision == 0 || c.digestAccess(previous) != value {
		return AccessDigest{value, c.Revision}
	}
	return AccessDigest{value, storedRevision}
}

func (s *KeySummary) getDigest(part accessPart) *AccessDigest {
	if part == partSealingSecret {
		return &s.SecretDigest
	}
	return &s.PolicyDigest
}

func (s *BucketSummary) getDigest(part accessPart) *AccessDigest {
	if part == partPublicAccessBlock {
		return &s.BlockDigest
	}
	return &s.PolicyDigest
}

// getPrincipalPartRevision returns zero if the principal does not exist.
func (s *Settings) getPrincipalPartRevision(principal string, part accessPart) uint64 {
	summary := keySummaries.GetOrZero(s, principal)
	return cmp.Or(summary.getDigest(part).Revision, keySummaries.GetRevision(s, principal))
}

// getBucketPartRevision takes a result of formatBucketID, and returns zero if the bucket does not exist.
func (s *Settings) getBucketPartRevision(id string, part accessPart) uint64 {
	summary := bucketSummaries.GetOrZero(s, id)
	return cmp.Or(summary.getDigest(part).Revision, bucketSummaries.GetRevision(s, id))
}

// getCreationRevision returns zero if the principal does not exist.
func (s *Settings) getCreationRevision(principal string) uint64 {
	return cmp.Or(keySummaries.GetOrZero(s, principal).CreationRevision, keySummaries.GetRevision(s, principal))
}

// derivePrincipalSummary follows the change of a principal's policy or specification from previous to next.
func (c *Change) derivePrincipalSummary(principal string, previous, next any) (summary KeySummary) {
	if c.format >= clustermap.FormatVersion6 {
		summary.CreationRevision = cmp.Or(c.getCreationRevision(principal), c.Revision)
		summary.PolicyDigest = c.deriveDigest(c.getPrincipalPartRevision(principal, partPolicy), previous, next)
	}
	return summary
}
