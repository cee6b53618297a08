// Package iam parses and evaluates policies in the language of AWS IAM. It performs no I/O.
//
// Parse rejects every element, action, operator, principal and condition key that is not implemented, so
// a stored policy has no part that is ignored. A Policy is immutable, and holds no function values.
//
// Some conditions depend on data that a gateway has not read when a request arrives, such as a version's tags. Evaluate
// therefore has three-valued logic: a statement applies, does not apply, or is undetermined until the data is known.
package iam

// AccountID is the one account of a cluster.
const AccountID = "000000000000"

// The beginnings of ARNs.
const (
	UserARNPrefix    = iamARNPrefix + "user/"
	RoleARNPrefix    = iamARNPrefix + "role/"
	SessionARNPrefix = "arn:aws:sts::" + AccountID + ":assumed-role/"
	S3ARNPrefix      = "arn:aws:s3:::"

	iamARNPrefix = "arn:aws:iam::" + AccountID + ":"
	rootARN      = iamARNPrefix + "root"
)
