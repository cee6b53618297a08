package objects_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"io"
	"strconv"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

const (
	smallBytes  = 1000
	mediumBytes = 100 << 10
	largeBytes  = 9 << 20
)

// runForEachPath runs test with a body of each size class.
func runForEachPath(t *testing.T, test func(t *testing.T, c *testCluster, body []byte)) {
	for _, size := range []int{0, smallBytes, mediumBytes, largeBytes} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newTestCluster(t), generateBody(size, size)) })
		})
	}
}

// endHook is an empty reader that runs when it is read.
type endHook func()

func (hook endHook) Read([]byte) (int, error) {
	hook()
	return 0, io.EOF
}

func TestPutSurvivesHandoffDuringBody(t *testing.T) {
	runForEachPath(t, func(t *testing.T, c *testCluster, body []byte) {
		request := newPutRequest("key", body)
		handOff := endHook(func() { c.HandOff(catalogtest.GetAllSlots(), 2) })
		request.Body = objects.NewBodyReader(io.MultiReader(bytes.NewReader(body), handOff), record.ChecksumNone)
		_, err := c.Put(t.Context(), request)
		require.NoError(t, err)

		version := c.getVersion("key", catalog.Selector{})
		require.NotEqualValues(t, 1, version.BodySet, "the body is in the sealed set")
		require.True(t, bytes.Equal(body, c.readBody(version, 0, version.Size)))
	})
}

func TestPutWithUnknownSize(t *testing.T) {
	runForEachPath(t, func(t *testing.T, c *testCluster, body []byte) {
		request := newPutRequest("key", body)
		request.Size = -1
		_, err := c.Put(t.Context(), request)
		require.NoError(t, err)

		version := c.getVersion("key", catalog.Selector{})
		require.Equal(t, md5.Sum(body), version.MD5)
		require.True(t, bytes.Equal(body, c.readBody(version, 0, version.Size)))
	})
}

func TestFailedBodyStoresNothing(t *testing.T) {
	errBadSignature := errors.New("signature mismatch")
	runForEachPath(t, func(t *testing.T, c *testCluster, body []byte) {
		request := newPutRequest("key", body)
		request.Body = objects.NewBodyReader(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(errBadSignature)), record.ChecksumNone)
		_, err := c.Put(t.Context(), request)
		require.ErrorIs(t, err, errBadSignature)

		request = newPutRequest("key", body)
		request.Size++
		_, err = c.Put(t.Context(), request)
		require.ErrorIs(t, err, objects.ErrIncompleteBody)

		isEmpty, err := c.IsBucketEmpty(t.Context(), bucketID)
		require.NoError(t, err)
		require.True(t, isEmpty)
	})
}

func TestMediumPutBypassesPausedMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, mediumBytes)
		c.Network.Pause(rpctest.GetAddress(c.WaitForLeader(1).ID%catalogtest.SetSize + 1))
		for index := range 16 {
			startTime := time.Now()
			c.putObject(strconv.Itoa(index), body)
			require.Less(t, time.Since(startTime), 2*time.Second, "simulated time")
		}
	})
}

func TestReadWithholdsCorruptBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.putObject("key", generateBody(1, mediumBytes))
		version := c.getVersion("key", catalog.Selector{})
		version.BodyCRC++
		reader, err := c.OpenBody(t.Context(), version, 0, version.Size)
		require.NoError(t, err)
		body, err := io.ReadAll(reader)
		require.ErrorIs(t, err, objects.ErrCorruptBody)
		require.Less(t, len(body), mediumBytes)
		require.NoError(t, reader.Close())
	})
}

func TestLookupWithholdsCorruptInlineBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.putObject("key", generateBody(1, 2000))
		intact := c.getVersion("key", catalog.Selector{})
		require.NotEmpty(t, intact.Body)
		corrupt := catalog.PutRequest{
			Target: newTarget("key"), Immutable: intact.Immutable, Body: catalog.Body{Set: intact.BodySet, Location: intact.Location},
		}
		corrupt.Immutable.BodyCRC++
		_, err := c.PutVersion(t.Context(), &corrupt)
		require.NoError(t, err)
		_, err = c.GetVersion(t.Context(), &catalog.GetRequest{Target: newTarget("key"), WithBody: true})
		require.ErrorIs(t, err, objects.ErrCorruptBody)
	})
}
