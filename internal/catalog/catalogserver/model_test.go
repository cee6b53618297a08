package catalogserver_test

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
)

type modelVersion struct {
	catalog.WriteResult
	body string
	tags []clustermap.Pair
}

// keyModel is the expected history of one key, oldest version first.
type keyModel struct {
	*fixture
	random     *rand.Rand
	key        string
	versioning clustermap.Versioning
	versions   []*modelVersion
	selectors  []catalog.Selector // of every version ever created
}

func (m *keyModel) findVersion(selector catalog.Selector) *modelVersion {
	for _, version := range slices.Backward(m.versions) {
		if selector.IsLatest() || selector.Null && version.Null || selector.Sequence == version.Sequence {
			return version
		}
	}
	return nil
}

func (m *keyModel) removeVersion(selector catalog.Selector) {
	removed := m.findVersion(selector)
	m.versions = slices.DeleteFunc(m.versions, func(version *modelVersion) bool { return version == removed })
}

func (m *keyModel) addVersion(result catalog.WriteResult, body string) {
	require.Equal(m.t, m.versioning != clustermap.VersioningEnabled, result.Null)
	if result.Null {
		m.removeVersion(catalog.Selector{Null: true})
	}
	m.versions = append(m.versions, &modelVersion{WriteResult: result, body: body})
	m.selectors = append(m.selectors, catalog.Selector{Sequence: result.Sequence})
}

func (m *keyModel) pickSelector() catalog.Selector {
	switch choice := m.random.IntN(5); {
	case choice == 0 || len(m.versions) == 0:
		return catalog.Selector{}
	case choice == 1:
		return catalog.Selector{Null: true}
	case choice == 2:
		return m.selectors[m.random.IntN(len(m.selectors))]
	}
	return catalog.Selector{Sequence: m.findVersion(catalog.Selector{}).Sequence}
}

func (m *keyModel) runPut() {
	body := fmt.Sprint("body-", m.random.IntN(2))
	request, latest := newPutRequest(m.key, body), m.findVersion(catalog.Selector{})
	exists := latest != nil && !latest.Marker
	var expected error
	switch m.random.IntN(4) {
	case 0:
		if request.Conditions.IfNoneMatch = "*"; exists {
			expected = catalog.ErrPreconditionFailed
		}
	case 1:
		if request.Conditions.IfMatch = fmt.Sprintf(`"%x"`, md5.Sum([]byte("body-0"))); !exists {
			expected = catalog.ErrNoSuchKey
		} else if latest.body != "body-0" {
			expected = catalog.ErrPreconditionFailed
		}
	}
	result, err := m.client.PutVersion(m.t.Context(), request)
	require.ErrorIs(m.t, err, expected)
	if err == nil {
		m.addVersion(result, body)
	}
}

func (m *keyModel) runDelete(selector catalog.Selector) {
	result := m.deleteVersion(m.key, selector)
	if selector.IsLatest() && m.versioning != clustermap.VersioningOff {
		require.True(m.t, result.Marker)
		m.addVersion(result, "")
		return
	}
	require.Equal(m.t, m.findVersion(selector) == nil, result.Sequence.IsZero())
	m.removeVersion(selector)
}

// runChurn leaves enough consecutive deleted versions for searches to record a deleted range.
func (m *keyModel) runChurn() {
	for range 60 {
		m.runPut()
	}
	m.runHandoff()
	for count := 40 + m.random.IntN(20); count > 0 && len(m.versions) > 0; count-- {
		m.runDelete(catalog.Selector{Sequence: m.findVersion(catalog.Selector{}).Sequence})
	}
}

func (m *keyModel) runHandoff() {
	m.HandOff(catalogtest.GetAllSlots(), clustermap.SetID(1+m.random.IntN(3)))
}

func (m *keyModel) runUpdate() {
	selector, tags := m.pickSelector(), []clustermap.Pair{{Name: "tag", Value: fmt.Sprint(m.random.Int())}}
	_, err := m.client.UpdateVersion(m.t.Context(), &catalog.UpdateRequest{
		Target: newTarget(m.key), Version: selector, Tags: &tags,
	})
	switch version := m.findVersion(selector); {
	case version == nil:
		require.ErrorIs(m.t, err, getAbsenceError(selector))
	case version.Marker:
		require.ErrorIs(m.t, err, catalog.ErrDeleteMarker)
	default:
		require.NoError(m.t, err)
		version.tags = tags
	}
}

func getAbsenceError(selector catalog.Selector) error {
	if selector.IsLatest() {
		return catalog.ErrNoSuchKey
	}
	return catalog.ErrNoSuchVersion
}

func (m *keyModel) checkRead(selector catalog.Selector) {
	expected := m.findVersion(selector)
	if expected == nil {
		_, err := m.getVersion(m.key, selector)
		require.ErrorIs(m.t, err, getAbsenceError(selector))
		return
	}
	actual := m.requireBody(m.key, selector, expected.body)
	require.Equal(m.t, expected.tags, actual.Tags)
	require.Equal(m.t, expected.WriteResult, catalog.WriteResult{
		Sequence: actual.Sequence, Null: actual.Null, Marker: actual.Marker, ModTime: actual.ModTime,
		Versioning: expected.Versioning,
	})
}

func (m *keyModel) runStep() {
	switch choice := m.random.IntN(100); {
	case choice < 35:
		m.runPut()
	case choice < 68:
		m.runDelete(m.pickSelector())
	case choice < 83:
		m.runUpdate()
	case choice < 93:
		m.runHandoff()
	case choice < 98:
		m.versioning = clustermap.VersioningEnabled + clustermap.Versioning(m.random.IntN(2))
		m.setVersioning(m.versioning)
	default:
		m.runChurn()
	}
	for _, selector := range []catalog.Selector{{}, {Null: true}, m.pickSelector()} {
		m.checkRead(selector)
	}
}

func TestRandomOperationsMatchModelAcrossHandoffs(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		for seed := range uint64(12) {
			t.Logf("seed %d", seed)
			model := &keyModel{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), key: fmt.Sprint("key-", seed)}
			f.setVersioning(model.versioning)
			for range 150 {
				model.runStep()
			}
		}
	})
}
