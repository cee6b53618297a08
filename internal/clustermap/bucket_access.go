package clustermap

import "github.com/poolstore/poolstore/internal/iam"

// BucketAccess is a bucket's access configuration. Any but the zero value needs format version 5.
// The zero value has no policy, blocks all public access, and has the ownership control BucketOwnerEnforced.
type BucketAccess struct {
	Policy *iam.Policy `json:"policy,omitempty"`
	// PublicAccessBlock is nil unless a client has stored one. HasNoPublicAccessBlock is set once it has been deleted.
	PublicAccessBlock      *PublicAccessBlock `json:"public_access_block,omitempty"`
	HasNoPublicAccessBlock bool               `json:"has_no_public_access_block,omitempty"`
	// HasNoOwnershipControls changes only the reply to GetBucketOwnershipControls. No ACL ever grants access.
	HasNoOwnershipControls bool `json:"has_no_ownership_controls,omitempty"`
	// QuotaBytes, unless zero, limits the sizes of the bucket's versions and parts together.
	QuotaBytes int64 `json:"quota_bytes,omitempty"`
	// Encryption is the default for new bodies. If it is zero, the cluster's applies.
	Encryption BucketEncryption `json:"encryption,omitzero"`
}

// The values of x-amz-server-side-encryption.
const (
	AlgorithmAES256 = "AES256"
	AlgorithmKMS    = "aws:kms"
)

// EncryptionChoice is what a request or a bucket says about the encryption of new bodies. The zero value says nothing.
type EncryptionChoice struct {
	Algorithm string `json:"algorithm,omitempty"`
	KMSKeyID  string `json:"kms_key_id,omitempty"` // a key's name or ARN; only with AlgorithmKMS, and optional
}

// BucketEncryption is a bucket's encryption configuration.
type BucketEncryption struct {
	EncryptionChoice
	// IsBucketKeyEnabled and BlockedType change only the reply to GetBucketEncryption. No request calls a KMS, and SSE-C is always refused.
	IsBucketKeyEnabled bool   `json:"is_bucket_key_enabled,omitempty"`
	BlockedType        string `json:"blocked_type,omitempty"`
}

// PublicAccessBlock has the four switches of S3.
type PublicAccessBlock struct {
	BlockPublicACLs       bool `json:"block_public_acls,omitempty"`
	IgnorePublicACLs      bool `json:"ignore_public_acls,omitempty"`
	BlockPublicPolicy     bool `json:"block_public_policy,omitempty"`
	RestrictPublicBuckets bool `json:"restrict_public_buckets,omitempty"`
}

// GetPublicAccessBlock returns the switches that are in effect.
func (a *BucketAccess) GetPublicAccessBlock() PublicAccessBlock {
	switch {
	case a.HasNoPublicAccessBlock:
		return PublicAccessBlock{}
	case a.PublicAccessBlock != nil:
		return *a.PublicAccessBlock
	}
	return PublicAccessBlock{true, true, true, true}
}

// IsPublicRestricted reports whether the bucket has a public policy that its public access block overrides.
func (a *BucketAccess) IsPublicRestricted() bool {
	return a.Policy.IsPublic() && a.GetPublicAccessBlock().RestrictPublicBuckets
}

// DecidesLike reports whether every request is authorized, admitted and encrypted under a as under other.
func (a *BucketAccess) DecidesLike(other *BucketAccess) bool {
	return a.Policy.GetText() == other.Policy.GetText() && a.IsPublicRestricted() == other.IsPublicRestricted() &&
		a.QuotaBytes == other.QuotaBytes && a.Encryption.EncryptionChoice == other.Encryption.EncryptionChoice
}
