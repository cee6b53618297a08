package iam

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	// maxCompactBytes is the limit of AWS for a bucket's policy, which does not count white space either.
	maxCompactBytes = 20 << 10
	// MaxTextBytes limits a policy with its white space.
	MaxTextBytes = 64 << 10

	byteOrderMark = "\ufeff"
)

// ErrMalformed is wrapped by every error of this package.
var ErrMalformed = errors.New("invalid policy")

// Parse parses a policy of any kind. The caller must also call CheckForBucket or CheckForIdentity.
func Parse(text string) (*Policy, error) {
	policy, err := parsePolicy(strings.TrimPrefix(text, byteOrderMark))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return policy, nil
}

// ParseCompactly is Parse for a policy whose text is kept without white space.
func ParseCompactly(text string) (*Policy, error) {
	document, err := compactDocument(strings.TrimPrefix(text, byteOrderMark))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return Parse(string(document))
}

func parsePolicy(text string) (*Policy, error) {
	document, err := compactDocument(text)
	if err != nil {
		return nil, err
	}
	members, err := decodeObject(document, "Version", "Id", "Statement")
	if err != nil {
		return nil, err
	}
	version, versionErr := decodeString(members, "Version")
	_, idErr := decodeString(members, "Id")
	if err := cmp.Or(versionErr, idErr); err != nil {
		return nil, err
	}
	if !slices.Contains([]string{"", "2008-10-17", "2012-10-17"}, version) {
		return nil, fmt.Errorf("element Version must be 2012-10-17 or 2008-10-17, not %.100q", version)
	}
	policy, statements := &Policy{text: text}, []string{}
	for index, element := range splitArray(members["Statement"]) {
		s := statement{name: strconv.Itoa(index + 1)}
		if err := s.parse(element, version == "2012-10-17"); err != nil {
			return nil, fmt.Errorf("statement %s: %w", s.name, err)
		}
		statements, policy.isPublic = append(statements, s.pack()), policy.isPublic || s.isPublic
	}
	if policy.statements = newList(statements...); len(statements) == 0 {
		return nil, errors.New("element Statement is missing or empty")
	}
	return policy, nil
}

// compactDocument returns text as valid JSON without white space, which the other functions of this file rely on.
func compactDocument(text string) ([]byte, error) {
	if len(text) > MaxTextBytes {
		return nil, fmt.Errorf("it has over %d bytes", MaxTextBytes)
	}
	if !utf8.ValidString(text) {
		return nil, errors.New("it is not UTF-8")
	}
	if syntaxErr, isInvalid := errors.AsType[*json.SyntaxError](json.Unmarshal([]byte(text), new(json.RawMessage))); isInvalid {
		return nil, fmt.Errorf("it is not JSON: line %d: %w", 1+strings.Count(text[:syntaxErr.Offset], "\n"), syntaxErr)
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, []byte(text)); err != nil || compact.Len() > maxCompactBytes {
		return nil, cmp.Or(err, fmt.Errorf("it has %d bytes without white space; the limit is %d", compact.Len(), maxCompactBytes))
	}
	return compact.Bytes(), nil
}

// decodeObject rejects a repeated name, of which encoding/json would keep the last, and any but allowedNames if those are given.
func decodeObject(data json.RawMessage, allowedNames ...string) (map[string]json.RawMessage, error) {
	decoder, members := json.NewDecoder(bytes.NewReader(data)), map[string]json.RawMessage{}
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil, fmt.Errorf("expected a JSON object, not %.100s", data)
	}
	for decoder.More() {
		token, err := decoder.Token()
		name, _ := token.(string)
		var value json.RawMessage
		switch err := cmp.Or(err, decoder.Decode(&value)); {
		case err != nil:
			return nil, err
		case members[name] != nil:
			return nil, fmt.Errorf("element %.100q occurs twice", name)
		case len(allowedNames) > 0 && !slices.Contains(allowedNames, name):
			return nil, fmt.Errorf("element %.100q is unknown or not implemented; expected %s", name, strings.Join(allowedNames, ", "))
		}
		members[name] = value
	}
	return members, nil
}

// decodeString returns "" for an absent member.
func decodeString(members map[string]json.RawMessage, name string) (text string, err error) {
	if members[name] != nil && json.Unmarshal(members[name], &text) != nil {
		return "", fmt.Errorf("element %s must be a string, not %.100s", name, members[name])
	}
	return text, nil
}

// splitArray returns the elements of an array, or any other value as one element.
func splitArray(data json.RawMessage) (elements []json.RawMessage) {
	if len(data) > 0 && json.Unmarshal(data, &elements) != nil {
		return []json.RawMessage{data}
	}
	return elements
}

// decodeScalars returns a string, number or Boolean, or a non-empty array of them, as texts.
func decodeScalars(name string, data json.RawMessage) (texts []string, err error) {
	for _, element := range splitArray(data) {
		text := string(element)
		if strings.IndexByte("{[n", text[0]) >= 0 || text[0] == '"' && json.Unmarshal(element, &text) != nil {
			return nil, fmt.Errorf("element %s must have strings, not %.100s", name, element)
		}
		texts = append(texts, text)
	}
	if len(texts) == 0 {
		return nil, fmt.Errorf("element %s is missing or empty", name)
	}
	return texts, nil
}

// selectNegatable returns the member name or its negation, which exclude each other.
func selectNegatable(members map[string]json.RawMessage, name string) (data json.RawMessage, isNegated bool, err error) {
	negated := members["Not"+name]
	if negated == nil {
		return members[name], false, nil
	}
	if members[name] != nil {
		return nil, false, fmt.Errorf("elements %s and Not%[1]s exclude each other", name)
	}
	return negated, true, nil
}

func decodeNegatable(members map[string]json.RawMessage, name string) (texts []string, isNegated bool, err error) {
	data, isNegated, err := selectNegatable(members, name)
	if err == nil {
		texts, err = decodeScalars(name, data)
	}
	return texts, isNegated, err
}

func (s *statement) parse(data json.RawMessage, hasVariables bool) error {
	members, err := decodeObject(data, "Sid", "Effect", "Principal", "NotPrincipal", "Action", "NotAction", "Resource", "NotResource", "Condition")
	if err != nil {
		return err
	}
	sid, sidErr := decodeString(members, "Sid")
	if sid != "" {
		s.name = fmt.Sprintf("%.100q", sid)
	}
	effect, effectErr := decodeString(members, "Effect")
	if s.isDeny = effect == "Deny"; !s.isDeny && effect != "Allow" {
		return cmp.Or(effectErr, fmt.Errorf("element Effect must be Allow or Deny, not %.100q", effect))
	}
	actions, negatesActions, actionsErr := decodeNegatable(members, "Action")
	if actionsErr == nil {
		s.actions, actionsErr = parseActions(actions, negatesActions)
	}
	if err := cmp.Or(sidErr, actionsErr, s.parsePrincipals(members), s.parseResources(members, hasVariables),
		s.parseConditions(members["Condition"], hasVariables)); err != nil {
		return err
	}
	s.isPublic = !s.isDeny && s.principals.hasEveryone && !s.hasCondition(func(c condition) bool { return c.excludesPublic() })
	return s.checkEffective()
}

func (s *statement) parseResources(members map[string]json.RawMessage, hasVariables bool) error {
	arns, isNegated, err := decodeNegatable(members, "Resource")
	s.negatesResources = isNegated
	var patterns []string
	for _, arn := range arns {
		// A role's ARN may have a wildcard for the account.
		arn = strings.Replace(arn, "arn:aws:iam::*:", iamARNPrefix, 1)
		if arn != "*" && (!strings.HasPrefix(arn, S3ARNPrefix) || arn == S3ARNPrefix) && !strings.HasPrefix(arn, RoleARNPrefix) {
			return fmt.Errorf("resource %.100q must be *, %sBUCKET, %[2]sBUCKET/KEY or %sROLE", arn, S3ARNPrefix, RoleARNPrefix)
		}
		compiled, err := patternSyntax{hasWildcards: true, hasVariables: hasVariables}.compilePattern(arn)
		if err != nil {
			return err
		}
		patterns = append(patterns, string(compiled))
	}
	s.resources = newList(patterns...)
	return err
}

func (s *statement) parseConditions(data json.RawMessage, hasVariables bool) error {
	if data == nil {
		return nil
	}
	var conditions []string
	operators, err := decodeObject(data)
	for _, operatorName := range slices.Sorted(maps.Keys(operators)) {
		keys, err := decodeObject(operators[operatorName])
		if len(keys) == 0 {
			return cmp.Or(err, fmt.Errorf("condition operator %.100q has no key", operatorName))
		}
		for _, keyName := range slices.Sorted(maps.Keys(keys)) {
			values, valuesErr := decodeScalars(keyName, keys[keyName])
			parsed, err := parseCondition(operatorName, keyName, values, hasVariables)
			if err := cmp.Or(err, valuesErr); err != nil {
				return err
			}
			conditions = append(conditions, parsed.pack())
		}
	}
	s.conditions = newList(conditions...)
	return err
}

func (s *statement) parsePrincipals(members map[string]json.RawMessage) error {
	data, isNegated, err := selectNegatable(members, "Principal")
	if data == nil {
		return err
	}
	if isNegated && !s.isDeny {
		return errors.New("element NotPrincipal needs the Effect Deny")
	}
	s.principals = principalSet{isPresent: true, isNegated: isNegated, hasEveryone: string(data) == `"*"`}
	if s.principals.hasEveryone {
		return nil
	}
	types, err := decodeObject(data, "AWS")
	if err != nil {
		return fmt.Errorf(`a principal must be "*" or {"AWS": ARNS}: %w`, err)
	}
	arns, err := decodeScalars("AWS", types["AWS"])
	for _, arn := range arns {
		if !s.principals.addARN(arn) {
			return fmt.Errorf("principal %.100q must be *, %sKEY_ID, %sROLE, %sROLE/SESSION or %s, without wildcards",
				arn, UserARNPrefix, RoleARNPrefix, SessionARNPrefix, rootARN)
		}
	}
	return err
}

func (s *principalSet) addARN(arn string) (isValid bool) {
	var name PrincipalName
	if arn == "*" || arn == rootARN || arn == AccountID {
		s.hasEveryone, s.hasAccount = s.hasEveryone || arn == "*", s.hasAccount || arn != "*"
		return true
	} else if id, isKey := strings.CutPrefix(arn, UserARNPrefix); isKey {
		name.KeyID = id
	} else if role, isRole := strings.CutPrefix(arn, RoleARNPrefix); isRole {
		name.RoleName = role
	} else if session, isSession := strings.CutPrefix(arn, SessionARNPrefix); isSession {
		if name.RoleName, name.SessionName, _ = strings.Cut(session, "/"); name.SessionName == "" {
			return false
		}
	}
	s.names += newList(name.pack())
	return name.KeyID+name.RoleName != "" && !strings.ContainsAny(arn, "*?")
}
