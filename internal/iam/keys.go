package iam

import (
	"fmt"
	"strings"
)

// Key is a condition key. Its number is not stored.
type Key uint8

// The condition keys. Those up to KeySubject describe the Principal, and a Context has the others.
const (
	KeyUserName Key = iota + 1
	KeyUserID
	KeyPrincipalARN
	KeyPrincipalAccount
	KeyPrincipalType
	KeyPrincipalIsService
	KeyViaService
	KeyResourceAccount
	KeyS3ResourceAccount
	KeySubject

	KeySourceIP
	KeySecureTransport
	KeyTLSVersion
	KeyCurrentTime
	KeyEpochTime
	KeyTokenIssueTime
	KeyReferer
	KeyUserAgent
	KeyRequestedRegion
	KeyAuthType
	KeySignatureVersion
	KeySignatureAge
	KeyPrefix
	KeyDelimiter
	KeyMaxKeys
	KeyVersionID
	KeyCopySource
	KeyObjectCreationOperation
	KeyLockMode
	KeyRetainUntilDate
	KeyRemainingRetentionDays
	KeyLegalHold
	KeyRequestTagKeys
	// KeyRequestTag and KeyExistingTag have a tag's key as their argument.
	KeyRequestTag
	KeyExistingTag
	// KeyHeader stands for each of headerKeys, and has the header's canonical name as its argument.
	KeyHeader
	keyCount
)

type valueType uint8

const (
	typeString valueType = iota
	typeNumber
	typeDate
	typeBoolean
	typeAddress
)

var typeNames = [...]string{"a string", "a number", "a date", "a Boolean", "an IP address"}

var keyDefinitions = [keyCount]struct {
	name      string
	valueType valueType
}{
	KeyUserName:                {"aws:username", typeString},
	KeyUserID:                  {"aws:userid", typeString},
	KeyPrincipalARN:            {"aws:PrincipalArn", typeString},
	KeyPrincipalAccount:        {"aws:PrincipalAccount", typeString},
	KeyPrincipalType:           {"aws:PrincipalType", typeString},
	KeyPrincipalIsService:      {"aws:PrincipalIsAWSService", typeBoolean},
	KeyViaService:              {"aws:ViaAWSService", typeBoolean},
	KeyResourceAccount:         {"aws:ResourceAccount", typeString},
	KeyS3ResourceAccount:       {"s3:ResourceAccount", typeString},
	KeySubject:                 {"jwt:sub", typeString},
	KeySourceIP:                {"aws:SourceIp", typeAddress},
	KeySecureTransport:         {"aws:SecureTransport", typeBoolean},
	KeyTLSVersion:              {"s3:TlsVersion", typeNumber},
	KeyCurrentTime:             {"aws:CurrentTime", typeDate},
	KeyEpochTime:               {"aws:EpochTime", typeNumber},
	KeyTokenIssueTime:          {"aws:TokenIssueTime", typeDate},
	KeyReferer:                 {"aws:Referer", typeString},
	KeyUserAgent:               {"aws:UserAgent", typeString},
	KeyRequestedRegion:         {"aws:RequestedRegion", typeString},
	KeyAuthType:                {"s3:authType", typeString},
	KeySignatureVersion:        {"s3:signatureversion", typeString},
	KeySignatureAge:            {"s3:signatureAge", typeNumber},
	KeyPrefix:                  {"s3:prefix", typeString},
	KeyDelimiter:               {"s3:delimiter", typeString},
	KeyMaxKeys:                 {"s3:max-keys", typeNumber},
	KeyVersionID:               {"s3:VersionId", typeString},
	KeyCopySource:              {"s3:x-amz-copy-source", typeString},
	KeyObjectCreationOperation: {"s3:ObjectCreationOperation", typeBoolean},
	KeyLockMode:                {"s3:object-lock-mode", typeString},
	KeyRetainUntilDate:         {"s3:object-lock-retain-until-date", typeDate},
	KeyRemainingRetentionDays:  {"s3:object-lock-remaining-retention-days", typeNumber},
	KeyLegalHold:               {"s3:object-lock-legal-hold", typeString},
	KeyRequestTagKeys:          {"s3:RequestObjectTagKeys", typeString},
	KeyRequestTag:              {"s3:RequestObjectTag/", typeString},
	KeyExistingTag:             {"s3:ExistingObjectTag/", typeString},
}

// headerKeys has the canonical name of each header that is the condition key "s3:" + name.
var headerKeys = []string{
	"If-Match", "If-None-Match", "X-Amz-Acl", "X-Amz-Content-Sha256", "X-Amz-Grant-Full-Control", "X-Amz-Grant-Read",
	"X-Amz-Grant-Read-Acp", "X-Amz-Grant-Write", "X-Amz-Grant-Write-Acp", "X-Amz-Metadata-Directive", "X-Amz-Object-Ownership",
	"X-Amz-Server-Side-Encryption", "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id", "X-Amz-Server-Side-Encryption-Customer-Algorithm",
	"X-Amz-Storage-Class", "X-Amz-Website-Redirect-Location",
}

// keysByName has the names in lower case.
var keysByName = func() map[string]Key {
	keys := map[string]Key{}
	for key := KeyUserName; key < KeyHeader; key++ {
		keys[strings.ToLower(key.String())] = key
	}
	return keys
}()

// String returns the key's name in a policy, without its argument.
func (k Key) String() string { return keyDefinitions[k].name }

// parseKey ignores letter case, and leaves that of a tag's key to the Context.
func parseKey(name string) (key Key, argument string, err error) {
	base, argument, hasArgument := strings.Cut(name, "/")
	if hasArgument {
		base += "/"
	}
	if key = keysByName[strings.ToLower(base)]; key != 0 && hasArgument == (argument != "") {
		return key, argument, nil
	}
	for _, header := range headerKeys {
		if strings.EqualFold(name, "s3:"+header) {
			return KeyHeader, header, nil
		}
	}
	return 0, "", fmt.Errorf("condition key %.100q is unknown or not implemented", name)
}

// Value is what a request has for a condition key. The zero value is an absent key.
type Value struct {
	// Text is the value of a key with one: a decimal number, an RFC 3339 time, true or false, an IP address or any string.
	Text string
	// Texts has the values of KeyRequestTagKeys, or those of the tags that a key names.
	Texts []string
	// IsPresent is false for an absent key. KeyPrefix and KeyDelimiter then still compare as the
	// empty string if IsImplied is set, because a listing without the parameter equals one with an empty parameter.
	IsPresent, IsImplied bool
	// IsUnknown means that the caller has not read the value yet.
	IsUnknown bool
}

// NewValue returns text as a Value, which is absent if text is empty.
func NewValue(text string) Value { return Value{Text: text, IsPresent: text != ""} }

// Context has a request's values of the condition keys after KeySubject. It is asked only for those that a policy names.
type Context interface {
	GetConditionValue(key Key, argument string) Value
}
