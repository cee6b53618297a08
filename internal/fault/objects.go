package fault

import "slices"

// PoolStillRead means that the node is streaming a deleted version from a draining or retired pool, which is the subject.
const PoolStillRead Kind = "pool_still_read"

// IsPoolRead reports whether reports has PoolStillRead for pool.
func IsPoolRead(reports []Report, pool string) bool {
	return slices.ContainsFunc(reports, func(r Report) bool { return r.Kind == PoolStillRead && r.Subject == pool })
}
