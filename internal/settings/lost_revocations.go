package settings

import (
	"strings"

	"github.com/poolstore/poolstore/internal/rpc"
)

// `key revoke` returns once every set lacks the key, so a set outlasts a control group that loses the revocation.
// It refuses the restored settings, and their sender repeats the revocation with RecoverKeys.

// ErrRevocationLost is a set's refusal of settings that lack a revocation or a change of a policy which it has applied. It needs format version 6.
var ErrRevocationLost = rpc.NewError("settings.revocation_lost", "the settings lack a revocation or a change of a policy")

// maxLostRevocations bounds one RecoverKeys. The next refusal names the others.
const maxLostRevocations = 1000

// ListLostRevocations returns the first access keys, roles and providers that next has created in revisions which s has passed, and that s lacks.
// A key that was created after the loss has a higher revision, because ContinueAfterLoss skips the lost ones.
func (s *Settings) ListLostRevocations(next *Settings) (ids []string) {
	if !s.HasDigest() || restorations.Count(next) == 0 {
		return nil
	}
	lastRevision := s.Revision
	for name, base := range restorations.List(s) {
		if restorations.Get(next, name) == nil { // s has skipped the revisions after base, which next may have.
			lastRevision = min(lastRevision, base.Revision)
		}
	}
	for id := range keySummaries.List(next) {
		if !s.HasKey(id) && next.getCreationRevision(id) <= lastRevision {
			if ids = append(ids, id); len(ids) == maxLostRevocations {
				break
			}
		}
	}
	return ids
}

// revokePrincipal takes a name from ListLostRevocations.
func (c *Change) revokePrincipal(principal string) {
	if name, isRole := strings.CutPrefix(principal, RolePrincipalPrefix); isRole {
		Roles.Delete(c, name)
	} else if name, isProvider := strings.CutPrefix(principal, ProviderPrincipalPrefix); isProvider {
		Providers.Delete(c, name)
	} else if c.HasKey(principal) {
		c.RevokeKeyUnchecked(principal)
	}
}
