package iam

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ordering is a set of the results of a comparison.
type ordering uint8

const (
	orderLess ordering = 1 << iota
	orderEqual
	orderGreater
)

type operator struct {
	valueType                            valueType
	accepted                             ordering // of a number or a date
	isNegated, hasWildcards, ignoresCase bool
	isNullCheck                          bool
}

var operatorsByName = func() map[string]operator {
	operators := map[string]operator{
		"StringEquals":              {},
		"StringNotEquals":           {isNegated: true},
		"StringEqualsIgnoreCase":    {ignoresCase: true},
		"StringNotEqualsIgnoreCase": {ignoresCase: true, isNegated: true},
		"StringLike":                {hasWildcards: true},
		"StringNotLike":             {hasWildcards: true, isNegated: true},
		"ArnEquals":                 {hasWildcards: true},
		"ArnLike":                   {hasWildcards: true},
		"ArnNotEquals":              {hasWildcards: true, isNegated: true},
		"ArnNotLike":                {hasWildcards: true, isNegated: true},
		"Bool":                      {valueType: typeBoolean, ignoresCase: true},
		"Null":                      {valueType: typeBoolean, ignoresCase: true, isNullCheck: true},
		"IpAddress":                 {valueType: typeAddress},
		"NotIpAddress":              {valueType: typeAddress, isNegated: true},
	}
	for prefix, compared := range map[string]valueType{"Numeric": typeNumber, "Date": typeDate} {
		for suffix, accepted := range map[string]ordering{
			"Equals": orderEqual, "NotEquals": orderEqual, "LessThan": orderLess, "LessThanEquals": orderLess | orderEqual,
			"GreaterThan": orderGreater, "GreaterThanEquals": orderGreater | orderEqual,
		} {
			operators[prefix+suffix] = operator{valueType: compared, accepted: accepted, isNegated: suffix == "NotEquals"}
		}
	}
	return operators
}()

// condition tests one key.
type condition struct {
	operator
	isOptional, isForAll, isForAny bool // IfExists, ForAllValues and ForAnyValue
	key                            Key
	argument                       string
	// values are patterns, networks or numbers, by the operator's type. A date is in Unix milliseconds.
	values list
}

func parseCondition(operatorName, keyName string, values []string, hasVariables bool) (c condition, err error) {
	name, isKnown := operatorName, false
	if name, c.isForAll = strings.CutPrefix(name, "ForAllValues:"); !c.isForAll {
		name, c.isForAny = strings.CutPrefix(name, "ForAnyValue:")
	}
	name, c.isOptional = strings.CutSuffix(name, "IfExists")
	if c.operator, isKnown = operatorsByName[name]; !isKnown || c.isNullCheck && name != operatorName {
		return c, fmt.Errorf("condition operator %.100q is unknown or not implemented", operatorName)
	}
	if c.key, c.argument, err = parseKey(keyName); err != nil {
		return c, err
	}
	if keyType := keyDefinitions[c.key].valueType; !c.acceptsType(keyType) {
		return c, fmt.Errorf("operator %s does not apply to %s, which is %s", operatorName, keyName, typeNames[keyType])
	}
	packed := make([]string, len(values))
	for index, text := range values {
		if packed[index], err = c.parseValue(text, hasVariables); err != nil {
			return c, fmt.Errorf("%s %s: %w", operatorName, keyName, err)
		}
	}
	c.values = newList(packed...)
	return c, nil
}

func (c *condition) acceptsType(keyType valueType) bool {
	isTag := c.key == KeyRequestTag || c.key == KeyExistingTag
	return c.valueType == keyType || c.isNullCheck || isTag && c.valueType != typeAddress ||
		c.valueType == typeString && (keyType == typeNumber || keyType == typeBoolean) || c.valueType == typeDate && c.key == KeyEpochTime
}

// parseValue returns an item of c.values.
func (c *condition) parseValue(text string, hasVariables bool) (packed string, _ error) {
	isValid := true
	switch c.valueType {
	case typeString:
		compiled, err := patternSyntax{c.hasWildcards, hasVariables}.compilePattern(text)
		return string(compiled), err
	case typeBoolean:
		packed, isValid = text, strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
	case typeAddress:
		network, err := ParseNetwork(text)
		packed, isValid = packNetwork(network), err == nil
	case typeNumber, typeDate:
		number, ok := parseNumber(c.valueType, text)
		packed, isValid = packNumber(number), ok
	}
	if !isValid {
		return "", fmt.Errorf("%.100q is not %s", text, typeNames[c.valueType])
	}
	return packed, nil
}

// ParseNetwork parses a CIDR block or one address. An IPv4-mapped one becomes IPv4.
func ParseNetwork(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return address.Unmap().Prefix(address.Unmap().BitLen())
	}
	network, err := netip.ParsePrefix(text)
	const mappedBits = 96
	if network.Addr().Is4In6() && network.Bits() >= mappedBits {
		network = netip.PrefixFrom(network.Addr().Unmap(), network.Bits()-mappedBits)
	}
	return network.Masked(), err
}

// dateLayouts are those of the W3C profile of ISO 8601, except a bare year, which is taken as Unix seconds.
var dateLayouts = []string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly, "2006-01"}

func parseNumber(expected valueType, text string) (float64, bool) {
	if expected == typeDate {
		for _, layout := range dateLayouts {
			if date, err := time.Parse(layout, text); err == nil {
				return float64(date.UnixMilli()), true
			}
		}
		seconds, err := strconv.ParseInt(text, 10, 64)
		return float64(seconds) * 1000, err == nil
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil && !math.IsNaN(number) && !math.IsInf(number, 0)
}

// holds needs a known value. isDeny is the effect of the condition's statement.
func (c *condition) holds(value *Value, principal *Principal, isDeny bool) bool {
	switch {
	case c.isNullCheck:
		return c.matchesText(strconv.FormatBool(!value.IsPresent), principal)
	case !value.IsPresent && (c.isOptional || c.isForAll):
		return true
	case !value.IsPresent && !value.IsImplied:
		return c.isNegated && !c.isForAny
	case value.Texts == nil:
		return c.matchesText(value.Text, principal) != c.isNegated
	}
	matchCount := 0
	for _, text := range value.Texts {
		if c.matchesText(text, principal) != c.isNegated {
			matchCount++
		}
	}
	// Without a set operator, a negated operator is the negation of "any value matches". Of tags whose
	// keys differ only in letter case, none may lift a Deny or earn an Allow for another.
	needsAll := c.isForAll || c.isNegated && !c.isForAny
	if c.key == KeyRequestTag || c.key == KeyExistingTag {
		needsAll = !isDeny
	}
	if needsAll {
		return matchCount == len(value.Texts)
	}
	return matchCount > 0
}

// matchesText reports whether text matches any of the policy's values. It ignores isNegated.
func (c *condition) matchesText(text string, principal *Principal) bool {
	switch {
	case c.valueType == typeAddress:
		address, _ := netip.ParseAddr(text) // no network contains the zero address
		return c.values.containsAny(func(network string) bool { return unpackNetwork(network).Contains(address) })
	case c.accepted != 0:
		number, ok := parseNumber(c.valueType, text)
		return ok && c.values.containsAny(func(bound string) bool { return c.accepted&(1<<(cmp.Compare(number, unpackNumber(bound))+1)) != 0 })
	case c.ignoresCase:
		return c.values.containsPattern(func(candidate pattern) bool {
			expanded, ok := candidate.expandVariables(principal)
			return ok && strings.EqualFold(string(expanded), text)
		})
	}
	return matchesAnyPattern(c.values, principal, text)
}

// isPublicNetwork reports whether network is wider than /8 in IPv4 or /32 in IPv6, and not within fc00::/7.
func isPublicNetwork(network netip.Prefix) bool {
	if network.Addr().Is4() {
		return network.Bits() < 8
	}
	return network.Bits() < 32 && (network.Bits() < 7 || !network.Addr().IsPrivate())
}

// excludesPublic reports whether the condition holds only for fixed principals or networks, by the rules of AWS.
func (c *condition) excludesPublic() bool {
	if c.isNegated || c.isOptional || c.isForAll || c.isNullCheck {
		return false
	}
	if c.key == KeySourceIP {
		return !c.values.containsAny(func(network string) bool { return isPublicNetwork(unpackNetwork(network)) })
	}
	return slices.Contains([]Key{KeyUserName, KeyUserID, KeyPrincipalARN, KeyPrincipalAccount, KeySubject}, c.key) &&
		!c.values.containsPattern(func(value pattern) bool {
			text, isLiteral := value.getLiteralPrefix()
			isRole := c.key == KeyUserID && strings.HasSuffix(text, ":") // ROLE_ID:*
			return !isLiteral && !isRole || strings.EqualFold(text, anonymousName)
		})
}
