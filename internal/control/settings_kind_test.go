package control_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

// Up to the first test, this is all that a new kind of setting and its command need.

type label struct {
	Text string `json:"text"`
}

var labels = settings.DefineKind[label](settings.Definition{Number: 63, Name: "label", MinFormat: clustermap.FormatVersion5, IsSentToSets: true}, nil)

type putLabel struct {
	Name  string `json:"name"`
	Label label  `json:"label"`
}

func init() { settings.DefineCommand[putLabel]("label put") }

func (command putLabel) Apply(c *settings.Change) error {
	if command.Label.Text == "" {
		return errors.New("the label is empty")
	}
	c.Subject = command.Name
	labels.Put(c, command.Name, command.Label)
	return nil
}

func TestNewKindIsLoggedDistributedAndStored(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		newRequest := func(text string) control.Request {
			request, err := control.NewSettingsRequest(putLabel{Name: "first", Label: label{text}})
			require.NoError(t, err)
			return request
		}
		c.RequireRefused(newRequest(""), "the label is empty")
		c.RequireRefused(control.Request{Kind: "label put", Arguments: []byte(`{"color":1}`)}, `unknown field "color"`)
		c.RequireRefused(control.Request{Kind: control.KindKeyRevoke, Arguments: []byte(`{}`)}, "takes no `arguments`")
		require.Equal(t, "first", c.RequireApplied(newRequest("text")).Subject)
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		requireSameSettings(c)
		current := c.GetAgent().GetSettings()
		require.Equal(t, &label{"text"}, labels.Get(current, "first"))
		require.Equal(t, current.Revision, labels.GetRevision(current, "first"))

	})
}

func TestNewKindNeedsItsFormatVersion(t *testing.T) {
	change := new(settings.Settings).BeginChange(clustermap.FormatVersion4)
	require.NoError(t, putLabel{Label: label{"text"}}.Apply(change))
	_, err := change.Commit()
	require.ErrorContains(t, err, "a label needs format version 5")
}
