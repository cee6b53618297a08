package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// FuzzOpenSession starts from tokens of another secret and of none, so no input may be accepted.
func FuzzOpenSession(f *testing.F) {
	change := new(settings.Settings).BeginChange(clustermap.NewestFormatVersion)
	role := settings.Role{RoleSpec: settings.RoleSpec{Name: "editor"}, SealingSecret: "the secret"}
	settings.Roles.Put(change, role.Name, role)
	for _, role.SealingSecret = range []string{"another secret", ""} {
		for _, role.Name = range []string{"editor", "missing"} {
			token, err := SealSession(&role, &Session{Issuer: settings.ProviderPrincipalPrefix})
			require.NoError(f, err)
			f.Add(token)
		}
	}
	f.Fuzz(func(t *testing.T, token string) {
		_, err := openSession(change.Settings, token)
		require.Error(t, err)
	})
}
