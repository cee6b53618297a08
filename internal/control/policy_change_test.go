package control_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

// overtakenAuthorizer allows the first attempt with settings that changePolicy then replaces, and denies the second.
type overtakenAuthorizer struct {
	agent        *control.Agent
	changePolicy func()
}

var errDeniedByNewPolicy = errors.New("denied by the new policy")

func (a *overtakenAuthorizer) Authorize(context.Context, bool) (catalog.Grant, uint64, error) {
	if a.changePolicy == nil {
		return catalog.Grant{}, 0, errDeniedByNewPolicy
	}
	revision := a.agent.GetSettings().Revision
	a.changePolicy()
	a.changePolicy = nil
	return catalog.Grant{}, revision, nil
}

func TestPolicyChangeOvertakesABucketChange(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		agent := c.GetAgent()
		require.NoError(t, agent.CreateBucket(t.Context(), clustermap.Bucket{Name: "empty"}))
		key := newKeyRequest("studio")
		key.Key.Permission = clustermap.PermissionNone
		c.RequireApplied(key)
		policy, err := iam.Parse(`{"Statement":{"Effect":"Deny","Action":"*","Resource":"*"}}`)
		require.NoError(t, err)
		for name, change := range map[string]func(context.Context) error{
			"create": func(ctx context.Context) error { return agent.CreateBucket(ctx, clustermap.Bucket{Name: "created"}) },
			"update": func(ctx context.Context) error {
				return agent.UpdateBucket(ctx, nodetest.BucketName, func(*clustermap.Bucket) error { return nil })
			},
			"delete": func(ctx context.Context) error {
				return agent.DeleteBucket(ctx, "empty", agent.GetSettings().GetBucket("empty").ID)
			},
		} {
			require.NoError(t, agent.Sync(t.Context()))
			ctx := control.WithAuthorizer(control.WithActor(t.Context(), "studio"), &overtakenAuthorizer{agent, func() {
				request, err := control.NewSettingsRequest(settings.SetKeyPolicy{ID: "studio", Policy: policy})
				require.NoError(t, err)
				c.RequireApplied(request)
			}})
			require.ErrorIs(t, change(ctx), errDeniedByNewPolicy, name)
		}
		require.Equal(t, http.StatusForbidden, sendAsKey(c.GetGateway(), "studio", http.MethodPut, "/created", "", nil).Code)
	})
}
