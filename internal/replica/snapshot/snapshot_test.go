package snapshot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testReplicaID = 7

type testSource struct {
	data     io.Reader
	isClosed bool
}

func (s *testSource) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, s.data) }

func (s *testSource) Close() error {
	s.isClosed = true
	return nil
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	return data
}

// startSession serves data. waitForResult returns the result of Serve, and requires that it has closed the source.
func startSession(t *testing.T, server *Server, data io.Reader) (sessionID uint64, waitForResult func() error) {
	session, source, result := server.OpenSession(t.Context(), testReplicaID), &testSource{data: data}, make(chan error, 1)
	go func() { result <- session.Serve(source) }()
	return session.ID, func() error {
		err := <-result
		require.True(t, source.isClosed)
		return err
	}
}

func requireFailedStream(t *testing.T, reader *Reader) {
	t.Helper()
	_, err := io.ReadAll(reader)
	require.Error(t, err)
	require.NotErrorIs(t, err, io.EOF)
	require.True(t, reader.HasFailed())
}

func TestReaderReturnsEveryByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var server Server
		for _, size := range []int{0, 1, ChunkBytes - 1, ChunkBytes, 2*ChunkBytes + 5} {
			expected := generateData(size)
			sessionID, waitForResult := startSession(t, &server, bytes.NewReader(expected))
			reader := NewReader(t.Context(), testReplicaID, sessionID, server.ReadChunk)
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "size %d", size)
			require.False(t, reader.HasFailed())
			require.NoError(t, waitForResult())
		}
	})
}

func TestFaultOfTheTransportFailsOnlyTheStream(t *testing.T) {
	for name, fetchSecondChunk := range map[string]func(context.Context, *Server, ReadRequest) ([]byte, error){
		"closed connection": func(context.Context, *Server, ReadRequest) ([]byte, error) { return nil, io.EOF },
		"repeated request": func(ctx context.Context, server *Server, request ReadRequest) ([]byte, error) {
			_, _ = server.ReadChunk(ctx, request) // the lost reply
			return server.ReadChunk(ctx, request)
		},
		"restarted leader": func(ctx context.Context, _ *Server, request ReadRequest) ([]byte, error) {
			return new(Server).ReadChunk(ctx, request)
		},
		"silent leader": func(ctx context.Context, _ *Server, _ ReadRequest) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server, startTime := &Server{}, time.Now()
				sessionID, waitForResult := startSession(t, server, bytes.NewReader(generateData(3*ChunkBytes)))
				requireFailedStream(t, NewReader(t.Context(), testReplicaID, sessionID, func(ctx context.Context, request ReadRequest) ([]byte, error) {
					if request.ChunkIndex == 1 {
						return fetchSecondChunk(ctx, server, request)
					}
					return server.ReadChunk(ctx, request)
				}))
				require.NoError(t, waitForResult())
				require.LessOrEqual(t, time.Since(startTime), ChunkTimeout)
			})
		})
	}
}

func TestErrorOfTheSourceReachesBothSides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, errDisk := &Server{}, errors.New("disk error")
		sessionID, waitForResult := startSession(t, server, io.MultiReader(bytes.NewReader(generateData(ChunkBytes)), iotest.ErrReader(errDisk)))
		requireFailedStream(t, NewReader(t.Context(), testReplicaID, sessionID, server.ReadChunk))
		require.ErrorIs(t, waitForResult(), errDisk)
	})
}

func TestNewSessionEndsThePreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, startTime := &Server{}, time.Now()
		previousID, waitForPrevious := startSession(t, server, bytes.NewReader([]byte("previous")))
		currentID, waitForCurrent := startSession(t, server, bytes.NewReader([]byte("current")))
		require.NoError(t, waitForPrevious())
		require.Zero(t, time.Since(startTime))
		requireFailedStream(t, NewReader(t.Context(), testReplicaID, previousID, server.ReadChunk))

		actual, err := io.ReadAll(NewReader(t.Context(), testReplicaID, currentID, server.ReadChunk))
		require.NoError(t, err)
		require.Equal(t, "current", string(actual))
		require.NoError(t, waitForCurrent())
	})
}
