package clustermap

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// ListTransitionTiers returns the tier of each transition in the bucket's lifecycle rules.
func (b *Bucket) ListTransitionTiers() (tiers []string) {
	for _, rule := range b.Lifecycle {
		for _, transition := range slices.Concat(rule.Transitions, rule.NoncurrentTransitions) {
			tiers = append(tiers, transition.Tier)
		}
	}
	return tiers
}

// String returns auto, max or a rate such as "50 MiB/s".
func (t Throttle) String() string {
	switch {
	case t.Unlimited:
		return "max"
	case t.BytesPerSecond > 0:
		return humanize.IBytes(uint64(t.BytesPerSecond)) + "/s"
	}
	return "auto"
}

// bitRatePattern matches Mb or Gib, but not mb or gib, whose writer has given the letter case no meaning.
var bitRatePattern = regexp.MustCompile(`[KMGT]i?b`)

// ParseThrottle parses auto, max or a byte rate in any letter case. The "/s" is optional.
func ParseThrottle(text string) (Throttle, error) {
	normalized := strings.ToLower(strings.TrimSpace(text))
	if normalized == "auto" || normalized == "max" {
		return Throttle{Unlimited: normalized == "max"}, nil
	}
	if bitRatePattern.MatchString(text) {
		return Throttle{}, fmt.Errorf("throttle %q may mean bits; give it in bytes, as in 50MB/s or 50MiB/s", text)
	}
	rate, err := humanize.ParseBytes(strings.TrimSuffix(normalized, "/s"))
	if err != nil || rate == 0 || rate > math.MaxInt64 || strings.Contains(text, ",") { // a comma may be a decimal point
		return Throttle{}, fmt.Errorf("throttle %q is invalid: use auto, max or a positive rate such as 50MiB/s", text)
	}
	return Throttle{BytesPerSecond: int64(rate)}, nil
}
