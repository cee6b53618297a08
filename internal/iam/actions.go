package iam

import (
	"fmt"
	"strings"
)

// Action is an action that a policy can name. No policy applies to the zero value. Its number is not stored.
type Action uint8

// The actions on objects come first, and among them those up to PutObjectLegalHold can depend on a version's tags.
const (
	GetObject Action = iota + 1
	GetObjectVersion
	GetObjectAttributes
	GetObjectVersionAttributes
	GetObjectACL
	GetObjectVersionACL
	PutObjectACL
	PutObjectVersionACL
	GetObjectTagging
	GetObjectVersionTagging
	GetObjectRetention
	GetObjectLegalHold
	PutObjectTagging
	PutObjectVersionTagging
	DeleteObjectTagging
	DeleteObjectVersionTagging
	PutObjectRetention
	PutObjectLegalHold
	BypassGovernanceRetention
	PutObject
	DeleteObject
	DeleteObjectVersion
	AbortMultipartUpload
	ListMultipartUploadParts
	RestoreObject
	// DestroyVersion is implied by the write that replaces or deletes a version's data. Only a Deny that names it has an effect.
	DestroyVersion

	ListBucket
	ListBucketVersions
	ListBucketMultipartUploads
	CreateBucket
	DeleteBucket
	GetBucketLocation
	GetBucketVersioning
	PutBucketVersioning
	GetBucketTagging
	PutBucketTagging
	GetBucketCORS
	PutBucketCORS
	GetLifecycleConfiguration
	PutLifecycleConfiguration
	GetBucketObjectLockConfiguration
	PutBucketObjectLockConfiguration
	GetBucketACL
	PutBucketACL
	GetBucketPolicy
	PutBucketPolicy
	DeleteBucketPolicy
	GetBucketPolicyStatus
	GetBucketPublicAccessBlock
	PutBucketPublicAccessBlock
	GetBucketOwnershipControls
	PutBucketOwnershipControls
	GetEncryptionConfiguration
	PutEncryptionConfiguration
	GetBucketNotification
	PutBucketNotification
	GetReplicationConfiguration
	PutReplicationConfiguration

	ListAllMyBuckets
	AssumeRole
	GetCallerIdentity
	actionCount
)

var actionNames = [actionCount]string{
	GetObject:                        "s3:GetObject",
	GetObjectVersion:                 "s3:GetObjectVersion",
	GetObjectAttributes:              "s3:GetObjectAttributes",
	GetObjectVersionAttributes:       "s3:GetObjectVersionAttributes",
	GetObjectACL:                     "s3:GetObjectAcl",
	GetObjectVersionACL:              "s3:GetObjectVersionAcl",
	PutObjectACL:                     "s3:PutObjectAcl",
	PutObjectVersionACL:              "s3:PutObjectVersionAcl",
	GetObjectTagging:                 "s3:GetObjectTagging",
	GetObjectVersionTagging:          "s3:GetObjectVersionTagging",
	GetObjectRetention:               "s3:GetObjectRetention",
	GetObjectLegalHold:               "s3:GetObjectLegalHold",
	PutObjectTagging:                 "s3:PutObjectTagging",
	PutObjectVersionTagging:          "s3:PutObjectVersionTagging",
	DeleteObjectTagging:              "s3:DeleteObjectTagging",
	DeleteObjectVersionTagging:       "s3:DeleteObjectVersionTagging",
	PutObjectRetention:               "s3:PutObjectRetention",
	PutObjectLegalHold:               "s3:PutObjectLegalHold",
	BypassGovernanceRetention:        "s3:BypassGovernanceRetention",
	PutObject:                        "s3:PutObject",
	DeleteObject:                     "s3:DeleteObject",
	DeleteObjectVersion:              "s3:DeleteObjectVersion",
	AbortMultipartUpload:             "s3:AbortMultipartUpload",
	ListMultipartUploadParts:         "s3:ListMultipartUploadParts",
	RestoreObject:                    "s3:RestoreObject",
	DestroyVersion:                   "poolstore:DestroyVersion",
	ListBucket:                       "s3:ListBucket",
	ListBucketVersions:               "s3:ListBucketVersions",
	ListBucketMultipartUploads:       "s3:ListBucketMultipartUploads",
	CreateBucket:                     "s3:CreateBucket",
	DeleteBucket:                     "s3:DeleteBucket",
	GetBucketLocation:                "s3:GetBucketLocation",
	GetBucketVersioning:              "s3:GetBucketVersioning",
	PutBucketVersioning:              "s3:PutBucketVersioning",
	GetBucketTagging:                 "s3:GetBucketTagging",
	PutBucketTagging:                 "s3:PutBucketTagging",
	GetBucketCORS:                    "s3:GetBucketCORS",
	PutBucketCORS:                    "s3:PutBucketCORS",
	GetLifecycleConfiguration:        "s3:GetLifecycleConfiguration",
	PutLifecycleConfiguration:        "s3:PutLifecycleConfiguration",
	GetBucketObjectLockConfiguration: "s3:GetBucketObjectLockConfiguration",
	PutBucketObjectLockConfiguration: "s3:PutBucketObjectLockConfiguration",
	GetBucketACL:                     "s3:GetBucketAcl",
	PutBucketACL:                     "s3:PutBucketAcl",
	GetBucketPolicy:                  "s3:GetBucketPolicy",
	PutBucketPolicy:                  "s3:PutBucketPolicy",
	DeleteBucketPolicy:               "s3:DeleteBucketPolicy",
	GetBucketPolicyStatus:            "s3:GetBucketPolicyStatus",
	GetBucketPublicAccessBlock:       "s3:GetBucketPublicAccessBlock",
	PutBucketPublicAccessBlock:       "s3:PutBucketPublicAccessBlock",
	GetBucketOwnershipControls:       "s3:GetBucketOwnershipControls",
	PutBucketOwnershipControls:       "s3:PutBucketOwnershipControls",
	GetEncryptionConfiguration:       "s3:GetEncryptionConfiguration",
	PutEncryptionConfiguration:       "s3:PutEncryptionConfiguration",
	GetBucketNotification:            "s3:GetBucketNotification",
	PutBucketNotification:            "s3:PutBucketNotification",
	GetReplicationConfiguration:      "s3:GetReplicationConfiguration",
	PutReplicationConfiguration:      "s3:PutReplicationConfiguration",
	ListAllMyBuckets:                 "s3:ListAllMyBuckets",
	AssumeRole:                       "sts:AssumeRole",
	GetCallerIdentity:                "sts:GetCallerIdentity",
}

// String returns the action's name in a policy.
func (a Action) String() string { return actionNames[a] }

// IsOnObject reports whether the action's resource is an object.
func (a Action) IsOnObject() bool { return a >= GetObject && a <= DestroyVersion }

// HasExistingTags reports whether s3:ExistingObjectTag has values for the action.
func (a Action) HasExistingTags() bool { return a >= GetObject && a <= PutObjectLegalHold }

func (a Action) isOnBucket() bool { return a >= ListBucket && a < ListAllMyBuckets }

type actionSet [(actionCount + 7) / 8]byte

func (s *actionSet) add(action Action) { s[action/8] |= 1 << (action % 8) }

func (s *actionSet) contains(action Action) bool { return s[action/8]&(1<<(action%8)) != 0 }

func (s *actionSet) containsAny(isSelected func(Action) bool) bool {
	for action := GetObject; action < actionCount; action++ {
		if s.contains(action) && isSelected(action) {
			return true
		}
	}
	return false
}

// actionsByName has the names in lower case.
var actionsByName = func() map[string]Action {
	actions := map[string]Action{}
	for action := GetObject; action < actionCount; action++ {
		actions[strings.ToLower(action.String())] = action
	}
	return actions
}()

// parseActions returns the actions that names match in any letter case or, if isNegated, all others.
// DestroyVersion is included only by its name, so that a policy from AWS keeps its meaning.
func parseActions(names []string, isNegated bool) (actions actionSet, err error) {
	for _, name := range names {
		if action, isExact := actionsByName[strings.ToLower(name)]; isExact {
			actions.add(action)
			continue
		}
		wildcard, isMatched := compileWildcards(strings.ToLower(name)), false
		for lowerName, action := range actionsByName {
			if action != DestroyVersion && wildcard.matches(lowerName) {
				actions.add(action)
				isMatched = true
			}
		}
		if !isMatched {
			return actions, fmt.Errorf("action %.100q is unknown or not implemented", name)
		}
	}
	if !isNegated {
		return actions, nil
	}
	var others actionSet
	for action := GetObject; action < actionCount; action++ {
		if action != DestroyVersion && !actions.contains(action) {
			others.add(action)
		}
	}
	return others, nil
}
