package s3api

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
)

var errCORSUnconfirmed = errServiceUnavailable.withMessage("This node reaches no quorum that can confirm the bucket's CORS rules.")

type corsXML struct {
	Rules []corsRuleXML `xml:"CORSRule"`
}

// corsRuleXML converts to and from clustermap.CORSRule.
type corsRuleXML struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *int
}

func (h *Handler) getBucketCORS(r *request) error {
	if len(r.bucket.CORS) == 0 {
		return errNoSuchCORSConfiguration
	}
	var document corsXML
	for _, rule := range r.bucket.CORS {
		document.Rules = append(document.Rules, corsRuleXML(rule))
	}
	return r.writeXML("CORSConfiguration", document)
}

func (h *Handler) putBucketCORS(r *request) error {
	var document corsXML
	if err := h.readXML(r, maxSmallDocumentBytes, "CORSConfiguration", &document); err != nil {
		return err
	}
	if len(document.Rules) == 0 || len(document.Rules) > maxCORSRules {
		return errMalformedXML.withMessage("A CORS configuration must have 1 to %d rules.", maxCORSRules)
	}
	var rules []clustermap.CORSRule
	for _, rule := range document.Rules {
		if err := validateCORSRule(&rule); err != nil {
			return err
		}
		rules = append(rules, clustermap.CORSRule(rule))
	}
	return h.storeCORSRules(r, http.StatusOK, rules)
}

func validateCORSRule(rule *corsRuleXML) error {
	if len(rule.AllowedOrigins) == 0 || len(rule.AllowedMethods) == 0 {
		return errMalformedXML.withMessage("Every CORS rule needs an AllowedOrigin and an AllowedMethod.")
	}
	for _, method := range rule.AllowedMethods {
		if !slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}, method) {
			return errInvalidRequest.withMessage("AllowedMethod must be GET, HEAD, PUT, POST or DELETE, not %q.", method)
		}
	}
	for _, pattern := range slices.Concat(rule.AllowedOrigins, rule.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return errInvalidRequest.withMessage("The pattern %q has more than one wildcard.", pattern)
		}
	}
	return nil
}

func (h *Handler) deleteBucketCORS(r *request) error {
	return h.storeCORSRules(r, http.StatusNoContent, nil)
}

func (h *Handler) storeCORSRules(r *request, status int, rules []clustermap.CORSRule) error {
	return h.updateBucket(r, status, func(bucket *clustermap.Bucket) error {
		bucket.CORS = rules
		return nil
	})
}

// answerPreflight serves OPTIONS, which browsers send without credentials.
func (h *Handler) answerPreflight(r *request) error {
	method := r.getHeader("Access-Control-Request-Method")
	if r.getHeader("Origin") == "" || method == "" {
		return errInvalidRequest.withMessage("A preflight request needs the Origin and Access-Control-Request-Method headers.")
	}
	if h.syncSettings(r, optionalSyncTimeout) != nil {
		if err := h.confirmCORSRules(r); err != nil {
			return err
		}
	}
	if !setCORSHeaders(r, r.settings.GetBucket(r.bucketName), method, splitList(r.Header["Access-Control-Request-Headers"]...)) {
		return errCORSForbidden
	}
	return r.writeStatus(http.StatusOK)
}

// confirmCORSRules updates r.settings from the control leader or any set. The sets do not store CORS rules,
// and their errors and listings carry no settings revision, so the operation itself would not reveal stale rules.
func (h *Handler) confirmCORSRules(r *request) error {
	if h.syncWithAnyQuorum(r.Context()) != nil {
		return errCORSUnconfirmed
	}
	r.settings = h.cluster.GetSettings()
	r.areSettingsConfirmed.Store(true)
	return nil
}

// setCORSHeaders applies the first rule that allows the request, and reports whether one did. bucket may be nil.
func setCORSHeaders(r *request, bucket *clustermap.Bucket, method string, requestedHeaders []string) bool {
	if bucket == nil {
		return false
	}
	origin := r.getHeader("Origin")
	r.setHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	index := slices.IndexFunc(bucket.CORS, func(rule clustermap.CORSRule) bool {
		return slices.Contains(rule.AllowedMethods, method) && matchesAnyPattern(rule.AllowedOrigins, origin) &&
			!slices.ContainsFunc(requestedHeaders, func(name string) bool { return !matchesAnyPattern(rule.AllowedHeaders, name) })
	})
	if index < 0 {
		return false
	}
	rule := &bucket.CORS[index]
	if slices.Contains(rule.AllowedOrigins, "*") {
		origin = "*"
	} else {
		r.setHeader("Access-Control-Allow-Credentials", "true")
	}
	r.setHeader("Access-Control-Allow-Origin", origin)
	r.setHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	if len(requestedHeaders) > 0 {
		r.setHeader("Access-Control-Allow-Headers", strings.Join(requestedHeaders, ", "))
	}
	if len(rule.ExposeHeaders) > 0 {
		r.setHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposeHeaders, ", "))
	}
	if rule.MaxAgeSeconds != nil {
		r.setHeader("Access-Control-Max-Age", strconv.Itoa(*rule.MaxAgeSeconds))
	}
	return true
}

// matchesAnyPattern matches text, ignoring letter case, against patterns with at most one "*".
func matchesAnyPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix) && (hasWildcard || rest == "")
	})
}
