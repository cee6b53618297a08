package iam

import (
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type testContext map[string]Value

func (c testContext) GetConditionValue(key Key, argument string) Value {
	return c[key.String()+argument]
}

func formatPolicy(statements ...string) string {
	return `{"Version":"2012-10-17","Statement":[{` + strings.Join(statements, "},{") + `}]}`
}

func mustParse(t testing.TB, statements ...string) *Policy {
	t.Helper()
	policy, err := Parse(formatPolicy(statements...))
	require.NoError(t, err)
	return policy
}

const allowRead = `"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::videos/*"`

func TestConditionOperators(t *testing.T) {
	const absent, unknown = "(absent)", "(unknown)"
	for _, test := range []struct{ operator, key, values, matching, others string }{
		{"StringEquals", "s3:prefix", `["a*","b"]`, "a* b", "ab B " + absent},
		{"StringNotEquals", "s3:prefix", `["a","b"]`, "c A " + absent, "a b"},
		{"StringEqualsIfExists", "s3:prefix", `"a"`, "a " + absent, "b"},
		{"StringEqualsIgnoreCase", "s3:prefix", `"aÄ"`, "Aä", "a"},
		{"StringNotEqualsIgnoreCase", "s3:prefix", `"a"`, "b " + absent, "A"},
		{"StringLike", "s3:prefix", `["a/*","?.ts"]`, "a/ a/b/c é.ts", "a .ts ab.ts " + absent},
		{"StringNotLike", "s3:prefix", `["a*","b*"]`, "c " + absent, "a bb"},
		{"StringLike", "s3:prefix", `"home/${aws:username}/*"`, "home/studio/x", "home/other/x home/${aws:username}/x"},
		{"StringLike", "s3:prefix", `"${*}${?}${$}"`, "*?$", "ab$"},
		{"StringLike", "s3:prefix", `"${jwt:sub}*"`, "", "a"},
		{"NumericLessThanEquals", "s3:max-keys", `10`, "9 10", "11 100 x " + absent},
		{"NumericLessThan", "s3:TlsVersion", `"1.2"`, "1.1", "1.2 1.3 " + absent},
		{"NumericGreaterThan", "s3:max-keys", `"10"`, "11", "10 9"},
		{"NumericGreaterThanEquals", "s3:max-keys", `"10"`, "10 11", "9"},
		{"NumericNotEquals", "s3:max-keys", `[1,2]`, "3 " + absent, "1 2"},
		{"DateLessThan", "aws:CurrentTime", `"2030-01-01"`, "2029-12-31T23:59:59Z 2030-01-01T00:30:00+01:00", "2030-01-01T00:00:00Z"},
		{"DateGreaterThan", "aws:EpochTime", `"1970-01-01T00:01:00Z"`, "61", "60"},
		{"Bool", "aws:SecureTransport", `false`, "false", "true " + absent},
		{"BoolIfExists", "aws:SecureTransport", `"True"`, "true " + absent, "false"},
		{"IpAddress", "aws:SourceIp", `["10.1.2.3/16","2001:db8::1","::ffff:192.0.2.0/120"]`, "10.1.9.9 2001:db8::1 192.0.2.7", "10.2.0.0 ::1 " + absent},
		{"NotIpAddress", "aws:SourceIp", `["10.0.0.0/8","192.0.2.1"]`, "11.0.0.0 " + absent, "10.0.0.1 192.0.2.1"},
		{"Null", "s3:RequestObjectTag/a", `"true"`, absent, "b"},
		{"Null", "s3:RequestObjectTag/a", `false`, "b", absent},
		{"ForAllValues:StringEquals", "s3:RequestObjectTagKeys", `["a","b"]`, "a, a,b " + absent, "a,c c,"},
		{"ForAnyValue:StringEquals", "s3:RequestObjectTagKeys", `["a","b"]`, "a, a,c", "c,d " + absent},
		{"ForAnyValue:StringNotEquals", "s3:RequestObjectTagKeys", `["a","b"]`, "a,c", "a,b " + absent},
		{"ForAllValues:StringNotEquals", "s3:RequestObjectTagKeys", `["a","b"]`, "c,d " + absent, "a,c"},
		{"StringNotEquals", "s3:RequestObjectTagKeys", `"a"`, "c,d", "a,c"},
	} {
		policy := mustParse(t, fmt.Sprintf(`%s,"Condition":{%q:{%q:%s}}`, allowRead, test.operator, test.key, test.values))
		for expected, texts := range map[Match]string{Matched: test.matching, NoMatch: test.others, Undetermined: unknown} {
			for text := range strings.FieldsSeq(texts) {
				value := Value{Text: text, IsPresent: text != absent, IsUnknown: text == unknown}
				if strings.Contains(text, ",") {
					value.Texts = strings.Split(strings.TrimSuffix(text, ","), ",")
				}
				result := policy.Evaluate(&Request{Principal: Principal{KeyID: "studio"}, Action: GetObject, Resource: S3ARNPrefix + "videos/a",
					Context: testContext{test.key: value}})
				require.Equal(t, Result{Allow: expected}, result, "%s %s for %s", test.operator, test.values, text)
			}
		}
	}
}

func TestPrincipals(t *testing.T) {
	senders := map[string]Principal{"anonymous": {}, "a": {KeyID: "a"}, "b": {KeyID: "b"},
		"a/1": {RoleName: "a", SessionName: "1"}, "a/2": {RoleName: "a", SessionName: "2"}}
	for _, test := range []struct{ effect, element, arn, expected string }{
		{"Allow", "Principal", "*", "anonymous a b a/1 a/2"},
		{"Allow", "Principal", UserARNPrefix + "a", "a"},
		{"Allow", "Principal", RoleARNPrefix + "a", "a/1 a/2"},
		{"Allow", "Principal", SessionARNPrefix + "a/1", "a/1"},
		{"Allow", "Principal", rootARN, ""},
		{"Deny", "Principal", AccountID, "a b a/1 a/2"},
		{"Deny", "NotPrincipal", UserARNPrefix + "a", "anonymous b a/1 a/2"},
		{"Deny", "NotPrincipal", rootARN, "anonymous a b a/1 a/2"},
	} {
		policy := mustParse(t, fmt.Sprintf(`"Effect":%q,%q:{"AWS":%q},"Action":"*","Resource":"*"`, test.effect, test.element, test.arn))
		var matched []string
		for name, sender := range senders {
			if policy.Evaluate(&Request{Principal: sender, Action: GetObject}) != (Result{}) {
				matched = append(matched, name)
			}
		}
		require.ElementsMatch(t, strings.Fields(test.expected), matched, "%+v", test)
	}
}

func TestActionsAndResources(t *testing.T) {
	for _, test := range []struct {
		elements string
		action   Action
		expected Match
	}{
		{`"Action":"S3:getobject","Resource":"*"`, GetObject, Matched},
		{`"Action":"s3:GetObject","Resource":"*"`, GetObjectVersion, NoMatch},
		{`"Action":"s3:Get*","Resource":"arn:aws:s3:::vid?os/*.ts"`, GetObjectVersion, Matched},
		{`"Action":"s3:*","Resource":"*"`, AssumeRole, NoMatch},
		{`"Action":"*","Resource":"arn:aws:s3:::videos"`, GetObject, NoMatch},
		{`"Action":"*","Resource":"arn:aws:s3:::Videos/*"`, GetObject, NoMatch},
		{`"NotAction":"s3:Get*","Resource":"*"`, GetObject, NoMatch},
		{`"NotAction":"s3:Get*","Resource":"*"`, PutObject, Matched},
		{`"Action":"*","NotResource":["arn:aws:s3:::other/*","arn:aws:s3:::videos/*"]`, GetObject, NoMatch},
		{`"Action":"*","NotResource":"arn:aws:s3:::other/*"`, GetObject, Matched},
		{`"Action":"*","Resource":"*"`, DestroyVersion, NoMatch},
		{`"NotAction":"s3:PutObject","Resource":"*"`, DestroyVersion, NoMatch},
		{`"Action":"poolstore:DestroyVersion","Resource":"*"`, DestroyVersion, Matched},
	} {
		result := mustParse(t, `"Effect":"Deny",`+test.elements).Evaluate(&Request{Action: test.action, Resource: S3ARNPrefix + "videos/a/b.ts"})
		require.Equal(t, test.expected, result.Deny, "%s for %s", test.elements, test.action)
	}
}

func TestPublicPolicies(t *testing.T) {
	for condition, expected := range map[string]bool{
		`{}`: true,
		`{"IpAddress":{"aws:SourceIp":"10.0.0.0/8"}}`:                   false,
		`{"IpAddress":{"aws:SourceIp":["10.0.0.0/8","0.0.0.0/1"]}}`:     true,
		`{"IpAddress":{"aws:SourceIp":"10.0.0.0/7"}}`:                   true,
		`{"IpAddress":{"aws:SourceIp":"fc00::/7"}}`:                     false,
		`{"IpAddress":{"aws:SourceIp":"2000::/16"}}`:                    true,
		`{"NotIpAddress":{"aws:SourceIp":"10.0.0.0/8"}}`:                true,
		`{"IpAddressIfExists":{"aws:SourceIp":"10.0.0.0/8"}}`:           true,
		`{"StringEquals":{"aws:username":"studio"}}`:                    false,
		`{"ForAllValues:StringEquals":{"aws:username":"studio"}}`:       true,
		`{"StringEquals":{"aws:userid":"${aws:userid}"}}`:               true,
		`{"StringEquals":{"aws:PrincipalAccount":"anonymous"}}`:         true,
		`{"StringLike":{"aws:userid":"AROA1:*"}}`:                       false,
		`{"StringLike":{"aws:userid":"a*"}}`:                            true,
		`{"StringEquals":{"aws:Referer":"https://player.example.com"}}`: true,
	} {
		require.Equal(t, expected, mustParse(t, allowRead+`,"Condition":`+condition).IsPublic(), condition)
	}
	require.False(t, mustParse(t, strings.Replace(allowRead, "Allow", "Deny", 1)).IsPublic())
}

func listInvalidPolicies() map[string]string {
	replace := func(old, replacement string) string {
		return formatPolicy(strings.Replace(allowRead, old, replacement, 1))
	}
	withCondition := func(condition string) string { return formatPolicy(allowRead + `,"Condition":` + condition) }
	return map[string]string{
		"":                         "not JSON",
		"{\n\n,}":                  "line 3",
		"[]":                       "expected a JSON object",
		`{"Statement":null}`:       "Statement is missing",
		`{"Version":"2024-01-01"}`: "Version must be",
		`{"statement":[]}`:         `"statement" is unknown`,
		"{\"Id\":\"\xff\"}":        "not UTF-8",
		strings.Repeat("[", 60000): "not JSON",
		strings.Repeat(" ", 1<<20): "over 65536 bytes",
		replace("/*", "/"+strings.Repeat("a", 21<<10)):                  "limit is 20480",
		replace(`"Allow"`, `"Deny","Effect":"Allow"`):                   `"Effect" occurs twice`,
		replace("Allow", "allow"):                                       "Allow or Deny",
		replace("s3:GetObject", "s3:GetObjects"):                        `"s3:GetObjects" is unknown`,
		replace("s3:GetObject", "ec2:*"):                                `"ec2:*" is unknown`,
		replace("s3:GetObject", "poolstore:DestroyVersion"):             "only be denied",
		replace("s3:GetObject", "sts:AssumeRole"):                       "no action applies to a bucket",
		replace(`"s3:GetObject"`, `[]`):                                 "Action is missing",
		replace(`"s3:GetObject"`, `[null]`):                             "must have strings",
		replace(`"Action"`, `"NotAction":"*","Action"`):                 "exclude each other",
		replace("Principal", "NotPrincipal"):                            "needs the Effect Deny",
		replace(`"Principal":"*",`, ""):                                 "needs a Principal",
		replace(`"*"`, `null`):                                          "a principal must be",
		replace(`"*"`, `{"Service":"s3.amazonaws.com"}`):                `"Service" is unknown`,
		replace(`"*"`, `{"AWS":"arn:aws:iam::111122223333:root"}`):      "111122223333",
		replace(`"*"`, `{"AWS":"`+UserARNPrefix+`*"}`):                  "without wildcards",
		replace("arn:aws:s3:::", ""):                                    `"videos/*" must be`,
		replace("videos", "videos2"):                                    "outside this bucket",
		replace("/*", "/${aws:SourceIp}"):                               "variable",
		replace("/*", "/${aws:username"):                                "variable",
		strings.Replace(replace("/*", ""), "Allow", "Deny", 1):          "no action applies to any",
		withCondition(`{"BinaryEquals":{"s3:prefix":"a"}}`):             `"BinaryEquals" is unknown`,
		withCondition(`{"NullIfExists":{"s3:prefix":true}}`):            `"NullIfExists" is unknown`,
		withCondition(`{"StringEquals":{"aws:SourceVpc":"a"}}`):         `"aws:SourceVpc" is unknown`,
		withCondition(`{"StringEquals":{"s3:ExistingObjectTag/":"a"}}`): "is unknown",
		withCondition(`{"StringEquals":{"aws:SourceIp":"10.0.0.0/8"}}`): "does not apply",
		withCondition(`{"StringEquals":{}}`):                            "has no key",
		withCondition(`{"StringEquals":{"s3:prefix":[]}}`):              "missing or empty",
		withCondition(`{"IpAddress":{"aws:SourceIp":"10.0.0/8"}}`):      "not an IP address",
		withCondition(`{"NumericEquals":{"s3:max-keys":"NaN"}}`):        "not a number",
		withCondition(`{"Bool":{"aws:SecureTransport":"no"}}`):          "not a Boolean",
		strings.Replace(withCondition(`{"Null":{"s3:ExistingObjectTag/a":true}}`), "GetObject", "DeleteObject", 1): "applies to none",
	}
}

func TestInvalidPoliciesAreRefusedWithTheirCause(t *testing.T) {
	for text, expected := range listInvalidPolicies() {
		policy, err := Parse(text)
		if err == nil {
			err = policy.CheckForBucket("videos")
		}
		require.ErrorIs(t, err, ErrMalformed, "%.200s", text)
		require.ErrorContains(t, err, expected, "%.200s", text)
	}
	require.ErrorContains(t, mustParse(t, allowRead).CheckForIdentity(), "only a bucket's policy")
}

func TestLayoutDoesNotChangeAPolicy(t *testing.T) {
	policy, err := Parse("\ufeff{\r\n\t\"Version\": \"2012-10-17\",\r\n\"Statement\": {" + allowRead + "}}\r\n")
	require.NoError(t, err)
	require.True(t, policy.IsEquivalent(mustParse(t, allowRead)))
	require.False(t, policy.IsEquivalent(nil))
}

func TestWildcardsMatchLikeRegularExpressions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOfN(rapid.SampledFrom([]rune("ab€*")), 0, 8, -1).Draw(t, "text")
		wildcards := rapid.StringOfN(rapid.SampledFrom([]rune("ab€*?")), 0, 8, -1).Draw(t, "wildcards")
		expected := regexp.MustCompile("^" + strings.NewReplacer("*", ".*", "?", ".").Replace(wildcards) + "$").MatchString(text)
		require.Equal(t, expected, compileWildcards(wildcards).matches(text))
	})
}

// FuzzParse also checks that a stored policy decodes to an equal value, which the update of a bucket relies on.
func FuzzParse(f *testing.F) {
	for text := range listInvalidPolicies() {
		f.Add(text[:min(len(text), 1000)])
	}
	f.Add(formatPolicy(allowRead + `,"Condition":{"StringLike":{"s3:prefix":"${aws:userid}*"},"IpAddress":{"aws:SourceIp":"::1"}}`))
	f.Fuzz(func(t *testing.T, text string) {
		policy, err := Parse(text)
		if err != nil {
			return
		}
		policy.Evaluate(&Request{Action: GetObject, Resource: S3ARNPrefix + "videos/a", Context: testContext{"s3:prefix": NewValue(text)}})
		encoded, err := json.Marshal(policy)
		require.NoError(t, err)
		var decoded *Policy
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.True(t, reflect.DeepEqual(policy, decoded))
	})
}

func TestPolicyTreatsBucketsAlikeOnlyIfEachStatementCoversBoth(t *testing.T) {
	for resources, isAlike := range map[string]bool{
		`"*"`: true, `"arn:aws:s3:::other/*"`: true, `"arn:aws:s3:::masters*"`: true, `"arn:aws:s3:::*/embargoed/*"`: true,
		`"arn:aws:s3:::masters/a/*", "arn:aws:s3:::masters-west/a/*"`: true,
		`"arn:aws:s3:::masters/a/*", "arn:aws:s3:::masters-west/b/*"`: false,
		`"arn:aws:s3:::masters/*"`:                                    false, `"arn:aws:s3:::masters-*"`: false, `"arn:aws:s3:::*-west/*"`: false, `"arn:aws:s3:::master?/*"`: false,
	} {
		policy, err := Parse(`{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", "Action": "s3:*", "Resource": [` + resources + `]}]}`)
		require.NoError(t, err)
		require.Equal(t, isAlike, policy.TreatsBucketsAlike("masters", "masters-west"), resources)
	}
}
