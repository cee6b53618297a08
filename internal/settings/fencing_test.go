package settings

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
)

// changeFields calls visit after each change of one of the fields of value, which it then undoes.
func changeFields(t *testing.T, value reflect.Value, path string, visit func(path string)) {
	previous := reflect.New(value.Type()).Elem()
	previous.Set(value)
	switch field := value.Addr().Interface().(type) {
	case *time.Time:
		*field = time.Unix(1, 0)
	case **iam.Policy:
		policy, err := iam.Parse(`{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:*","Resource":"*"}}`)
		require.NoError(t, err)
		*field = policy
	default:
		switch {
		case value.Kind() == reflect.Struct:
			for index := range value.NumField() {
				changeFields(t, value.Field(index), path+"."+value.Type().Field(index).Name, visit)
			}
			return
		case value.Kind() == reflect.Pointer:
			value.Set(reflect.New(value.Type().Elem()))
		case value.Kind() == reflect.Slice:
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		case value.Kind() == reflect.String:
			value.SetString("changed")
		case value.CanInt():
			value.SetInt(value.Int() + 1)
		default:
			value.SetUint(value.Uint() + 1)
		}
	}
	visit(path)
	value.Set(previous)
}

func commitAtNewestFormat(t *testing.T, base *Settings, modify func(*Change)) *Settings {
	c := base.BeginChange(clustermap.NewestFormatVersion)
	modify(c)
	next, err := c.Commit()
	require.NoError(t, err)
	return next
}

// checkAtSet returns what a set that holds current says to an anonymous request that was decided at revision.
func checkAtSet(t *testing.T, current *Settings, revision uint64) error {
	held, err := new(Settings).ApplyEncoded(current.BuildSetDelta(Version{}).Encode())
	require.NoError(t, err)
	return held.CheckAuthorization(AnonymousPrincipal, "", new(held.GetBucketSummary(1)), revision)
}

func TestSetRefusesWhatWasDecidedBeforeAChangeOfAnyBucketField(t *testing.T) {
	unfenced := []string{".ID", ".Name", ".CreationTime", ".Tags", ".Frozen", ".CORS", ".Lifecycle"}
	bucket := clustermap.Bucket{ID: 1, Name: "videos"}
	base := commitAtNewestFormat(t, new(Settings), func(c *Change) { c.PutBucket(bucket) })
	changeFields(t, reflect.ValueOf(&bucket).Elem(), "", func(path string) {
		next := commitAtNewestFormat(t, base, func(c *Change) { c.PutBucket(bucket) })
		if slices.Contains(unfenced, path) {
			require.NoError(t, checkAtSet(t, next, base.Revision), path)
		} else {
			require.ErrorIs(t, checkAtSet(t, next, base.Revision), ErrAuthorizationOutdated, path)
		}
		require.NoError(t, checkAtSet(t, next, next.Revision), path)
	})
}

func TestSetRefusesWhatWasDecidedBeforeAChangeOfAFencedKind(t *testing.T) {
	require.True(t, isFenced(maxKindNumber), "a new kind")
	base := commitAtNewestFormat(t, new(Settings), func(c *Change) { c.PutBucket(clustermap.Bucket{ID: 1, Name: "videos"}) })
	next := commitAtNewestFormat(t, base, func(c *Change) { NamedKeys.Put(c, DefaultKeyName, NamedKey{ActiveID: 1}) })
	later := commitAtNewestFormat(t, next, func(c *Change) { c.PutKey(clustermap.AccessKey{ID: "other"}) })
	require.ErrorIs(t, checkAtSet(t, later, base.Revision), ErrAuthorizationOutdated)
	require.NoError(t, checkAtSet(t, later, next.Revision))
}
