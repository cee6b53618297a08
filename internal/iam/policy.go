package iam

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Policy is a parsed policy. In JSON it is a string with its text.
type Policy struct {
	text       string
	statements list
	isPublic   bool
}

type statement struct {
	name             string
	isDeny, isPublic bool
	principals       principalSet
	actions          actionSet
	resources        list // of patterns
	negatesResources bool
	conditions       list
}

// GetText returns the policy as it was given to Parse, or "" for a nil Policy.
func (p *Policy) GetText() string {
	if p == nil {
		return ""
	}
	return p.text
}

// MarshalJSON implements json.Marshaler.
func (p *Policy) MarshalJSON() ([]byte, error) { return json.Marshal(p.text) }

// UnmarshalJSON implements json.Unmarshaler.
func (p *Policy) UnmarshalJSON(data []byte) error {
	var text string
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	parsed, err := Parse(text)
	if err == nil {
		*p = *parsed
	}
	return err
}

// IsEquivalent reports whether both policies are nil, or have the same statements in any layout.
func (p *Policy) IsEquivalent(other *Policy) bool {
	return p == other || p != nil && other != nil && p.statements == other.statements
}

// IsPublic reports whether a statement allows something to everyone, without a condition that fixes the principals or networks.
func (p *Policy) IsPublic() bool { return p != nil && p.isPublic }

// ListPrincipals returns the keys and roles that the statements name.
func (p *Policy) ListPrincipals() (names []PrincipalName) {
	for s := range p.listStatements() {
		for s.principals.names != "" {
			names = append(names, unpackPrincipalName(s.principals.names.removeFirst()))
		}
	}
	return names
}

// NamesPrincipal reports whether a statement names the key, or the role or one of its sessions. p may be nil.
func (p *Policy) NamesPrincipal(principal PrincipalName) bool {
	return p != nil && strings.Contains(string(p.statements), principal.KeyID+principal.RoleName) &&
		slices.ContainsFunc(p.ListPrincipals(), func(name PrincipalName) bool {
			return name.KeyID == principal.KeyID && name.RoleName == principal.RoleName
		})
}

// CheckForIdentity returns an error unless p can be the policy of a key, a role or a session.
func (p *Policy) CheckForIdentity() error {
	return p.checkStatements(func(s *statement) error {
		if s.principals.isPresent {
			return errors.New("only a bucket's policy has a Principal or NotPrincipal")
		}
		return nil
	})
}

// CheckForBucket returns an error unless p can be the policy of the named bucket.
func (p *Policy) CheckForBucket(name string) error {
	return p.checkStatements(func(s *statement) error {
		if !s.principals.isPresent {
			return errors.New("a bucket's policy needs a Principal or NotPrincipal")
		}
		if !s.actions.containsAny(func(action Action) bool { return action < ListAllMyBuckets }) {
			return errors.New("no action applies to a bucket or an object")
		}
		if s.resources.containsPattern(func(resource pattern) bool { return !resource.mayMatchBucket(name) }) {
			return fmt.Errorf("a resource is outside this bucket; use %s%s or %[1]s%[2]s/KEY", S3ARNPrefix, name)
		}
		return nil
	})
}

func (p *Policy) checkStatements(check func(*statement) error) error {
	for s := range p.listStatements() {
		if err := check(&s); err != nil {
			return fmt.Errorf("%w: statement %s: %w", ErrMalformed, s.name, err)
		}
	}
	return nil
}

// mayMatchBucket is false if p matches neither the bucket nor any of its objects.
func (p pattern) mayMatchBucket(name string) bool {
	prefix, isLiteral := p.getLiteralPrefix()
	arn := S3ARNPrefix + name
	return prefix == arn || strings.HasPrefix(prefix, arn+"/") || !isLiteral && strings.HasPrefix(arn, prefix)
}

// TreatsBucketsAlike reports whether each statement covers the same objects in the buckets first and second. p may be nil.
// It returns false if a wildcard or a variable inside a bucket's name leaves that open.
func (p *Policy) TreatsBucketsAlike(first, second string) bool {
	if p == nil || first == second {
		return true
	}
	for s := range p.listStatements() {
		firstRests, isFirstKnown := listPatternRests(s.resources, first)
		secondRests, isSecondKnown := listPatternRests(s.resources, second)
		if !isFirstKnown || !isSecondKnown || !slices.Equal(firstRests, secondRests) {
			return false
		}
	}
	return true
}

// listPatternRests returns, in order, what each of resources requires after the name of bucket.
func listPatternRests(resources list, bucket string) (rests []string, isKnown bool) {
	for resources != "" {
		resource := pattern(resources.removeFirst())
		if !resource.mayMatchBucket(bucket) {
			continue
		}
		prefix, _ := resource.getLiteralPrefix()
		rest, isAfterName := strings.CutPrefix(string(resource), S3ARNPrefix+bucket)
		if !isAfterName {
			if rest = string(resource[len(prefix):]); rest != anyTextMarker && !strings.HasPrefix(rest, anyTextMarker+"/") {
				return nil, false
			}
		}
		rests = append(rests, rest)
	}
	slices.Sort(rests)
	return slices.Compact(rests), true
}

// checkEffective rejects a statement that looks like a protection and can never apply.
func (s *statement) checkEffective() error {
	if !s.isDeny && s.actions.contains(DestroyVersion) {
		return fmt.Errorf("%s can only be denied", DestroyVersion)
	}
	if s.hasCondition(func(c condition) bool { return c.key == KeyExistingTag }) && !s.actions.containsAny(Action.HasExistingTags) {
		return errors.New("s3:ExistingObjectTag applies to none of its actions; as on AWS, a PUT or DELETE of an object does not have it")
	}
	if !s.isDeny || s.negatesResources {
		return nil
	}
	for rest := s.resources; rest != ""; {
		prefix, isLiteral := pattern(rest.removeFirst()).getLiteralPrefix()
		isObject := strings.Contains(prefix, "/")
		if !strings.HasPrefix(prefix, S3ARNPrefix) || !isLiteral && !isObject ||
			isObject && s.actions.containsAny(Action.IsOnObject) || !isObject && s.actions.containsAny(Action.isOnBucket) {
			return nil
		}
	}
	return fmt.Errorf("no action applies to any of its resources; a bucket is %sBUCKET, and its objects are %[1]sBUCKET/*", S3ARNPrefix)
}
