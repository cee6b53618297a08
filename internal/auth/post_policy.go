package auth

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ErrMalformedPolicy is wrapped by errors in the syntax of a POST policy.
var ErrMalformedPolicy = errors.New("invalid POST policy")

// SizeRange is the inclusive range of file sizes that a POST policy allows.
type SizeRange struct{ Min, Max int64 }

type postPolicy struct {
	expiration time.Time
	conditions []fieldCondition
	sizes      SizeRange
}

type fieldCondition struct {
	field    string // in canonical header form
	value    string
	isPrefix bool
}

// AuthenticateForm verifies the signed policy of a browser upload against the form's fields,
// which must include the field Bucket. The caller must enforce the returned size range.
func (v *Verifier) AuthenticateForm(fields http.Header) (Identity, SizeRange, error) {
	identity, err := v.verifyFormSignature(fields)
	if err != nil {
		return Identity{}, SizeRange{}, err
	}
	policy, err := parsePostPolicy(fields.Get("Policy"))
	if err != nil {
		return Identity{}, SizeRange{}, fmt.Errorf("%w: %w", ErrMalformedPolicy, err)
	}
	if v.config.Now().After(policy.expiration) {
		return Identity{}, SizeRange{}, ErrExpired
	}
	if err := policy.checkFields(fields); err != nil {
		return Identity{}, SizeRange{}, err
	}
	return identity, policy.sizes, nil
}

func (v *Verifier) verifyFormSignature(fields http.Header) (Identity, error) {
	policy := fields.Get("Policy")
	switch {
	case policy == "":
		return Identity{}, ErrMissingCredentials
	case strings.Contains(policy, "\n"):
		// Every other string to sign has a newline, so no request's signature is valid for a policy.
		return Identity{}, fmt.Errorf("%w: its base64 encoding must be one line", ErrMalformedPolicy)
	case fields.Get("Signature") != "":
		return v.verifySignatureV2(fields.Get("AWSAccessKeyId"), findSessionToken(fields, nil), fields.Get("Signature"), policy)
	case fields.Get("X-Amz-Signature") == "" || fields.Get("X-Amz-Algorithm") != algorithmV4:
		return Identity{}, fmt.Errorf("%w: the form needs the fields x-amz-signature and x-amz-algorithm=%s", ErrInvalidArgument, algorithmV4)
	}
	claim := claimV4{credential: fields.Get("X-Amz-Credential"), scopeSuffix: scopeSuffix, timestamp: fields.Get("X-Amz-Date")}
	identity, err := v.resolveCredential(&claim, findSessionToken(fields, nil), ErrInvalidArgument)
	if err != nil {
		return Identity{}, err
	}
	signature := identity.signingKey.sign(func(buffer []byte) []byte { return append(buffer, policy...) })
	if !signature.equals(fields.Get("X-Amz-Signature")) {
		return Identity{}, ErrSignatureMismatch
	}
	return identity, nil
}

func parsePostPolicy(encoded string) (*postPolicy, error) {
	content, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, err
	}
	// A map keeps member names case-sensitive, unlike a struct.
	var document map[string]any
	if err := json.Unmarshal(content, &document); err != nil {
		return nil, err
	}
	policy := &postPolicy{sizes: SizeRange{Max: math.MaxInt64}}
	expiration, _ := document["expiration"].(string)
	if policy.expiration, err = time.Parse(time.RFC3339, expiration); err != nil {
		return nil, fmt.Errorf("expiration %q is not an ISO 8601 time", expiration)
	}
	conditions, _ := document["conditions"].([]any)
	if len(conditions) == 0 {
		return nil, errors.New("conditions must be a nonempty array")
	}
	for _, condition := range conditions {
		if !policy.addCondition(condition) {
			return nil, fmt.Errorf("condition %v is invalid", condition)
		}
	}
	return policy, nil
}

// addCondition accepts {"field": "value"}, ["eq" or "starts-with", "$field", "value"]
// and ["content-length-range", min, max].
func (p *postPolicy) addCondition(condition any) (valid bool) {
	if members, isObject := condition.(map[string]any); isObject {
		for field, value := range members {
			p.conditions = append(p.conditions, fieldCondition{field: http.CanonicalHeaderKey(field), value: formatScalar(value)})
		}
		return len(members) > 0
	}
	terms, _ := condition.([]any)
	if len(terms) != 3 {
		return false
	}
	first, second := formatScalar(terms[1]), formatScalar(terms[2])
	switch operator := strings.ToLower(formatScalar(terms[0])); operator {
	case "eq", "starts-with":
		field, found := strings.CutPrefix(first, "$")
		p.conditions = append(p.conditions, fieldCondition{http.CanonicalHeaderKey(field), second, operator == "starts-with"})
		return found
	case "content-length-range":
		minSize, minErr := strconv.ParseUint(first, 10, 63)
		maxSize, maxErr := strconv.ParseUint(second, 10, 63)
		p.sizes = SizeRange{max(p.sizes.Min, int64(minSize)), min(p.sizes.Max, int64(maxSize))}
		return minErr == nil && maxErr == nil
	}
	return false
}

func formatScalar(value any) string {
	if number, isNumber := value.(float64); isNumber {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return fmt.Sprint(value)
}

func (c *fieldCondition) allowsValue(value string) bool {
	switch {
	case !c.isPrefix:
		return value == c.value
	case c.field != "Content-Type":
		return strings.HasPrefix(value, c.value)
	}
	// A browser uses the last type of a list, so each must match.
	return !slices.ContainsFunc(strings.Split(value, ","), func(element string) bool {
		return !strings.HasPrefix(strings.TrimSpace(element), c.value)
	})
}

// checkFields requires that every condition holds and that every field has a condition.
func (p *postPolicy) checkFields(fields http.Header) error {
	allowed := map[string]bool{"Policy": true, "Signature": true, "Awsaccesskeyid": true, "X-Amz-Signature": true}
	for _, condition := range p.conditions {
		if !condition.allowsValue(fields.Get(condition.field)) {
			return fmt.Errorf("%w: field %s does not satisfy the policy's condition %q", ErrAccessDenied, condition.field, condition.value)
		}
		allowed[condition.field] = true
	}
	for field := range fields {
		if !allowed[field] && !strings.HasPrefix(field, "X-Ignore-") && !strings.HasPrefix(field, "X-Amz-Checksum-") {
			return fmt.Errorf("%w: the policy has no condition for field %s", ErrAccessDenied, field)
		}
	}
	return nil
}
